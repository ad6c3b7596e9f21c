package host

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewell/internal/wait"
)

// A version that must stop first has new connections held for lullHold. If its last ones outlast that, it serves on, maxReprieves times.
const lullHold, maxReprieves = time.Second, 2

// awaitLull looks for a moment at which the version can stop without a slow request keeping all others waiting.
// It returns the time that the connections which are left should get. New ones may be held until release.
func (p *process) awaitLull(ctx context.Context, grace time.Duration) (drain time.Duration, release func()) {
	began := time.Now()
	for reprieves := 0; ; reprieves++ {
		present := p.connections()
		if !outlast(ctx, grace, present) {
			release = p.holdDials()
			p.outlastNewRequests(ctx, grace, present)
			return streamsDrainLimit, release
		}
		release = p.holdDials()
		if reprieves == maxReprieves || time.Since(began) >= grace || outlast(ctx, lullHold, p.connections()) {
			return grace, release
		}
		release()
	}
}

func (p *process) holdDials() (release func()) {
	held := make(chan struct{})
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	p.held = held
	return func() { close(held) }
}

// connections returns the present ones, each of which closes after its request.
func (p *process) connections() map[chan struct{}]dialling {
	p.in.mu.Lock()
	present := maps.Clone(p.dialled)
	p.in.mu.Unlock()
	p.in.web.closeIdle()
	return present
}

// outlast reports whether the connections have closed in time.
func outlast(ctx context.Context, limit time.Duration, connections map[chan struct{}]dialling) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return !slices.ContainsFunc(slices.Collect(maps.Keys(connections)), func(closed chan struct{}) bool { return wait.On(ctx, closed) != nil })
}

// outlastNewRequests gives their grace to those that have come since the others began to get theirs. It does not wait for streams.
func (p *process) outlastNewRequests(ctx context.Context, grace time.Duration, others map[chan struct{}]dialling) {
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	for closed, conn := range p.connections() {
		if _, hadItsGrace := others[closed]; !hadItsGrace {
			select {
			case <-closed:
			case <-conn.streaming:
			case <-ctx.Done():
			}
		}
	}
}
