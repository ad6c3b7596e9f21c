package host

import (
	"context"
	"maps"
	"time"
)

// A version that must stop first has new connections held for lullHold. If its last ones outlast that, it serves on: maxReprieves
// times for all, and then as often for all but the routes of those. Only after that does everybody wait for the slowest.
const lullHold, maxReprieves = time.Second, 2

// awaitLull looks for a moment at which the version can stop without a slow request keeping all others waiting.
// It returns the time that the connections which are left should get. New ones may be held until release.
func (p *process) awaitLull(ctx context.Context, grace time.Duration) (drain time.Duration, release func()) {
	routes, endRoutes := p.in.web.followRoutes()
	var lasting lastingConnections
	began, forAll, forOthers := time.Now(), maxReprieves, maxReprieves
	for {
		if present := p.connections(); !lasting.outlast(ctx, grace, present) {
			lasting.add(present)
		}
		letEnter, letDial := routes.holdAll(), p.holdDials()
		late := p.connections()
		isLull := lasting.outlast(ctx, lullHold, late)
		switch {
		case isLull || forOthers == 0 || ctx.Err() != nil:
			if drain = grace; lasting != nil {
				lasting.outlast(ctx, grace, late)
				drain = streamsDrainLimit
			}
			return drain, func() { letDial(); letEnter(); endRoutes() }
		case forAll > 0 && time.Since(began) < grace:
			forAll--
		default:
			forOthers--
			routes.holdOpenOnes()
		}
		letDial()
		letEnter()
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

// lastingConnections have had their grace. Once there is one no stream is waited for, or an app that always has some would never stop.
type lastingConnections map[chan struct{}]dialling

func (l *lastingConnections) add(more lastingConnections) {
	maps.Copy(more, *l)
	*l = more
}

// outlast reports whether the other connections have closed in time.
func (l *lastingConnections) outlast(ctx context.Context, limit time.Duration, connections map[chan struct{}]dialling) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for closed, conn := range connections {
		if _, hadItsGrace := (*l)[closed]; hadItsGrace {
			continue
		} else if *l == nil {
			conn.streaming = nil
		}
		select {
		case <-closed:
		case <-conn.streaming:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
