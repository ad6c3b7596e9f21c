package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

const (
	usualFresh     = 32 // freshly drawn records in a request
	unseenFresh    = 300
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
	due     time.Time
	wakes   bool   // the stack is asleep
	mayBoot bool   // a cold start is planned: follow Retry-After with the clock running
	avoid   string // a node not to enter through
}

type response struct {
	*http.Response
	body     []byte
	finished time.Time
}

func send(ctx context.Context, transport http.RoundTripper, method, addr, host, path string, body io.Reader) (response, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, body)
	if err != nil {
		return response{}, err
	}
	req.Host = host
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return response{finished: time.Now()}, err
	}
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	return response{resp, content, time.Now()}, err
}

// sendUntilAdmitted sends a request once, unless it is refused and a cold start is planned.
func (r *run) sendUntilAdmitted(ctx context.Context, s *stack, method, path string, how request) (response, error) {
	transport := keptConnections
	if how.wakes {
		transport = newConnections
	}
	for {
		resp, err := send(ctx, transport, method, r.entryFor(s, how.avoid), s.host, path, nil)
		s.mu.Lock()
		s.lastUsed = time.Now()
		s.mu.Unlock()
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

func (resp response) decode() (answer reference.Answer, err error) {
	if resp.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s: %.200s", resp.Status, strings.TrimSpace(string(resp.body)))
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
func (r *run) ask(ctx context.Context, s *stack, method, path string) (answer reference.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err = insist(ctx, func() error {
		resp, err := r.sendUntilAdmitted(ctx, s, method, path, request{wakes: true, mayBoot: true})
		if err == nil {
			answer, err = resp.decode()
		}
		return err
	})
	if err != nil {
		return answer, fmt.Errorf("%s %s of %s: %w", method, path, s.name, err)
	}
	return answer, nil
}

// visit sends one request and judges the answer.
func (r *run) visit(ctx context.Context, s *stack, v reference.Visit, how request) report.Sample {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	resp, err := r.sendUntilAdmitted(ctx, s, http.MethodPost, v.Path(), how)
	sample := report.Sample{WaitMS: milliseconds(resp.finished.Sub(how.due)), At: how.due, What: s.name}
	miss := func(kind report.Miss, detail any) report.Sample {
		sample.Miss, sample.Detail = kind, fmt.Sprint(detail)
		return sample
	}
	var answer reference.Answer
	if err == nil {
		answer, err = resp.decode()
	}
	// Of several requests at once, only some carry the header that tells of a boot.
	cacheBooted := err == nil && how.wakes && !how.mayBoot && answer.Cache == "" && r.cacheBooted(ctx, s)
	s.mu.Lock()
	if err != nil {
		s.unsure = true // a part may have crashed
		s.mu.Unlock()
		if resp.Response != nil && resp.StatusCode == http.StatusServiceUnavailable {
			return miss(report.Refused, err)
		}
		return miss(report.Failed, err)
	}
	origin := resp.Header.Get("Tidewell-Wake")
	booted := origin == "cold" || cacheBooted || answer.Boot != s.boot
	s.unsure = s.unsure || booted || how.mayBoot && answer.Cache == ""
	cacheMayBeEmpty := s.unsure
	s.boot, s.bootMS, s.acked = answer.Boot, answer.BootMS, append(s.acked, v.Nonce)
	s.mu.Unlock()

	addTiming(&sample, strings.Join(resp.Header.Values("Server-Timing"), ","))
	if booted {
		sample.Tags = []string{"cold start"}
	}
	switch err := s.data.Check(v, answer, cacheMayBeEmpty); {
	case err != nil:
		return miss(report.Wrong, err)
	case booted && !how.mayBoot:
		return miss(report.Cold, r.whyCold(ctx, s))
	case how.wakes && origin == "" && !how.mayBoot:
		return miss(report.NotAWake, "no Tidewell-Wake header")
	}
	return sample
}

func (r *run) cacheBooted(ctx context.Context, s *stack) bool {
	status, err := r.api.Status(ctx, s.name)
	return err == nil && status.Details[app.Cache].Origin == "cold"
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

// wake sends some visits at once to a sleeping stack. It lasts as long as the slowest.
func (r *run) wake(ctx context.Context, s *stack, how request, visits ...reference.Visit) report.Sample {
	how.wakes = true
	samples := make([]report.Sample, len(visits))
	var sending sync.WaitGroup
	for i, v := range visits {
		sending.Go(func() { samples[i] = r.visit(ctx, s, v, how) })
	}
	sending.Wait()
	var all report.Sample
	woke := false
	for _, one := range samples {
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
	all.Tags = append(all.Tags, s.tags()...)
	return all
}

var (
	phasePattern = regexp.MustCompile(`([\w-]+);dur=([\d.]+)`)
	costPattern  = regexp.MustCompile(`bytes=(\d+) faults=(\d+)`)
)

// addTiming reads a header such as `claim;dur=3, app-faults;dur=12.5;desc="bytes=4096 faults=1"`.
func addTiming(sample *report.Sample, header string) {
	sample.PhasesMS = map[string]float64{}
	for _, phase := range phasePattern.FindAllStringSubmatch(header, -1) {
		sample.PhasesMS[phase[1]], _ = strconv.ParseFloat(phase[2], 64)
	}
	for _, cost := range costPattern.FindAllStringSubmatch(header, -1) {
		read, _ := strconv.ParseInt(cost[1], 10, 64)
		faults, _ := strconv.Atoi(cost[2])
		sample.ReadMB, sample.Faults = sample.ReadMB+megabytes(read), sample.Faults+faults
	}
}
