package line_test

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/front/line"
)

const longestHold = 4500 * ms

// world runs a line, its clients and its app on one goroutine, so that a seed replays exactly.
type world struct {
	line    *line.Line
	elapsed time.Duration
	events  events
	ties    *rand.Rand // orders the events of one instant

	patience time.Duration
	held     []*request // oldest first
	idle     int        // workers
	backlog  []func()
}

func newWorld(seed uint64, workers int, patience time.Duration) *world {
	w := &world{ties: rand.New(rand.NewPCG(seed, 1)), idle: workers, patience: patience}
	w.line = line.WithClock(w)
	return w
}

func (w *world) Now() time.Time { return time.Unix(0, int64(w.elapsed)) }

func (w *world) After(d time.Duration, do func()) {
	heap.Push(&w.events, &event{w.elapsed + d, w.ties.Uint64(), do})
}

// finish runs all events, and those that they cause.
func (w *world) finish() {
	for len(w.events) > 0 {
		e := heap.Pop(&w.events).(*event)
		w.elapsed = e.at
		e.do()
		for ; len(w.held) > 0 && (!w.held[0].waits || w.held[0].ticket.IsDecided()); w.held = w.held[1:] {
			w.After(0, w.held[0].endWait)
		}
	}
}

// route is the app's work on one request.
type route func(answer func())

// concurrent takes that long, and no worker.
func (w *world) concurrent(d time.Duration) route {
	return func(answer func()) { w.After(d, answer) }
}

// queued waits its turn for a worker, and keeps it that long.
func (w *world) queued(d time.Duration) route {
	return func(answer func()) {
		w.backlog = append(w.backlog, func() {
			w.After(d, func() { w.idle++; w.startWork(); answer() })
		})
		w.startWork()
	}
}

func (w *world) startWork() {
	if w.idle > 0 && len(w.backlog) > 0 {
		w.backlog[0]()
		w.idle, w.backlog = w.idle-1, w.backlog[1:]
	}
}

type request struct {
	ticket       *line.Ticket
	serve        route
	done         func(error)
	waits, ended bool
}

func (w *world) send(serve route, done func(error)) { w.sendTo(line.Route{}, serve, done) }

func (w *world) sendTo(to line.Route, serve route, done func(error)) {
	ticket, err := w.line.Join(to)
	if err != nil {
		done(err)
		return
	}
	r := &request{ticket: ticket, serve: serve, done: done, waits: ticket.IsHeld()}
	w.After(w.patience, func() { r.endWait(); r.end(ticket.Abandoned, context.DeadlineExceeded) })
	if !r.waits {
		r.enter()
		return
	}
	w.held = append(w.held, r)
	w.After(longestHold, r.endWait)
}

// endWait takes a held request's verdict, or gives up if there is none.
func (r *request) endWait() {
	if !r.waits {
		return
	}
	r.waits = false
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if !r.ticket.IsDecided() {
		cancel()
	}
	if err := r.ticket.Wait(ctx); err != nil {
		r.end(func() {}, err)
		return
	}
	r.enter()
}

func (r *request) enter() { r.serve(func() { r.end(r.ticket.Answered, nil) }) }

func (r *request) end(tellLine func(), err error) {
	if !r.ended {
		r.ended = true
		tellLine()
		r.done(err)
	}
}

type event struct {
	at   time.Duration
	rank uint64
	do   func()
}

// events is a heap, earliest first.
type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(*event)) }

func (h events) Less(i, j int) bool {
	a, b := h[i], h[j]
	return a.at < b.at || a.at == b.at && a.rank < b.rank
}

func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
