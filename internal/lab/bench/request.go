package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewell/internal/lab/realapp"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

const (
	requestTimeout = 30 * time.Second
	setupTries     = 5
	setupTimeout   = 5 * time.Minute
)

var (
	// A wake's client has been away too, so it pays for a new connection.
	newConnections  = &http.Transport{DisableKeepAlives: true}
	keptConnections = &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 5 * time.Second}
)

// request says how to send and judge a visit.
type request struct {
	due          time.Time
	wakes        bool   // the stack is asleep
	isNew        bool   // the client has no connection, although the stack is awake
	mayBoot      bool   // a cold start is planned: follow Retry-After with the clock running
	mayBeRenewed bool   // the answer may come from a new boot, if no visitor has waited for that
	avoid        string // a node not to enter through
	// entryMayDie excuses the stack from a broken connection.
	entryMayDie bool
	// send, if set, chooses the way.
	send func(context.Context, realapp.Request) (response, error)
}

type response struct {
	*http.Response
	body     []byte
	finished time.Time
	dialled  time.Duration // until the client had its connection
	entry    string
}

func send(ctx context.Context, transport http.RoundTripper, addr, host string, what realapp.Request) (response, error) {
	began, dialled := time.Now(), time.Duration(0)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { dialled = time.Since(began) }})
	req, err := http.NewRequestWithContext(ctx, what.Method, "http://"+addr+what.Path, strings.NewReader(what.Body))
	if err != nil {
		return response{}, err
	}
	req.Host = host
	maps.Copy(req.Header, what.Header)
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return response{finished: time.Now(), dialled: dialled, entry: addr}, err
	}
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	return response{resp, content, time.Now(), dialled, addr}, err
}

// sendUntilAdmitted sends a request once, unless it is refused and a cold start is planned.
func (r *run) sendUntilAdmitted(ctx context.Context, s *stack, v visit, how request) (response, error) {
	if how.send != nil {
		defer s.noteUse()
		return how.send(ctx, v.Request)
	}
	transport := keptConnections
	if how.wakes || how.isNew {
		transport = newConnections
	}
	if r.shareSetting != nil {
		transport = r.shareSetting.transport(transport, s.host)
	}
	for {
		resp, err := send(ctx, transport, r.entryFor(s, v.entry, how.avoid), s.host, v.Request)
		v.entry = rand.Int()
		v = r.spared(v)
		s.noteUse()
		if err != nil || resp.StatusCode != http.StatusServiceUnavailable || !how.mayBoot {
			return resp, err
		}
		r.progress("%s: refused for now: %.200s", s.name, bytes.TrimSpace(resp.body))
		seconds, err := strconv.Atoi(resp.Header.Get("Retry-After"))
		if err != nil || sleepUntil(ctx, time.Now().Add(time.Duration(seconds)*time.Second)) != nil {
			return resp, nil
		}
	}
}

func (resp response) failure() error {
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusCreated {
		return fmt.Errorf("%s: %.200s", resp.Status, strings.TrimSpace(string(resp.body)))
	}
	return nil
}

func (resp response) decode() (answer reference.Answer, err error) {
	if err := resp.failure(); err != nil {
		return answer, err
	}
	return answer, json.Unmarshal(resp.body, &answer)
}

// insist repeats a step that is not measured, so that one hitch does not end a long run.
func insist(ctx context.Context, step func() error) (err error) {
	for range setupTries {
		if err = step(); err == nil || !wait.For(ctx, time.Second) {
			break
		}
	}
	return err
}

// ask sends a request that is not measured.
func (r *run) ask(ctx context.Context, s *stack, what realapp.Request) (resp response, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err = insist(ctx, func() (err error) {
		if resp, err = r.sendUntilAdmitted(ctx, s, visit{Request: what, entry: rand.Int()}, request{wakes: true, mayBoot: true}); err != nil {
			return err
		}
		return resp.failure()
	})
	if err == nil {
		err = what.Check(resp.body)
	}
	if err != nil {
		return resp, fmt.Errorf("%s %s of %s (%s): %w", cmp.Or(what.Method, http.MethodGet), what.Path, s.name, s.runtime, err)
	}
	return resp, nil
}

func (r *run) askReference(ctx context.Context, s *stack, method, path string) (reference.Answer, error) {
	resp, err := r.ask(ctx, s, realapp.Request{Method: method, Path: path})
	if err != nil {
		return reference.Answer{}, err
	}
	return resp.decode()
}

func (r *run) visitOnce(ctx context.Context, s *stack, v visit, how request) report.Sample {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	resp, err := r.sendUntilAdmitted(ctx, s, v, how)
	sample := report.Sample{WaitMS: milliseconds(resp.finished.Sub(how.due)), At: how.due, What: s.name + ", " + v.Route, Entry: resp.entry}
	if sample.IsSlow() {
		sample.Traces = []string{resp.trace(sample.WaitMS)}
	}
	miss := func(kind report.Miss, detail any) report.Sample {
		sample.Miss, sample.Detail, sample.Traces = kind, fmt.Sprint(detail), []string{resp.trace(sample.WaitMS)}
		return sample
	}
	if err == nil {
		err = resp.failure()
	} else if how.entryMayDie {
		return miss(report.Unreached, err)
	}
	s.mu.Lock()
	if err != nil {
		s.unsure = true // a part may have crashed
	} else if v.Nonce != 0 {
		s.acked = append(s.acked, v.Nonce)
	}
	s.mu.Unlock()
	if err != nil && resp.Response != nil && resp.StatusCode == http.StatusServiceUnavailable {
		return miss(report.Refused, err)
	} else if err != nil {
		return miss(report.Failed, err)
	}
	addTiming(&sample, strings.Join(resp.Header.Values("Server-Timing"), ","))
	sample.PhasesMS[report.Connect] = milliseconds(resp.dialled)
	booted, wrong := r.judge(ctx, s, v, resp, how)
	if booted {
		sample.Tags = []string{"cold start"}
	}
	switch {
	case wrong != nil:
		return miss(report.Wrong, wrong)
	case booted && !how.mayBoot:
		return miss(report.Cold, r.whyCold(ctx, s))
	case how.wakes && resp.Header.Get("Tidewell-Wake") == "" && !how.mayBoot:
		return miss(report.NotAWake, "no Tidewell-Wake header")
	}
	return sample
}

func (r *run) whyCold(ctx context.Context, s *stack) string {
	status, err := r.api.Status(ctx, s.name)
	if err != nil {
		return err.Error()
	}
	var notes []string
	for part, detail := range status.Details {
		if detail.Origin == "cold" {
			notes = append(notes, fmt.Sprint(part, ": ", detail.Note))
		}
	}
	return strings.Join(notes, "; ")
}

// wake is visitAll for a sleeping stack.
func (r *run) wake(ctx context.Context, s *stack, how request, visits ...visit) report.Sample {
	how.wakes = true
	rested := s.unusedFor()
	sample := r.visitAll(ctx, s, how, visits)
	sample.Tags, sample.AwakeMS = append(sample.Tags, s.tags()...), s.awakeMS[kindOf(visits)]
	if r.LongRest > 0 && rested >= r.LongRest {
		sample.Tags = append(sample.Tags, "after a long rest")
	}
	return sample
}

// visitAll sends some visits at once. It lasts as long as the slowest.
func (r *run) visitAll(ctx context.Context, s *stack, how request, visits []visit) report.Sample {
	samples := make([]report.Sample, len(visits))
	var sending sync.WaitGroup
	for i, v := range visits {
		sending.Go(func() { samples[i] = r.visit(ctx, s, v, how) })
	}
	sending.Wait()
	var all report.Sample
	var traces []string
	woke := false
	for _, one := range samples {
		traces = append(traces, one.Traces...)
		woke = woke || one.Miss != report.NotAWake // one that came late may have found the stack awake
		if one.WaitMS > all.WaitMS {
			miss, detail := all.Miss, all.Detail
			all = one
			all.Miss, all.Detail = miss, detail
		}
		if one.Miss != report.NotAWake && (all.Miss == "" || one.Miss == report.Wrong) {
			all.Miss, all.Detail = one.Miss, one.Detail
		}
	}
	if !woke {
		all.Miss, all.Detail = report.NotAWake, samples[0].Detail
	}
	if all.Traces = nil; all.IsSlow() {
		all.Traces = traces
	}
	return all
}

var (
	phasePattern = regexp.MustCompile(`([\w-]+);dur=([\d.]+)`)
	costPattern  = regexp.MustCompile(`bytes=(\d+) faults=(\d+)(?: all=(\d+) slow=(\d+))?`)
)

// addTiming reads a header such as `claim;dur=3, app-faults;dur=12.5;desc="bytes=4096 faults=1"`.
func addTiming(sample *report.Sample, header string) {
	sample.PhasesMS = map[string]float64{}
	for _, phase := range phasePattern.FindAllStringSubmatch(header, -1) {
		sample.PhasesMS[phase[1]], _ = strconv.ParseFloat(phase[2], 64)
	}
	for _, cost := range costPattern.FindAllStringSubmatch(header, -1) {
		read, _ := strconv.ParseInt(cost[1], 10, 64)
		sample.ReadMB += megabytes(read)
		for i, sum := range []*int{&sample.Faults, &sample.AllFaults, &sample.SlowFaults} {
			count, _ := strconv.Atoi(cost[2+i]) // earlier releases give only the first
			*sum += count
		}
	}
}
