package api

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

const (
	// These last for as long as their callers like, so a stop cuts them.
	tunnelPattern = "POST /v1/apps/{name}/tunnel/{part}"
	drainPattern  = "POST /v1/nodes/{node}/drain"
	// A backup is these two, in order.
	dumpPattern = "POST /v1/apps/{name}/backup/database"
	dataPattern = "POST /v1/apps/{name}/backup/data"
)

const (
	// orderGrace is what a home that stops gives orders too.
	orderGrace = 30 * time.Second
	// betweenHalves is how long a client has to ask for the second half of a backup.
	betweenHalves = time.Second
)

// orders counts the calls that a stop waits for.
type orders struct {
	underWay         atomic.Int64
	stopping, closed atomic.Bool
}

// outlastingStop has FinishOrders wait for the call, unless it only reads or may never end.
func (a *API) outlastingStop(pattern string, handler Handler) Handler {
	if strings.HasPrefix(pattern, http.MethodGet) || pattern == tunnelPattern || pattern == drainPattern {
		return handler
	}
	end := func() { a.orders.underWay.Add(-1) }
	return func(w http.ResponseWriter, r *http.Request) error {
		a.orders.underWay.Add(1)
		defer end()
		if a.orders.closed.Load() && pattern != dataPattern {
			return failure(http.StatusServiceUnavailable, "this node is stopping, and has changed nothing: call another")
		}
		if pattern == dumpPattern {
			a.orders.underWay.Add(1)
			defer time.AfterFunc(betweenHalves, end)
		}
		return handler(w, r)
	}
}

// NoteStop has the node say in each checkup that it is stopping.
func (a *API) NoteStop() { a.orders.stopping.Store(true) }

// FinishOrders refuses orders from now on, and waits for those that have entered through this node.
func (a *API) FinishOrders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, orderGrace)
	defer cancel()
	a.orders.closed.Store(true)
	for a.orders.underWay.Load() > 0 && ctx.Err() == nil {
		_ = wait.For(ctx, 20*time.Millisecond)
	}
}
