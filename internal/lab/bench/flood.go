package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/lab/realapp"
)

const (
	// floodPatience is when a client of the overloaded app gives up.
	floodPatience = 10 * time.Second
	// floodClients keeps the driver within the usual limits on open files and ports. Requests beyond it count as lost.
	floodClients = 12000
)

// flood is the clients of the overloaded app.
type flood struct {
	*run
	app       stack
	transport *http.Transport
	// Of all requests so far. An unsure one may have reached the app.
	served, unsure atomic.Int64
}

// call is one request of a flood. Its times count from the flood's start.
type call struct {
	due, ended time.Duration
	served     bool
}

func (f *flood) call(ctx context.Context) (served bool) {
	ctx, cancel := context.WithTimeout(ctx, floodPatience)
	defer cancel()
	// A POST, which net/http never sends twice.
	resp, err := send(ctx, f.transport, f.entry(""), f.app.host, realapp.Request{Method: http.MethodPost, Path: "/work"})
	if served = err == nil && resp.StatusCode == http.StatusOK; served {
		f.served.Add(1)
	} else if err != nil || resp.StatusCode != http.StatusServiceUnavailable {
		f.unsure.Add(1)
	}
	return served
}

// capacity returns the answers a second that a few clients get, each of which waits for its last.
func (f *flood) capacity(ctx context.Context, lasts time.Duration) float64 {
	const clients = 16
	began, before := time.Now(), f.served.Load()
	var calling sync.WaitGroup
	for range clients {
		calling.Go(func() {
			for time.Since(began) < lasts && ctx.Err() == nil {
				f.call(ctx)
			}
		})
	}
	calling.Wait()
	return float64(f.served.Load()-before) / time.Since(began).Seconds()
}

// pour sends requests at random times that do not depend on the answers.
func (f *flood) pour(ctx context.Context, lasts time.Duration, perSecond func(at time.Duration) float64) (calls []*call) {
	began, clients := time.Now(), make(chan struct{}, floodClients)
	var calling sync.WaitGroup
	defer calling.Wait()
	for due := time.Duration(0); due < lasts && sleepUntil(ctx, began.Add(due)) == nil; {
		c := &call{due: due}
		calls, due = append(calls, c), due+time.Duration(rand.ExpFloat64()/perSecond(due)*float64(time.Second))
		select {
		case clients <- struct{}{}:
			calling.Go(func() {
				c.served = f.call(ctx)
				c.ended = time.Since(began)
				<-clients
			})
		default:
		}
	}
	return calls
}
