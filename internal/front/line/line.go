// Package line keeps the queue of an overloaded app short, so that it works only for clients who still wait.
//
// Many open requests prove nothing: they may be long polls, or the app may be slow and take any number at once.
// So a line limits nothing until it has seen a queue grow (onset.go). It then lets in as many as the app
// can answer soon (limit.go), and holds the others. They are refused only if more keep coming than are answered.
// Routes that pass the queue by are let past the limit (lane.go).
package line

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrOverloaded means that a request was not let in, as its app gets more than it answers.
var ErrOverloaded = errors.New("the app gets more requests than it can answer")

const (
	reviewEvery = 500 * time.Millisecond
	// burstTime is how long more requests may come than are answered, with none refused.
	burstTime = 2500 * time.Millisecond
	// Unless floodFactor times as many come, or clients leave, the queue may also grow by longestGrowth of work.
	floodFactor, longestGrowth = 1.8, 4 * time.Second
	// Refusals end after calmTime without one, and the limit after forgetTime without a wait.
	calmTime, forgetTime = time.Second, 10 * time.Second
	// A request waits for something else than its turn, once one that came so much later has been answered.
	overtakeTime = time.Second
)

// Line is the way into an app. The zero value is ready, and runs no timer unless it limits.
type Line struct {
	clock  clock // nil for the real one
	mu     sync.Mutex
	inside list.List // of *Ticket, oldest first
	held   list.List // the same
	record record
	onsets [len(quickAnswers)]onset
	limit  *limit // nil while there is none

	reviewing         bool
	arrivals, answers [2]int // since the last review, and in the one before
	heldSince         time.Time
	heldAt, refusedAt time.Time
	gaveUpAt          time.Time // a client, while there was a limit
}

// Ticket is one request's place. Its methods do nothing on nil.
type Ticket struct {
	line    *Line
	route   Route
	place   *list.Element
	since   time.Time  // it was let in, or held
	ahead   int        // how many were inside then
	verdict chan error // nil unless it was held

	wasLetIn, ended, overtaken, pastLimit bool
	excused                               bool // its time is no sign of a queue

	lane              *lane // nil unless that has admitted it
	isTry, isAnswered bool
}

// Join returns a ticket at once. Call Wait if it IsHeld.
func (l *Line) Join(route Route) (*Ticket, error) {
	t, now := &Ticket{line: l, route: route}, l.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.hasRoom() && l.limit.lane.admits(t, now, l.limit.probeGap()) {
		return t, nil
	}
	if l.arrivals[0]++; l.limit != nil {
		l.limit.demand.arrivals++
	}
	switch {
	case l.hasRoom():
		l.letIn(t, now)
		return t, nil
	case now.Sub(l.refusedAt) < calmTime && l.held.Len() >= l.limit.mayWait():
		l.refusedAt = now
		return nil, ErrOverloaded
	case l.held.Len() == 0:
		l.heldSince = now
	}
	t.since, t.verdict, t.place, l.heldAt = now, make(chan error, 1), l.held.PushBack(t), now
	return t, nil
}

// IsHeld reports whether the request was not let in at once.
func (t *Ticket) IsHeld() bool { return t != nil && t.verdict != nil }

// Wait returns nil once a held request may be sent.
func (t *Ticket) Wait(ctx context.Context) error {
	select {
	case err := <-t.verdict:
		return err
	case <-ctx.Done():
		t.end(func(l *Line, now time.Time) {
			l.remove(t)
			l.gaveUpAt = now
		})
		return ErrOverloaded
	}
}

// HeldUp says, before the ticket's end, how long the app has meanwhile waited for the platform, as for its pages.
// That excuses no queue that its clients leave.
func (t *Ticket) HeldUp(waited time.Duration) {
	if t != nil {
		took := t.line.now().Sub(t.since)
		t.excused = took >= quickAnswers[0] && waited >= took/4
	}
}

// Answered says that the app's response has begun.
func (t *Ticket) Answered() {
	if t != nil {
		t.isAnswered = true
	}
	t.end(func(l *Line, now time.Time) {
		took := now.Sub(t.since)
		l.inside.Remove(t.place)
		l.answers[0]++
		if !t.overtaken {
			l.record.note(now, took)
		}
		if t.excused && l.limit == nil {
			clear(l.onsets[:])
			return
		}
		l.dropOvertaken(t.since)
		if l.limit != nil && l.limit.isRefutedBy(t.since, took) {
			l.limit = nil
		} else if l.limit != nil && l.limit.isInVain(t, took) {
			l.limit, l.record.calm = nil, took
		} else if l.limit != nil {
			l.limit.answered(now, took, l.heldAt)
		} else if !t.overtaken {
			l.watch(now, took)
		}
	})
}

// watch sets a limit once there is a queue.
func (l *Line) watch(now time.Time, took time.Duration) {
	for i := 0; i < len(quickAnswers) && took >= quickAnswers[i]; i++ {
		if perSecond := l.onsets[i].answered(now, took, l.inside.Len()); perSecond > 0 {
			l.limitOnset(now, i, perSecond, took)
			return
		}
	}
}

// limitOnset sets a limit for the queue that one of the onsets has found, whose latest request took that long.
func (l *Line) limitOnset(now time.Time, which int, perSecond float64, took time.Duration) {
	found := l.onsets[which]
	l.setLimit(now, perSecond)
	l.limit.demand.peak = perSecond * limitStep // or there would be no queue
	l.limit.unlikely = [2]time.Duration{quickAnswers[which], found.last * 4 / 5}
	if found.run.gentleRate > 0 {
		l.limit.mustBeat = took * 9 / 10
	}
}

func (l *Line) setLimit(now time.Time, perSecond float64) {
	if l.limit == nil {
		l.arrivals, l.answers, l.heldAt = [2]int{}, [2]int{}, now
		clear(l.onsets[:])
	}
	if !l.reviewing {
		l.reviewing = true
		l.planReview()
	}
	l.limit = newLimit(now, perSecond, min(l.record.calm, longestCalm))
	l.limit.queued = l.inside.Len()
}

// ShutOut says that the app took no connection for as long as the request could wait. If it answers others, that proves a queue.
func (t *Ticket) ShutOut() {
	t.end(func(l *Line, now time.Time) {
		l.inside.Remove(t.place)
		if perSecond := l.record.perSecond(now); perSecond > 0 && !t.excused && now.Sub(t.since) > tolerableWait && (l.limit == nil || t.since.After(l.limit.setAt) && !t.pastLimit) {
			l.setLimit(now, perSecond)
		}
	})
}

// Abandoned says that the client has left after the request was sent. Most apps work on regardless, so it keeps its place for a while.
func (t *Ticket) Abandoned() {
	t.end(func(l *Line, now time.Time) {
		if l.limit != nil {
			l.gaveUpAt = now
			l.limit.abandoned(now, now.Sub(t.since))
			return
		}
		l.inside.Remove(t.place)
		if perSecond := l.record.abandoned(now, now.Sub(t.since)); perSecond > 0 {
			l.setLimit(now, perSecond)
		}
		for i := range l.onsets {
			if perSecond := l.onsets[i].abandoned(now.Sub(t.since)); perSecond > 0 {
				l.limitOnset(now, i, perSecond, now.Sub(t.since))
			}
		}
	})
}

// Leave ends a ticket whose time says nothing of the app. Only the first end counts.
func (t *Ticket) Leave() {
	t.end(func(l *Line, _ time.Time) { l.remove(t) })
}

func (l *Line) remove(t *Ticket) {
	l.inside.Remove(t.place) // a list ignores another's element
	l.held.Remove(t.place)
}

func (t *Ticket) end(note func(*Line, time.Time)) {
	if t == nil || t.ended {
		return
	}
	l, now := t.line, t.line.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.ended = true; t.lane != nil {
		t.lane.left(t, now)
		if t.isAnswered {
			l.dropOvertaken(t.since)
			l.fill(now)
		}
		return
	}
	if note(l, now); l.limit != nil && t.wasLetIn {
		l.limit.lane.notesSlow(t, now)
	}
	l.fill(now)
}

func (l *Line) hasRoom() bool { return l.limit == nil || l.inside.Len() < l.limit.requests() }

func (l *Line) letIn(t *Ticket, now time.Time) {
	t.since, t.ahead, t.wasLetIn = now, l.inside.Len(), true
	t.place = l.inside.PushBack(t)
}

func (l *Line) fill(now time.Time) {
	for l.held.Len() > 0 && l.hasRoom() {
		l.decide(now, nil)
	}
}

// decide lets the request in that has been held longest, or refuses it.
func (l *Line) decide(now time.Time, verdict error) {
	t := l.held.Remove(l.held.Front()).(*Ticket)
	if verdict == nil {
		t.pastLimit = !l.hasRoom()
		l.letIn(t, now)
	}
	t.verdict <- verdict
}

func first(tickets *list.List) *Ticket {
	if front := tickets.Front(); front != nil {
		return front.Value.(*Ticket)
	}
	return nil
}

// dropOvertaken stops counting the long polls and the abandoned requests that an answered one has passed.
func (l *Line) dropOvertaken(since time.Time) {
	usual := l.record.slowest()
	if l.limit != nil && l.limit.lastTook > 0 {
		usual = l.limit.lastTook
	}
	for t := first(&l.inside); t != nil; t = first(&l.inside) {
		if since.Sub(t.since) < max(overtakeTime, 2*usual) && (!t.ended || since.Before(t.since)) {
			return
		}
		t.overtaken = true
		l.inside.Remove(t.place)
	}
}

// review tells a burst from an overload, and lifts a limit that is no longer needed.
func (l *Line) review() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	if l.limit != nil && l.limit.demand.hasFallen(now, l.limit.bestRate) && l.held.Len() > 0 {
		l.limit = nil
		l.fill(now)
	}
	if l.limit == nil || l.held.Len() == 0 && now.Sub(l.heldAt) > l.limitLingers() {
		l.limit, l.reviewing = nil, false
		return
	}
	if t := first(&l.inside); t != nil && l.held.Len() > 0 && l.limit.isSilent(now, l.inside.Len(), t.ended) {
		for l.inside.Len() > 0 {
			l.inside.Remove(l.inside.Front())
		}
		l.fill(now)
	}
	if l.held.Len() > 0 && l.limit.wantsProbe(now) {
		l.decide(now, nil)
	}
	if l.held.Len() > 0 && now.Sub(l.heldSince) >= burstTime {
		l.endPatience(now)
	}
	l.arrivals, l.answers = [2]int{0, l.arrivals[0]}, [2]int{0, l.answers[0]}
	l.planReview()
}

// limitLingers returns how long a limit outlasts its last wait. That of a mere burst goes with its queue.
func (l *Line) limitLingers() time.Duration {
	if l.refusedAt.Before(l.limit.setAt) && l.hasRoom() {
		return reviewEvery
	}
	return forgetTime
}

// endPatience refuses the held requests if the queue still grows. If not, they go to the app before their time is up.
func (l *Line) endPatience(now time.Time) {
	const margin = 1.1
	capacity := max(float64(l.answers[0]+l.answers[1]), l.limit.perSecond*2*reviewEvery.Seconds())
	arrivals, growth := float64(l.arrivals[0]+l.arrivals[1]), float64(l.held.Len()+l.inside.Len()-l.limit.queued)
	grows := arrivals > margin*capacity+1 && float64(2*l.arrivals[0]) > capacity
	harms := arrivals > floodFactor*capacity || growth > capacity*float64(longestGrowth/(2*reviewEvery)) || now.Sub(l.gaveUpAt) < calmTime
	if margin*arrivals < capacity && l.refusedAt.Before(l.limit.setAt) {
		l.limit = nil // it was a burst, and its limit would not suit what comes next, such as long polls
		l.fill(now)
	} else if grows && harms {
		for l.refusedAt = now; l.held.Len() > l.limit.mayWait(); {
			l.decide(now, ErrOverloaded)
		}
	}
	for now.Sub(l.refusedAt) >= calmTime && l.held.Len() > 0 && now.Sub(first(&l.held).since) >= burstTime {
		l.decide(now, nil)
	}
}
