package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/front/proxy"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

const (
	// patience outlasts a pause, so that what a resumed node says is heard.
	patience = 45 * time.Second
	// dialPatience is for a machine that is gone. A paused one still accepts connections.
	dialPatience = 10 * time.Second
	// slowestRate keeps a stack in demand, so that an outage's length can be told.
	slowestRate = 8
	// writesPerKey bounds the history that is searched for one linearization.
	writesPerKey    = 2000
	filledDiskBytes = 128 << 20
	// A fill can take longer than the gaps between faults. After mostMissedFills in a row,
	// the faults wait until one is answered, or sparedFills more are not.
	mostMissedFills, sparedFills = 12, 12
)

var mix = []witness.Op{
	witness.Write, witness.Write, witness.Write, witness.Write, witness.Read, witness.Read,
	witness.CacheWrite, witness.CacheRead, witness.CacheRead, witness.Append,
}

// newWebClient returns a client that sends a POST once. It keeps idle connections only
// briefly, so that one to a machine that lost power does not fail long afterwards.
func newWebClient() *http.Client {
	dialer := &net.Dialer{Timeout: dialPatience}
	return &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Second}}
}

// visit sends bursts of requests. Between them it rests, beyond the stack's idle time. With
// short rests, bursts begin before, during and after the stack's sleeps.
func (d *driver) visit(ctx context.Context, random *rand.Rand, s *stack, leastRest, mostRest time.Duration) {
	var open sync.WaitGroup
	defer open.Wait()
	meanGap := time.Duration(float64(time.Second) / max(slowestRate, d.opts.Rate/float64(s.rank+1)))
	longest := 30 * time.Second / time.Duration(1+s.rank*s.rank)
	for {
		planned := history.Now().Add(Between(random, longest/4, longest))
		burst := rand.New(rand.NewPCG(random.Uint64(), 0)) // its length must not shift later draws
		// Requests do not wait for each other, and a burst goes on until the database answers.
		for answered := new(atomic.Bool); !answered.Load(); {
			via := Pick(burst, d.nodes)
			call := d.newCall(s, via, Pick(burst, mix))
			// Outbound traffic puts sleep off, so only the stack that seldom sleeps sends any.
			if s.rank == 0 && (call.Op == witness.Read || call.Op == witness.CacheRead) && burst.IntN(4) == 0 {
				d.askForCopy(call)
			}
			open.Go(func() {
				if d.send(via, call); call.Start > planned && call.Op.UsesDB() && call.Acknowledged() {
					answered.Store(true)
				}
			})
			if !wait.For(ctx, Between(burst, 0, 2*meanGap)) {
				return
			}
		}
		if !wait.For(ctx, d.opts.Idle+Between(random, leastRest, mostRest)) {
			return
		}
	}
}

func (d *driver) fillVolumes(ctx context.Context, random *rand.Rand, s *stack) {
	repeat(ctx, random, d.opts.FillEvery, func(context.Context) {
		via := Pick(random, d.nodes)
		call := d.newCall(s, via, witness.Fill)
		if d.send(via, call); call.Acknowledged() {
			d.missedFills.Store(0)
		} else {
			d.missedFills.Add(1)
		}
	})
}

func (d *driver) LetFill(ctx context.Context) {
	for d.missedFills.Load()%(mostMissedFills+sparedFills) >= mostMissedFills {
		if !wait.For(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (d *driver) newCall(s *stack, via *entrance, op witness.Op) *history.Call {
	call := &history.Call{Request: witness.Request{ID: d.lastID.Add(1), Op: op}, Stack: s.name, Node: via.Name}
	if op == witness.Write {
		s.writes.Add(1)
	}
	if op.UsesDB() {
		call.Key = s.writes.Load() / writesPerKey
	}
	return call
}

// timed records the call around do.
func (d *driver) timed(call *history.Call, do func() error) {
	call.Start = history.Now()
	if err := do(); err != nil {
		call.Error = err.Error()
	}
	call.End = history.Now()
	d.record.Add(history.Entry{Call: call})
}

func (d *driver) send(via *entrance, call *history.Call) {
	d.timed(call, func() error {
		response, body, err := d.ask(via, call)
		if response == nil {
			return err
		}
		call.Status, call.Outcome = response.StatusCode, response.Header.Get(proxy.ErrorHeader)
		call.Wake, call.RetryAfter = response.Header.Get(proxy.WakeHeader), response.Header.Get("Retry-After") != ""
		call.Timing = response.Header.Get("Server-Timing")
		if reply := new(witness.Reply); err == nil && json.Unmarshal(body, reply) == nil {
			if call.Reply = reply; call.Op == witness.Page {
				reply.Arrival.ID = call.ID // a file cannot say
			}
		}
		return err
	})
}

func (d *driver) ask(via *entrance, call *history.Call) (*http.Response, []byte, error) {
	if call.Op == witness.Page {
		return d.getPage(via)
	}
	request, err := newPost(context.Background(), via, witness.CallPath, call.Request)
	if err != nil {
		return nil, nil, err
	}
	if call.UploadBytes > 0 {
		request.Body, request.GetBody = io.NopCloser(io.MultiReader(request.Body, &trickle{Reader: call.Upload(), call: call})), nil
		if request.ContentLength += call.UploadBytes; call.ID%2 == 0 {
			request.ContentLength = -1
		}
	}
	return d.exchange(request, d.host(call.Stack))
}

func (d *driver) host(stack string) string { return stack + "." + d.domain }

func (d *driver) post(ctx context.Context, via *entrance, host, path string, content any) (*http.Response, []byte, error) {
	request, err := newPost(ctx, via, path, content)
	if err != nil {
		return nil, nil, err
	}
	return d.exchange(request, host)
}

func newPost(ctx context.Context, via *entrance, path string, content any) (*http.Request, error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	return http.NewRequestWithContext(ctx, http.MethodPost, "http://"+via.HTTP+path, bytes.NewReader(encoded))
}

// exchange returns a response if one began, even with an error.
func (d *driver) exchange(request *http.Request, host string) (*http.Response, []byte, error) {
	request.Host = host
	response, err := d.web.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
