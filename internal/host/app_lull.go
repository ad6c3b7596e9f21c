package host

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/wait"
)

// A version that must stop first has new connections held for lullHold. If its last ones outlast that, it serves on, maxReprieves times.
const lullHold, maxReprieves = time.Second, 2

// awaitLull looks for a moment at which the version can stop without a slow request keeping all others waiting.
// It returns the time that the connections which are left should get. New ones may be held until release.
func (p *process) awaitLull(ctx context.Context) (drain time.Duration, release func()) {
	began := time.Now()
	for reprieves := 0; p.outlastRequests(ctx, drainLimit); reprieves++ {
		release = p.holdDials()
		if reprieves == maxReprieves || time.Since(began) >= drainLimit || p.outlastRequests(ctx, lullHold) {
			return drainLimit, release
		}
		release()
	}
	return streamsDrainLimit, func() {}
}

func (p *process) holdDials() (release func()) {
	held := make(chan struct{})
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	p.held = held
	return func() { close(held) }
}

// outlastRequests lets a version serve on until its present connections have closed. It reports whether they did in time.
func (p *process) outlastRequests(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var present []chan struct{}
	p.in.mu.Lock()
	for closed := range p.dialled {
		present = append(present, closed)
	}
	p.in.mu.Unlock()
	p.in.web.closeIdle()
	return !slices.ContainsFunc(present, func(closed chan struct{}) bool { return wait.On(ctx, closed) != nil })
}
