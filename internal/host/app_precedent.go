package host

import (
	"context"
	"slices"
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
	// A renewal boots its app at once, so only mostPrecedents wait. Stops before a reboot, which no boot follows, may be many.
	mostPrecedents = 4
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

// precedents are those of the last apps that were stopped to boot again. The zero value is ready.
type precedents struct {
	mu   sync.Mutex
	left []leftPrecedent // oldest first
}

type leftPrecedent struct {
	*pager.Precedent
	of     app.ID
	expiry *time.Timer
}

func (p *precedents) put(id app.ID, precedent *pager.Precedent) {
	p.take(id)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.left) == mostPrecedents {
		p.remove(0)
	}
	p.left = append(p.left, leftPrecedent{precedent, id, time.AfterFunc(precedentLife, func() { p.take(id) })})
}

// take returns nil if there is none.
func (p *precedents) take(id app.ID) *pager.Precedent {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.left, func(left leftPrecedent) bool { return left.of == id }); i >= 0 {
		return p.remove(i)
	}
	return nil
}

// remove needs mu.
func (p *precedents) remove(i int) *pager.Precedent {
	left := p.left[i]
	left.expiry.Stop()
	p.left = slices.Delete(p.left, i, i+1)
	return left.Precedent
}
