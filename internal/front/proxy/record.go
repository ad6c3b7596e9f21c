package proxy

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/front/requests"
	"tidewell/internal/stack/usage"
)

// tally is what an exchange has passed on so far. A nil one counts nothing.
type tally struct {
	status  int           // zero until a response has begun
	stream  time.Duration // when that of a stream did
	in, out atomic.Int64

	meter    atomic.Pointer[usage.Meter] // nil until the app has answered, and on an entry
	unbilled atomic.Int64                // of in
}

func (t *tally) addIn(bytes int) {
	if t == nil {
		return
	}
	t.in.Add(int64(bytes))
	t.unbilled.Add(int64(bytes))
	if meter := t.meter.Load(); meter != nil {
		meter.Add(usage.BytesIn, t.unbilled.Swap(0))
	}
}

func (t *tally) addOut(bytes int) {
	if t == nil {
		return
	}
	t.out.Add(int64(bytes))
	if meter := t.meter.Load(); meter != nil {
		meter.Add(usage.BytesOut, int64(bytes))
	}
}

// billTo counts the request, and from now on its bytes as they pass: a stream may outlive its node.
func (t *tally) billTo(meter *usage.Meter, status int) {
	for measure, count := range usage.Response(status) {
		meter.Add(usage.Measure(measure), count)
	}
	t.meter.Store(meter)
	t.addIn(0)
}

func (t *tally) amounts() usage.Amounts {
	return usage.Response(t.status).Plus(usage.Amounts{usage.BytesIn: t.in.Load(), usage.BytesOut: t.out.Load()})
}

// age is how long ago the request reached its entry.
func (x *exchange) age() time.Duration { return x.atEntry + x.upload + time.Since(x.began) }

func (x *exchange) line(outcome Outcome) requests.Request {
	r := requests.Request{
		Time: x.began.Add(-x.atEntry - x.upload), Method: x.r.Method, Host: x.r.Host, Path: x.r.URL.Path,
		Status: x.tally.status, Took: x.tally.stream, BytesIn: x.tally.in.Load(), BytesOut: x.tally.out.Load(),
		Outcome: string(outcome), Wake: x.wake,
	}
	if r.Took == 0 {
		r.Took = x.age()
	}
	if r.Wake != "cold" && x.entryWake != "" {
		r.Wake = x.entryWake
	}
	if agent := x.r.Header["User-Agent"]; len(agent) > 0 {
		r.UserAgent = agent[0]
	}
	return r
}

// recordAnswer logs the request if its app's response has begun here.
func (p *Proxy) recordAnswer(x *exchange) {
	if p.opts.Requests != nil && x.tally.status != 0 {
		p.opts.Requests.Answered(x.ask.ID, x.line(Forwarded))
	}
}

// recordFailure logs a request that the entry has answered itself. A monitor's of a sleeping app must stay free.
func (p *Proxy) recordFailure(x *exchange, outcome Outcome) {
	if p.opts.Requests == nil || outcome == Healthy || outcome == NoApp {
		return
	}
	// The name may have a new owner, who must not read the requests of the last one's visitors.
	if home := p.opts.Router.Known(x.name); home != nil && cmp.Or(x.aimedAt, x.ask.ID, home.ID) == home.ID {
		r := x.line(outcome)
		if outcome == Abandoned {
			r.Status = requests.StatusAbandoned
		}
		p.opts.Requests.Unanswered(home.ID, home.Replicas, r)
	}
}

// withWait adds to the values of forwardHeader what the home cannot know. Most requests have not waited, and say nothing.
func (x *exchange) withWait(values []string) []string {
	if age := x.age(); age >= time.Millisecond || x.wake != "" {
		return append(values, strconv.FormatInt(age.Microseconds(), 10)+" "+x.wake)
	}
	return values
}

// noteEntrysWait reads what withWait has added.
func (x *exchange) noteEntrysWait() {
	if values := x.r.Header[forwardHeader]; len(values) > 2 {
		micros, wake, _ := strings.Cut(values[2], " ")
		age, _ := strconv.ParseInt(micros, 10, 64)
		x.atEntry, x.entryWake = time.Duration(age)*time.Microsecond, wake
	}
}

// countedReader tells of the bytes that are read through it.
type countedReader struct {
	io.Reader
	add func(bytes int)
}

func (c countedReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.add(n)
	return n, err
}

// talliedWriter watches a response that a handler writes.
type talliedWriter struct {
	http.ResponseWriter
	tally *tally
}

func (w talliedWriter) WriteHeader(status int) {
	w.tally.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w talliedWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	w.tally.addOut(n)
	return n, err
}

// ReadFrom keeps the server's way of sending a file.
func (w talliedWriter) ReadFrom(from io.Reader) (int64, error) {
	n, err := io.Copy(w.ResponseWriter, from)
	w.tally.addOut(int(n))
	return n, err
}
