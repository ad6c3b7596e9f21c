package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/report"
)

const (
	noiseScore = "noise, probes and crawls: awake"
	watchGap   = 200 * time.Millisecond
	year       = 365 * 24 * time.Hour

	chromeAgent  = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Safari/537.36"
	crawlerAgent = "Mozilla/5.0 (compatible; Googlebot/2.1; +http://www.google.com/bot.html)"
	monitorAgent = "Mozilla/5.0+(compatible; UptimeRobot/2.0; http://www.uptimerobot.com/)"
)

// stray is one request of no visitor's. With no path it is for the usual page, which reads the cache and writes a row.
type stray struct{ agent, method, path string }

// noiseKind is what each app gets, one of those requests in each gap: at random times, unless it is steady.
type noiseKind struct {
	name   string
	gap    time.Duration
	steady bool
	strays []stray
}

var noiseKinds = []noiseKind{
	{"probes and crawls", time.Hour / 12, false, []stray{
		{chromeAgent, http.MethodGet, "/wp-login.php"}, {chromeAgent, http.MethodGet, "/.env"}, {chromeAgent, http.MethodPost, "/xmlrpc.php"},
		{"python-requests/2.32.3", http.MethodGet, "/actuator/env"}, {"Mozilla/5.0 zgrab/0.x", http.MethodGet, "/"},
		{crawlerAgent, http.MethodGet, "/robots.txt"}, {crawlerAgent, http.MethodGet, ""}, {crawlerAgent, http.MethodGet, ""},
	}},
	{"a monitor", time.Minute, true, []stray{{monitorAgent, http.MethodHead, "/"}}},
	{"a page that writes, each minute", time.Minute, true, []stray{{crawlerAgent, http.MethodGet, ""}}},
}

// noise measures for how long stray requests keep apps with the default idle time awake, what that costs, and what it does to a visitor's wake.
func (r *run) noise(ctx context.Context) error {
	if r.meter == nil {
		return errors.New("this scenario watches the nodes' processes, so it cannot run with --api")
	}
	specs := make([]spec, r.Stacks)
	for i := range specs {
		specs[i] = r.fullSize(i)
		specs[i].timer, specs[i].home = app.DefaultIdle, r.nodes[i%len(r.nodes)].Name
	}
	r.report.AddNote(describeStacks("noise", specs))
	stacks, err := r.provide(ctx, specs)
	if err != nil {
		return err
	}
	for _, s := range stacks {
		s.timer = 0 // only after a visitor, whose five minutes are not waited for
		s.letGo()
	}
	r.headline("a visitor before the noise")
	r.report.Score = noiseScore
	if err := each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) }); err != nil {
		return err
	}
	for _, series := range append(make([]string, r.Train), "a visitor before the noise") {
		if err := r.visitEach(ctx, stacks, series); err != nil {
			return err
		}
	}
	for _, kind := range noiseKinds {
		if err := r.bear(ctx, stacks, kind); err != nil {
			return fmt.Errorf("%s: %w", kind.name, err)
		}
	}
	return r.visitEach(ctx, stacks, "a visitor after the noise")
}

// visitEach wakes the stacks one by one, and puts them to sleep again.
func (r *run) visitEach(ctx context.Context, stacks []*stack, series string) error {
	for _, s := range stacks {
		if err := r.evict(ctx, s); err != nil {
			return err
		}
		r.record(series, s, r.wake(ctx, s, request{due: time.Now()}, usualVisit(s)))
	}
	return each(ctx, stacks, len(stacks), func(ctx context.Context, s *stack) error { return r.putToSleep(ctx, s, r.Idle) })
}

// bear sends one kind of noise for --window, or a steady one for a quarter of that. Time awake beyond its end counts too.
func (r *run) bear(ctx context.Context, stacks []*stack, kind noiseKind) error {
	window := r.Window
	if kind.steady {
		window = max(window/4/kind.gap, 1) * kind.gap
	}
	r.say("noise: %s, for %v", kind.name, window)
	count := max(int(window*time.Duration(len(stacks))/kind.gap), 1)
	var awake map[*stack]time.Duration
	used, _, err := r.costOf(func() (err error) {
		sending, ctx := errgroup.WithContext(ctx)
		began := time.Now()
		for i := range count {
			s, at, what := stacks[i%len(stacks)], window*time.Duration(i)/time.Duration(count), kind.strays[r.dice.IntN(len(kind.strays))]
			if !kind.steady {
				at = time.Duration(r.dice.Int64N(int64(window)))
			}
			v := usualVisit(s)
			sending.Go(func() error { return cmp.Or(sleepUntil(ctx, began.Add(at)), r.sendStray(ctx, s, kind.name, what, v)) })
		}
		sending.Go(func() (err error) {
			awake, err = watchAwake(ctx, stacks, began.Add(window+time.Second))
			return err
		})
		return sending.Wait()
	})
	if err != nil {
		return err
	}
	name, shares := "noise, "+kind.name+": ", make([]float64, len(stacks))
	var mean float64
	for i, s := range stacks {
		shares[i] = 100 * awake[s].Seconds() / window.Seconds()
		mean += shares[i] / float64(len(stacks))
	}
	written := megabytes(used.WrittenBytes) / float64(count)
	r.report.AddFigure(name+"awake", "%", mean)
	r.report.AddFigure(name+"the app that was awake most", "%", slices.Max(shares))
	r.report.AddFigure(name+"CPU a request, with all that the nodes did meanwhile", "ms", milliseconds(used.CPU)/float64(count))
	r.report.AddFigure(name+"written a request, on all nodes", "MB", written)
	r.report.AddFigure(name+"written for an app in a year", "GB", written*float64(year/kind.gap)/1024)
	return nil
}

// costOf returns what the nodes and their stacks use during work, and how long that takes.
func (r *run) costOf(work func() error) (machine.Usage, time.Duration, error) {
	read := func() (used machine.Usage, err error) {
		used = r.cost()
		used.CPU, err = r.meter.Read()
		return used, err
	}
	began := time.Now()
	before, beforeErr := read()
	workErr := work()
	after, afterErr := read()
	return after.Minus(before), time.Since(began), errors.Join(beforeErr, workErr, afterErr)
}

// sendStray records a miss unless the app itself answers.
func (r *run) sendStray(ctx context.Context, s *stack, series string, what stray, v visit) error {
	header := http.Header{"User-Agent": {what.agent}}
	how := request{due: time.Now(), isNew: true}
	if what.path == "" {
		v.Method, v.Header = what.method, header
		r.record(series, s, r.visitOnce(ctx, s, v, how))
		return nil
	}
	v.Request = realapp.Request{Method: what.method, Path: what.path, Header: header}
	resp, err := r.sendUntilAdmitted(ctx, s, v, how)
	if err != nil {
		return err
	}
	sample := report.Sample{WaitMS: milliseconds(resp.finished.Sub(how.due)), At: how.due, What: s.name + ", " + what.path}
	if resp.Header.Get("Tidewell-Error") != "" {
		sample.Miss, sample.Detail = report.Failed, resp.Status
	}
	r.record(series, s, sample)
	return nil
}

// watchAwake returns for how long each stack has had a process. It goes on until that time has come and none has one.
func watchAwake(ctx context.Context, stacks []*stack, until time.Time) (map[*stack]time.Duration, error) {
	awake := map[*stack]time.Duration{}
	for last, anyAwake := time.Now(), true; anyAwake || last.Before(until); {
		if err := sleepUntil(ctx, last.Add(watchGap)); err != nil {
			return nil, err
		} else if last.Sub(until) > 2*app.DefaultIdle {
			return nil, errors.New("a stack does not fall asleep")
		}
		processes, now := machine.Processes(), time.Now()
		anyAwake = false
		for _, s := range stacks {
			if len(processes[s.id.UID()]) > 0 {
				awake[s], anyAwake = awake[s]+now.Sub(last), true
			}
		}
		last = now
	}
	return awake, nil
}
