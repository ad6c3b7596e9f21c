package bench

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

//go:embed overload_app.js
var overloadApp []byte

// normalWait is the longest that a request may take once the overloaded app is back at half of its capacity.
const normalWait = 250 * time.Millisecond

// overload sends one app of a hot node more than it can answer, while storms blow around it.
func (r *run) overload(ctx context.Context) (err error) {
	neighbours, err := r.crowd(ctx)
	if err != nil {
		return err
	}
	f := &flood{run: r, transport: &http.Transport{MaxIdleConnsPerHost: floodClients, IdleConnTimeout: floodPatience}}
	f.app.name = "overload-" + strings.ToLower(rand.Text()[:8])
	if err := r.withNodeApp(overloadApp, func(dir string) error { return f.deployApp(ctx, dir) }); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.api.Destroy(context.WithoutCancel(ctx), f.app.name)) }()
	if err := r.blow(ctx, neighbours, weather{series: "calm"}); err != nil {
		return err
	}
	r.report.Score = "overload"
	r.judgeNeighbours("calm")
	for _, times := range []float64{2, 10} {
		if err := f.overloadBy(ctx, times, neighbours); err != nil {
			return err
		}
	}
	return nil
}

func (f *flood) deployApp(ctx context.Context, dir string) error {
	code, err := f.uploadFolder(ctx, dir)
	if err != nil {
		return err
	}
	if _, err = f.api.Deploy(ctx, f.app.name, client.Change{Code: code, Idle: new(neverIdle), Home: f.hotNodes()[0].Name}, io.Discard); err != nil {
		return err
	}
	return f.locate(ctx, &f.app)
}

// overloadBy sends so many times the app's capacity for the time of --flood, and then half of its capacity for a quarter as long.
func (f *flood) overloadBy(ctx context.Context, times float64, neighbours []*stack) error {
	for began := time.Now(); !f.call(ctx); { // it may still be working off the last overload
		if !wait.For(ctx, time.Second) || time.Since(began) > setupTimeout {
			return fmt.Errorf("%s answers nothing", f.app.name)
		}
	}
	series, capacity := fmt.Sprintf("at %vx", times), max(f.capacity(ctx, min(f.Flood, 3*time.Second)), 1)
	f.say("%s: %.0f requests a second begin", series, times*capacity)
	var calls []*call
	both, during := errgroup.WithContext(ctx)
	both.Go(func() error {
		calls = f.pour(during, f.Flood+f.Flood/4, func(at time.Duration) float64 {
			if at < f.Flood {
				return times * capacity
			}
			return capacity / 2
		})
		return nil
	})
	both.Go(func() (err error) {
		for began := time.Now(); err == nil && time.Since(began) < f.Flood/2; {
			if err = f.keepHot(during, neighbours); err == nil {
				err = f.blow(during, neighbours, weather{series: series})
			}
		}
		return err
	})
	if err := both.Wait(); err != nil {
		return err
	}
	f.judgeFlood(series, capacity, calls)
	f.judgeNeighbours(series)
	return f.auditApp(ctx)
}

func (f *flood) judgeFlood(series string, capacity float64, calls []*call) {
	var served float64
	var recovery time.Duration
	for _, c := range calls {
		if c.served && c.ended < f.Flood {
			served++
		} else if !c.served || c.ended-c.due > normalWait {
			recovery = max(recovery, c.due-f.Flood)
		}
	}
	f.report.AddFigure("overload: "+series+", capacity", "requests/s", capacity)
	f.report.AddFigure("overload: "+series+", rate kept", "%", 100*served/f.Flood.Seconds()/capacity)
	f.report.AddFigure("overload: "+series+", normal after", "s", recovery.Seconds())
}

// judgeNeighbours sums up their wakes and next requests. A p99 that falls on a miss counts as a timeout.
func (r *run) judgeNeighbours(series string) {
	var all report.Series
	for _, s := range r.report.Series {
		if strings.HasPrefix(s.Name, series) {
			all.Samples = append(all.Samples, s.Samples...)
		}
	}
	waitMS, misses := all.P99()
	r.report.AddFigure("overload: "+series+", neighbours' p99", "ms", math.Min(waitMS, milliseconds(requestTimeout)))
	r.report.AddFigure("overload: "+series+", neighbours that failed or booted", "requests", float64(misses))
}

// auditApp checks that each request has reached the app once, or not at all if it was refused.
func (f *flood) auditApp(ctx context.Context) error {
	resp, err := f.ask(ctx, &f.app, realapp.Request{Path: "/"})
	if err != nil {
		return err
	}
	worked, err := strconv.ParseInt(string(resp.body), 10, 64)
	if served, unsure := f.served.Load(), f.unsure.Load(); err == nil && (worked < served || worked > served+unsure) {
		return fmt.Errorf("%w: %s has booted or got wrong requests: it counts %d, but %d were answered and %d unsure", ErrBadRows, f.app.name, worked, served, unsure)
	}
	return err
}
