package host

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/pager"
)

// An app that has booted takes its first working set from its last image. After a deploy or a crash that is still on the disk.
// A renewal's seal removes it, so its node holds a precedent until the boot.
const (
	// precedentPatience bounds the reading, for which the stack stays frozen.
	precedentPatience = time.Second
	// precedentLife is how long one waits for a boot that may have gone to another node.
	precedentLife = 15 * time.Minute
)

// precedent returns what the app's working set was before this instance, or nil. The caller holds sleepMu.
func (a *appPart) precedent(ctx context.Context) *pager.Precedent {
	if last := a.in.spec.Sealed.Parts[app.Web].Image; a.earlier == nil && !a.wasRecalled && !last.IsZero() {
		patient, cancel := context.WithTimeout(ctx, precedentPatience)
		defer cancel()
		read := pager.ReadPrecedent(patient, a.imageDir(), last, a.imageOptions())
		if ctx.Err() == nil { // or the next save reads all of it
			a.earlier, a.wasRecalled = read, true
		}
	}
	return a.earlier
}

// leavePrecedent keeps that for the app's next instance on this node.
func (a *appPart) leavePrecedent(ctx context.Context) {
	if left := a.precedent(ctx); left != nil {
		a.in.host.precedents.put(a.in.spec.ID, left)
	}
}

// precedents are those of the apps that were stopped to boot again. The zero value is ready.
type precedents struct {
	mu   sync.Mutex
	left map[app.ID]leftPrecedent
}

type leftPrecedent struct {
	*pager.Precedent
	expiry *time.Timer
}

func (p *precedents) put(id app.ID, precedent *pager.Precedent) {
	p.take(id)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left == nil {
		p.left = map[app.ID]leftPrecedent{}
	}
	p.left[id] = leftPrecedent{precedent, time.AfterFunc(precedentLife, func() { p.take(id) })}
}

// take returns nil if there is none.
func (p *precedents) take(id app.ID) *pager.Precedent {
	p.mu.Lock()
	defer p.mu.Unlock()
	left, found := p.left[id]
	if found {
		left.expiry.Stop()
		delete(p.left, id)
	}
	return left.Precedent
}
