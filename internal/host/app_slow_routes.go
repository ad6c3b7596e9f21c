package host

import (
	"context"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// slowRoutes follows the requests that begin while the app waits for a lull, and holds the like of those that keep it away.
type slowRoutes struct {
	over chan struct{} // closed once nothing is held

	mu   sync.Mutex
	open map[string]int
	held map[string]bool
	// pause, unless nil, holds all routes until it is closed. So those that are open have reached the app.
	pause chan struct{}
}

// EnterRoute waits while a deploy or a restore holds the route of an HTTP request. Unless it is nil, call leave when that request has ended.
func (in *Instance) EnterRoute(ctx context.Context, route string) (leave func(), _ error) {
	r := in.web.slowRoutes.Load()
	if r == nil || route == "" {
		return nil, nil
	}
	route = app.WithoutIDs(route)
	r.mu.Lock()
	for r.pause != nil {
		pause := r.pause
		r.mu.Unlock()
		if err := wait.On(ctx, pause); err != nil {
			return nil, err
		}
		r.mu.Lock()
	}
	if r.held[route] {
		r.mu.Unlock()
		return nil, wait.On(ctx, r.over)
	}
	defer r.mu.Unlock()
	r.open[route]++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.open[route]--; r.open[route] == 0 {
			delete(r.open, route)
		}
	}, nil
}

func (a *appPart) followRoutes() (_ *slowRoutes, end func()) {
	r := &slowRoutes{over: make(chan struct{}), open: map[string]int{}, held: map[string]bool{}}
	a.slowRoutes.Store(r)
	return r, func() {
		a.slowRoutes.CompareAndSwap(r, nil)
		close(r.over)
	}
}

func (r *slowRoutes) holdAll() (release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pause = make(chan struct{})
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.pause)
		r.pause = nil
	}
}

func (r *slowRoutes) holdOpenOnes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for route := range r.open {
		r.held[route] = true
	}
}
