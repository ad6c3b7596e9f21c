package life

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tidewell/internal/stack/ledger"
)

// world is all that a Life's caller knows, from the effects alone.
type world struct {
	*rapid.T
	Life
	at     time.Time
	lastID uint64

	waiting, inside map[VisitID]bool
	orders          map[OrderID]Order
	copies          map[OrderID]bool

	claim            Task // of the epoch
	out              Effect
	outTask          Task
	cancelled, ended bool // since the last Save, and since the last Claim
	frozen, saveOK   bool
	stopping         bool
}

func (w *world) step(event Event) {
	for _, effect := range w.Step(w.at, event) {
		switch e := effect.(type) {
		case Answer:
			require.True(w, w.waiting[e.Visit], "a visit is answered that does not wait")
			if e.Verdict.IsFinal() {
				delete(w.waiting, e.Visit)
			}
			if e.Verdict == Enter {
				require.False(w, w.frozen || w.ended || w.out != nil && w.outTask == w.claim, "a visit enters a stack that does not run")
				w.inside[e.Visit] = true
			}
		case Done:
			require.Contains(w, w.orders, e.Order)
			require.True(w, e.Err != nil || w.orders[e.Order].HandOver || !w.Phase().HasEpoch(), "an order is done with the stack awake")
			require.True(w, e.Err != nil || !w.orders[e.Order].HandOver || w.Phase() == Away, "a stack that was handed over is not away")
			delete(w.orders, e.Order)
		case Copy:
			require.False(w, w.Phase().HasEpoch())
			w.copies[e.Order] = true
		case Claim:
			require.False(w, w.stopping, "a node that stops claims")
			w.claim, w.ended, w.frozen = e.Task, false, false
			w.begin(e, e.Task)
		case TakeTurn:
			w.begin(e, e.Task)
		case Recover:
			w.begin(e, e.Task)
		case Clear:
			w.begin(e, e.Task)
		case Draft:
			require.False(w, w.frozen || w.View().Evicting, "visits are held for a draft")
			w.begin(e, e.Task)
		case Save:
			require.True(w, e.Hurried || len(w.inside) == 0, "a sleep that yields freezes a visit")
			w.frozen, w.cancelled, w.saveOK = true, false, false
			w.begin(e, e.Task)
		case Thaw:
			require.True(w, w.frozen && !w.saveOK || w.cancelled)
			w.begin(e, e.Task)
		case Seal:
			require.True(w, w.saveOK && !w.cancelled, "a seal follows a save that has failed or was cancelled")
			w.begin(e, e.Task)
		case TearDown:
			require.True(w, w.ended)
			w.begin(e, e.Task)
		case Cancel:
			w.cancelled = true
		case End:
			require.False(w, w.ended)
			w.ended = true
		}
	}
	view := w.View()
	require.Equal(w, []int{len(w.inside), len(w.waiting)}, []int{view.Inside, view.Waiting})
	require.True(w, w.Deadline().IsZero() || w.Deadline().After(w.at))
}

func (w *world) begin(e Effect, task Task) {
	_, tearsDown := e.(TearDown)
	require.Nil(w, w.out, "two tasks are out")
	require.Equal(w, tearsDown, w.ended, "%T", e)
	w.out, w.outTask = e, task
}

func (w *world) finish(err error) {
	switch w.out.(type) {
	case nil:
		return
	case Save:
		w.saveOK = err == nil
	case Thaw:
		w.frozen = false
	case TearDown:
		clear(w.inside)
	}
	w.out = nil
	w.step(Finished{Task: w.outTask, Err: err})
}

func (w *world) pass(d time.Duration) {
	end := w.at.Add(d)
	for next := w.Deadline(); !next.IsZero() && !next.After(end); next = w.Deadline() {
		w.at = next
		w.step(Tick{})
	}
	w.at = end
}

func (w *world) endCopies(err error) {
	for _, id := range slices.Sorted(maps.Keys(w.copies)) {
		delete(w.copies, id)
		w.step(Copied{Order: id, Err: err})
	}
}

func (w *world) leave(id VisitID) {
	delete(w.waiting, id)
	delete(w.inside, id)
	w.step(Left{Visit: id, Herald: id%3 == 0})
}

func draw[T any](t *rapid.T, choices ...T) T { return rapid.SampledFrom(choices).Draw(t, "") }

func (w *world) act(t *rapid.T) {
	w.lastID++
	some := rapid.Uint64Range(max(w.lastID, 12)-11, w.lastID).Draw(t, "some")
	switch draw(t, "arrive", "arrive", "leave", "leave", "finish", "finish", "finish", "finish", "pass", "pass", "order", "other") {
	case "arrive":
		w.waiting[VisitID(w.lastID)] = true
		w.step(Arrived{Visit: VisitID(w.lastID), Kind: draw(t, Request, Request, Command), Route: draw(t, "/a", "/b"), MayClaim: draw(t, true, false)})
	case "leave":
		w.leave(VisitID(some))
	case "finish":
		w.finish(draw(t, nil, nil, nil, nil, errDisk, ledger.ErrOutdated))
	case "pass":
		w.pass(draw(t, 50*time.Millisecond, time.Second, 11*time.Second, time.Minute))
	case "order":
		o := Order{Force: draw(t, Yield, Evict, Insist, IfAsleep, Hold), Draft: draw(t, false, true), By: draw(t, time.Time{}, w.at.Add(20*time.Second)), HandOver: draw(t, false, true)}
		w.orders[OrderID(w.lastID)] = o
		w.step(Ordered{ID: OrderID(w.lastID), Order: o})
	case "other":
		event := draw[Event](t, Became{Visit: VisitID(some), Kind: Stream}, Recalled{Order: OrderID(some)}, DrainEnded{Order: OrderID(some)}, Rejoined{Members: 1},
			Lost{Epoch: draw(t, w.claim, 1), Cause: errDisk, GiveUp: draw(t, true, false)}, Finished{Task: w.outTask - 1}, StoodStill{Epoch: w.claim, Cause: errDisk}, NodeStops{}, Relieved{Epoch: w.claim})
		switch event.(type) {
		case Recalled:
			delete(w.orders, OrderID(some))
			delete(w.copies, OrderID(some))
		case NodeStops:
			w.stopping = true
		}
		w.step(event)
		w.endCopies(draw(t, nil, errDisk))
	}
}

// After any history, an order that insists gets the stack to sleep in time, though nobody leaves and tasks take a second.
func TestAnyHistoryKeepsTheRulesAndCanBeEnded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{T: t, at: start, waiting: map[VisitID]bool{}, inside: map[VisitID]bool{}, orders: map[OrderID]Order{}, copies: map[OrderID]bool{}}
		for range 200 {
			w.act(t)
		}
		for range 3 { // until any stall is over
			w.finish(nil)
		}
		w.orders[999] = Order{}
		w.step(Ordered{ID: 999, Order: Order{Force: Insist, Draft: draw(t, false, true), By: w.at.Add(80 * time.Second)}})
		for range 78 {
			w.finish(nil)
			w.endCopies(nil)
			w.pass(time.Second)
		}
		require.False(t, w.Phase().HasEpoch(), w.Phase())
		require.Empty(t, w.orders)
		require.Empty(t, w.waiting)
	})
}
