// Package drain sends log lines to a URL, as batches of JSON with an object on each line.
//
// Nothing waits for it. While the receiver is slow or away the lines are kept, up to a bound, and
// later ones are dropped and counted. A batch whose answer was lost is sent again.
package drain

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"tidewell/internal/wait"
)

const (
	// queueBytes bounds what waits. One app may fill half of what the others leave.
	queueBytes = 16 << 20
	postBytes  = 1 << 20
	// gatherTime is the pause before a batch that is not full. After a failure it doubles, up to longestPause.
	gatherTime, longestPause = 500 * time.Millisecond, 30 * time.Second
	postTime                 = 30 * time.Second
)

// Entry is one line.
type Entry struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	// App is empty for the node's own log.
	App string `json:"app,omitempty"`
	// Account is the app's, whose name may have had another owner.
	Account string `json:"account,omitempty"`
	Source  string `json:"source"`
	// It has one of these.
	Text    string          `json:"text,omitempty"`
	Request any             `json:"request,omitempty"`
	Log     json.RawMessage `json:"log,omitempty"`
}

// Drain is one node's. Its methods do nothing on nil.
type Drain struct {
	url, node string
	client    *http.Client
	added     chan struct{}
	stop      context.CancelFunc
	stopped   chan struct{}

	mu      sync.Mutex
	queue   []line
	bytes   map[string]int // in the queue, by app
	total   int
	dropped int64 // ever
}

type line struct {
	app     string
	encoded []byte
}

// Open starts a drain. A user and password in the URL are sent as basic authentication. Trouble is told when a failure begins.
func Open(address, node string, trouble func(error)) (*Drain, error) {
	if parsed, err := url.Parse(address); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return nil, errors.New("bad --log-drain: give a URL such as https://USER:PASSWORD@logs.example.com/tidewell")
	}
	ctx, stop := context.WithCancel(context.Background())
	d := &Drain{
		url: address, node: node, added: make(chan struct{}, 1), stop: stop, stopped: make(chan struct{}), bytes: map[string]int{},
		// A redirect would turn the POST into a GET, which then seems to succeed.
		client: &http.Client{Timeout: postTime, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
	go d.run(ctx, trouble)
	return d, nil
}

// Add queues an entry, or drops it.
func (d *Drain) Add(e Entry) {
	if d == nil {
		return
	}
	e.Time, e.Node = e.Time.UTC(), d.node
	encoded, err := json.Marshal(e)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil || d.bytes[e.App]+d.total+2*len(encoded) > queueBytes {
		d.dropped++
		return
	}
	d.queue, d.total = append(d.queue, line{e.App, encoded}), d.total+len(encoded)
	d.bytes[e.App] += len(encoded)
	wait.Notify(d.added)
}

// Write takes one record of the node's own log, in JSON.
func (d *Drain) Write(record []byte) (int, error) {
	d.Add(Entry{Time: time.Now(), Source: "node", Log: record})
	return len(record), nil
}

// Dropped returns how many lines will never be sent.
func (d *Drain) Dropped() int64 {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.dropped
}

// Close sends what waits, until the first failure or the end of ctx.
func (d *Drain) Close(ctx context.Context) {
	if d == nil {
		return
	}
	d.stop()
	<-d.stopped
	_ = d.sendAll(ctx)
}

func (d *Drain) run(ctx context.Context, trouble func(error)) {
	defer close(d.stopped)
	for wait.On(ctx, d.added) == nil {
		for pause := gatherTime; wait.For(ctx, pause); pause = min(2*pause, longestPause) {
			err := d.sendAll(ctx)
			if err == nil || ctx.Err() != nil {
				break
			} else if pause == gatherTime {
				trouble(err)
			}
		}
	}
}

// sendAll returns once a batch that was not full has gone.
func (d *Drain) sendAll(ctx context.Context) error {
	for {
		body, count := d.next()
		if count == 0 {
			return nil
		}
		status, err := d.post(ctx, body)
		// Such a batch would be refused for ever, and hold all later ones up.
		isHopeless := status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
		if err == nil || isHopeless {
			d.remove(count, isHopeless)
		}
		if err != nil || len(body) < postBytes {
			return err
		}
	}
}

func (d *Drain) next() (body []byte, count int) {
	d.mu.Lock()
	queue := d.queue // Add only appends
	d.mu.Unlock()
	for ; count < len(queue) && len(body) < postBytes; count++ {
		body = append(append(body, queue[count].encoded...), '\n')
	}
	return body, count
}

func (d *Drain) remove(count int, dropped bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.queue[:count] {
		d.total -= len(l.encoded)
		if d.bytes[l.app] -= len(l.encoded); d.bytes[l.app] == 0 {
			delete(d.bytes, l.app)
		}
	}
	clear(d.queue[:count])
	if d.queue = d.queue[count:]; dropped {
		d.dropped += int64(count)
	}
}

// post names no URL in its errors, since that may hold a secret.
func (d *Drain) post(ctx context.Context, body []byte) (status int, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, d.url, bytes.NewReader(body))
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	req.Header.Set("Content-Type", "application/x-ndjson")
	resp, err := d.client.Do(req)
	if err != nil {
		return 0, errors.Unwrap(err)
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, 64<<10) // so that the connection is kept
	if resp.StatusCode/100 != 2 {
		return resp.StatusCode, fmt.Errorf("it answered %d", resp.StatusCode)
	}
	return resp.StatusCode, nil
}
