package life

import (
	"cmp"
	"errors"
	"time"

	"tidewell/internal/failpoint"
)

const (
	// LeaveWithin is how long a stack that was handed over stays away after its drain, should its replica not go after all.
	LeaveWithin = 2 * time.Minute
	// StayAwayTime is how long the next request has to find another home for one that was given up.
	StayAwayTime = 30 * time.Second
)

// ErrTakenBack fails a hand-over that no longer keeps the stack away.
var ErrTakenBack = errors.New("the replicas have changed meanwhile, and the stack may run here again")

// absence has the reasons why no epoch may begin here. It outlasts epochs.
type absence struct {
	stopping     bool
	givenUpUntil time.Time
	handOver     handOver
}

// handOver lasts while this node's replica is being dropped.
type handOver struct {
	order   OrderID // 0 if there is none
	members uint64
	copying bool // or has yet to
	isMove  bool
	until   time.Time // zero while the drain lasts
}

func (a *absence) leaves() bool { return a.stopping || a.handOver.order != 0 }

func (l *Life) restingPhase() Phase {
	a := &l.absence
	if !a.givenUpUntil.IsZero() && l.reached(a.givenUpUntil) {
		a.givenUpUntil = time.Time{}
	}
	if !a.handOver.until.IsZero() && l.reached(a.handOver.until) {
		a.handOver = handOver{}
	}
	handedOver := a.handOver.order != 0 && !failpoint.Removed(failpoint.Away)
	switch {
	case handedOver && a.handOver.copying:
		return Copying
	case handedOver, a.stopping, !a.givenUpUntil.IsZero():
		return Away
	}
	return Asleep
}

// rest answers the orders, since the stack sleeps.
func (l *Life) rest() {
	l.moveTo(l.restingPhase())
	for _, o := range l.orders {
		if o.HandOver {
			l.emit(Copy{Order: o.id})
		} else {
			l.emit(Done{Order: o.id})
		}
	}
	l.orders = nil
}

// relieved sends the visits on that would be turned away after the tear-down in any case. A large heap takes long to free.
func (l *Life) relieved(e Relieved) {
	if l.isCurrent(e.Epoch) && l.phase == Ending && l.epoch.sealed && l.restingPhase().HasLeft() {
		l.epoch.refusal, l.unsettled = ErrAway, true
	}
}

func (l *Life) copied(e Copied) {
	if l.absence.handOver.order != e.Order {
		e.Err = cmp.Or(e.Err, ErrTakenBack)
	} else if l.absence.handOver.copying = false; e.Err != nil {
		l.callOff(e.Order)
	}
	l.emit(Done{Order: e.Order, Err: e.Err})
}

// callOff lets the stack run here again, if it is the order's hand-over that keeps it away.
func (l *Life) callOff(id OrderID) {
	if l.absence.handOver.order == id {
		l.absence.handOver = handOver{}
	}
}

func (l *Life) drainEnded(id OrderID) {
	if l.absence.handOver.order == id {
		l.absence.handOver.until = l.now.Add(LeaveWithin)
	}
}

// rejoined ends a hand-over: the node may have been taken back before it could remove its replica.
func (l *Life) rejoined(members uint64) {
	if members > l.absence.handOver.members {
		l.absence.handOver = handOver{}
	}
}
