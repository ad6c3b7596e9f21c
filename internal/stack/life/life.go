// Package life makes every decision about one stack on one node: who gets in, when it sleeps,
// and whether it may start here. Events go in and effects come out. It has no I/O, goroutine or
// clock, and knows nothing of a stack's parts. docs/architecture.md draws its phases.
//
// An event only records what has happened. What follows is then derived from the whole state,
// by one function for each phase, which also names the next time at which it would decide otherwise.
package life

import (
	"fmt"
	"time"
)

// Phase is where a stack is in its life on this node.
type Phase uint8

// The phases. From Claiming to Ending the stack has an epoch here, or is about to.
const (
	Asleep   Phase = iota // or awake on another node
	Claiming              // the claim is on its way, and the likely parts are rebuilt beside it
	Serving
	Stalled  // its log has stood still, but no other node is known to have taken it
	Queuing  // it serves while it waits for its turn to be saved
	Vacating // it serves while it gets rid of its visits
	Saving
	Thawing // the save has failed, or a visit has cancelled it
	Sealing // a proposal cannot be withdrawn, so the epoch ends either way
	Ending
	Copying // its images are on their way to a successor
	Away    // it may not start here
)

func (p Phase) String() string {
	return [...]string{"asleep", "claiming", "serving", "stalled", "queuing", "vacating", "saving", "thawing", "sealing", "ending", "copying", "away"}[p]
}

// HasEpoch reports whether anything of the stack may be running here.
func (p Phase) HasEpoch() bool { return Claiming <= p && p <= Ending }

// HasLeft reports whether the stack neither runs here nor may start here.
func (p Phase) HasLeft() bool { return p == Copying || p == Away }

// Life is one stack on one node. The zero value is asleep. It is not safe for concurrent use.
type Life struct {
	phase   Phase
	epoch   epoch // zero unless the phase has one
	visits  visits
	orders  []*order // oldest first
	absence absence

	// One task is out at a time, so nothing is saved beside a claim, or torn down beside a save.
	task    Task
	working bool

	now, deadline time.Time
	unsettled     bool // the phase or the door has changed since the waiting visits were answered
	effects       []Effect
}

// Step takes in an event. The effects must be started in order, and are valid until the next call.
func (l *Life) Step(now time.Time, event Event) []Effect {
	l.now, l.effects = now, l.effects[:0]
	switch e := event.(type) {
	case Tick:
	case Arrived:
		l.arrive(e)
	case Became:
		l.become(e)
	case Left:
		l.leave(e)
	case Ordered:
		l.take(e)
	case Recalled:
		l.recall(e.Order)
	case Finished:
		l.finish(e)
	case Checked:
		l.checked(e)
	case IdleSet:
		l.setIdle(e)
	case Irrevocable:
		l.epoch.sleep.irrevocable = l.epoch.sleep.irrevocable || l.isCurrent(e.Epoch)
	case Lost:
		l.lose(e)
	case StoodStill:
		l.stoodStill(e)
	case Superseded:
		l.absence.givenUpUntil = time.Time{}
	case Relieved:
		l.relieved(e)
	case Copied:
		l.copied(e)
	case DrainEnded:
		l.drainEnded(e.Order)
	case Rejoined:
		l.rejoined(e.Members)
	case Forgotten:
		l.absence = absence{stopping: l.absence.stopping}
	case NodeStops:
		l.absence.stopping = true
	default:
		panic(fmt.Sprintf("life: unknown event %T", event))
	}
	for again := true; again; again = l.unsettled {
		l.answerWaiting()
		l.deadline = time.Time{}
		l.advance()
	}
	return l.effects
}

func (l *Life) advance() {
	switch l.phase {
	case Asleep, Copying, Away:
		l.rest()
	case Claiming:
		l.claiming()
	case Serving:
		l.serving()
	case Stalled:
		l.stalled()
	case Queuing:
		l.queuing()
	case Vacating:
		l.vacating()
	case Thawing:
		l.thawing()
	case Ending:
		l.ending()
	case Saving, Sealing: // until their tasks finish
	}
	if Serving <= l.phase && l.phase <= Sealing {
		l.startChecks()
	}
}

// finish ignores a result that is not that of the task which is out.
func (l *Life) finish(e Finished) {
	if !l.working || e.Task != l.task {
		return
	}
	l.working = false
	switch l.phase {
	case Claiming:
		l.claimed(e.Err)
	case Stalled:
		l.recovered(e.Err)
	case Queuing:
		l.gotTurn(e.Err)
	case Saving:
		l.saved(e.Err)
	case Sealing:
		l.sealed(e.Err)
	case Ending:
		l.finishedInEnding(e.Err)
	}
}

// Phase returns the phase as of the last Step.
func (l *Life) Phase() Phase { return l.phase }

// Deadline returns when a Tick is due, or zero if only another event can change anything.
func (l *Life) Deadline() time.Time { return l.deadline }

// IsBlank reports whether a new Life would do as well as this one.
func (l *Life) IsBlank() bool { return l.phase == Asleep && l.absence == absence{} }

// reached reports whether a time has come, and else makes it a deadline.
func (l *Life) reached(at time.Time) bool {
	if !l.now.Before(at) {
		return true
	}
	if l.deadline.IsZero() || at.Before(l.deadline) {
		l.deadline = at
	}
	return false
}

func (l *Life) moveTo(next Phase) {
	if next != l.phase {
		l.phase, l.epoch.since, l.unsettled = next, l.now, true
	}
}

func (l *Life) emit(effect Effect) { l.effects = append(l.effects, effect) }

func (l *Life) nextTask() Task {
	l.task, l.working = l.task+1, true
	return l.task
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
