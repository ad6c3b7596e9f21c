// Package sim runs the production replication code on a simulated clock,
// network and disk, under faults drawn from a seed.
//
// The code keeps its goroutines and blocking calls. The clock is that of
// testing/synctest, and every goroutine start, timer, disk call and message is
// an event in one queue. The world releases one event, waits until all
// goroutines are blocked again, and only then releases the next, so a seed
// fixes the whole run. The life cycle has goroutines and timers of its own, which package exact puts in order.
// The scenarios and their checks are this package's tests.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell/internal/wait"
)

// World is one simulated run. It must be made and used inside a synctest bubble.
type World struct {
	// AtRest, if set, is called before each event, while all other goroutines are blocked.
	AtRest func()

	seed  uint64
	began time.Time
	trace io.Writer
	woken chan struct{}

	mu       sync.Mutex
	events   eventQueue
	lastSeq  uint64
	digest   *xxh3.Hasher
	failures []string
}

type event struct {
	at        time.Time
	seq       uint64
	owner     *Node // while it is paused, the event waits
	run       func()
	cancelled bool
}

// NewWorld returns a world that writes a line to trace, if that is not nil, for all that happens.
func NewWorld(seed uint64, trace io.Writer) *World {
	return &World{seed: seed, began: time.Now(), trace: trace, woken: make(chan struct{}, 1), digest: xxh3.New()}
}

// Run releases events until main returns.
func (w *World) Run(main func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		main()
	}()
	for {
		if synctest.Wait(); w.AtRest != nil {
			w.AtRest()
		}
		next, wait := w.next()
		if next != nil {
			go next.run()
			continue
		}
		timer := time.NewTimer(wait)
		select {
		case <-done:
			timer.Stop()
			return
		case <-w.woken: // one of the bubble's own timers has fired, and scheduled something
			timer.Stop()
		case <-timer.C:
		}
	}
}

// next returns an event that is due, or else how long until one is.
func (w *World) next() (*event, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-w.woken:
	default:
	}
	for len(w.events) > 0 {
		e := w.events[0]
		switch {
		case e.cancelled:
			heap.Pop(&w.events)
		case e.owner != nil && e.at.Before(e.owner.pausedUntil):
			e.at = e.owner.pausedUntil
			heap.Fix(&w.events, 0)
		case time.Until(e.at) > 0:
			return nil, time.Until(e.at)
		default:
			heap.Pop(&w.events)
			return e, 0
		}
	}
	return nil, time.Hour
}

func (w *World) schedule(owner *Node, after time.Duration, run func()) (cancel func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastSeq++
	e := &event{at: time.Now().Add(after), seq: w.lastSeq, owner: owner, run: run}
	heap.Push(&w.events, e)
	wait.Notify(w.woken)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		e.cancelled = true
	}
}

func (w *World) sleep(owner *Node, d time.Duration) {
	over := make(chan struct{})
	w.schedule(owner, d, func() { close(over) })
	<-over
}

// Sleep blocks for d, and resumes as the only goroutine running.
func (w *World) Sleep(d time.Duration) { w.sleep(nil, d) }

// Notef adds a line to the trace and the digest.
func (w *World) Notef(format string, args ...any) {
	line := fmt.Sprintf("%12.6f ", time.Since(w.began).Seconds()) + fmt.Sprintf(format, args...) + "\n"
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = w.digest.WriteString(line)
	if w.trace != nil {
		_, _ = io.WriteString(w.trace, line)
	}
}

// Failf records a broken promise. The run goes on.
func (w *World) Failf(format string, args ...any) {
	w.Notef("FAILURE: "+format, args...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = append(w.failures, fmt.Sprintf("at %v: ", time.Since(w.began))+fmt.Sprintf(format, args...))
}

// Failed reports whether a promise has been broken.
func (w *World) Failed() bool {
	failures, _ := w.Result()
	return len(failures) > 0
}

// Result returns the failures so far, and a digest of all that has happened and when.
func (w *World) Result() (failures []string, digest uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failures, w.digest.Sum64()
}

// Dice is a stream of random numbers that is safe for concurrent use.
type Dice struct{ *rand.Rand }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// Dice returns the stream of a name. Each actor has its own, so that the order
// in which two of them draw does not matter.
func (w *World) Dice(name ...any) Dice {
	return Dice{rand.New(&lockedSource{source: rand.NewPCG(w.seed, xxh3.HashString(fmt.Sprintln(name...)))})}
}

// Chance reports true with probability p.
func (d Dice) Chance(p float64) bool { return d.Float64() < p }

// Between returns a duration from least up to most.
func (d Dice) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

// Pick returns one of the choices.
func Pick[T any](d Dice, choices []T) T { return choices[d.IntN(len(choices))] }

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || q[i].at.Equal(q[j].at) && q[i].seq < q[j].seq
}

func (q *eventQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}
