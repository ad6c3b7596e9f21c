package life

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
)

// A stack that would not sleep is looked at again after its idle time, within these bounds.
const minRecheck, maxRecheck = 100 * time.Millisecond, 30 * time.Second

// Busy is the error of a TakeTurn that has found work in the stack.
type Busy string

func (b Busy) Error() string { return string(b) }

var (
	errStillOpen   = fmt.Errorf("%w: requests or tunnels were still open after %v", ErrCancelled, RequestGrace)
	errHandingOver = fmt.Errorf("%w, or the stack is being handed over already", ErrCancelled)
	errOutlasted   = fmt.Errorf("%w: slow requests or tunnels were still open", ErrCancelled)
)

// sleep is one attempt, from Queuing or Vacating on.
type sleep struct {
	unasked     bool   // the stack is idle
	uses        uint64 // the epoch's, when it began
	irrevocable bool
	failure     error
	thawed      bool // its Thaw has been issued
}

func (l *Life) setIdle(e IdleSet) {
	if l.isCurrent(e.Epoch) {
		l.epoch.idle, l.epoch.idleAfterNoise, l.epoch.idleFrom = e.Idle, cmp.Or(e.AfterNoise, e.Idle), l.now.Add(minRecheck)
	}
}

func (e *epoch) hadOnlyNoise() bool { return !e.visited && !e.lastNoise.IsZero() }

func (e *epoch) idleAt() time.Time {
	afterNoise := e.lastNoise.Add(max(e.idleAfterNoise, minRecheck))
	if e.hadOnlyNoise() {
		return afterNoise
	}
	return later(e.lastUsed.Add(max(e.idle, minRecheck)), afterNoise)
}

func (l *Life) serving() {
	e := &l.epoch
	if l.mustEvict() {
		l.vacate()
		return
	}
	yields := func(o *order) bool { return o.Force == Yield }
	// Without the herald's lead, orders that keep coming would put the stack to sleep between each wake and its request.
	if l.working || l.visits.inside() > 0 || !l.reached(e.heraldedUntil) {
		l.answerOrders(errStillOpen, func(o *order) bool { return yields(o) && l.reached(o.placed.Add(o.patience())) })
		return
	}
	unasked := !slices.ContainsFunc(l.orders, yields)
	if unasked && !l.reached(later(e.idleAt(), e.idleFrom)) {
		return
	}
	for _, o := range l.orders {
		o.tried = yields(o)
	}
	e.sleep = sleep{unasked: unasked, uses: e.uses}
	l.moveTo(Queuing)
	l.emit(TakeTurn{Task: l.nextTask(), UnlessBusy: unasked, Early: unasked && e.hadOnlyNoise() && l.now.Before(e.lastNoise.Add(e.idle))})
}

func (l *Life) queuing() {
	switch {
	case l.mustEvict():
		l.emit(Cancel{})
		l.vacate()
	case l.epoch.uses != l.epoch.sleep.uses:
		l.emit(Cancel{})
		l.serveAgain(ErrCancelled)
	}
}

func (l *Life) gotTurn(err error) {
	if err == nil && l.visits.inside() > 0 {
		err = ErrCancelled
	}
	if err != nil {
		l.emit(Cancel{})
		l.serveAgain(err)
		return
	}
	if l.epoch.sleep.irrevocable {
		l.epoch.eviction = &eviction{door: locked, since: l.now}
	}
	l.save()
}

func (l *Life) mustStop() bool {
	return slices.ContainsFunc(l.orders, func(o *order) bool { return o.Stop })
}

func (l *Life) save() {
	unasked := l.epoch.sleep.unasked || !slices.ContainsFunc(l.orders, func(o *order) bool { return !o.Unasked }) && l.epoch.eviction == nil
	l.moveTo(Saving)
	save := Save{Task: l.nextTask(), Hurried: l.epoch.eviction != nil, Unasked: unasked, AfterNoise: l.epoch.hadOnlyNoise()}
	for _, o := range l.orders {
		if o.Stop {
			spared := slices.DeleteFunc(slices.Clone(o.Spared), func(part app.Part) bool { return save.Stop && !slices.Contains(save.Spared, part) })
			save.Stop, save.Spared, save.ForRoom = true, spared, cmp.Or(o.ForRoom, save.ForRoom)
		}
	}
	l.emit(save)
}

func (l *Life) saved(err error) {
	if err != nil {
		l.thaw(err)
		return
	}
	l.moveTo(Sealing)
	l.emit(Seal{Task: l.nextTask()})
}

func (l *Life) sealed(err error) {
	if l.epoch.sealed = err == nil; err == nil {
		err = ErrAsleep
	}
	l.end(End{Cause: err})
}

func (l *Life) thaw(failure error) {
	l.epoch.sleep.failure = failure
	l.moveTo(Thawing)
	l.emit(Cancel{})
}

// thawing waits for the save to return, whatever that has made, and then for the thaw.
func (l *Life) thawing() {
	switch s := &l.epoch.sleep; {
	case l.working:
		if wanted := errors.Is(s.failure, ErrCancelled) || l.epoch.stall.cause != nil || l.visits.count[waiting] > 0; wanted && l.reached(l.epoch.since.Add(thawPatience)) {
			l.end(End{Cause: ErrStuck})
		}
	case !s.thawed:
		s.thawed, l.unsettled = true, true
		l.emit(Thaw{Task: l.nextTask()})
	default:
		l.serveAgain(s.failure)
	}
}

// serveAgain ends a sleep that has failed.
func (l *Life) serveAgain(failure error) {
	e := &l.epoch
	if e.sleep.unasked {
		e.idleFrom = l.now.Add(min(max(e.idle, minRecheck), maxRecheck))
		if busy, is := errors.AsType[Busy](failure); is {
			if !e.lastNoise.IsZero() { // it may have begun that work, whose pauses would look idle
				l.use()
			}
			e.keptAwake = string(busy)
		} else if !errors.Is(failure, ErrCancelled) {
			e.keptAwake = "could not be saved: " + failure.Error()
		}
	}
	if e.eviction != nil {
		for _, from := range []standing{late, slow, overdue} {
			l.visits.rankAll(from, settled)
		}
	}
	e.sleep, e.eviction = sleep{}, nil
	if l.moveTo(Serving); e.stall.cause != nil {
		l.beStalled()
	}
	l.failSleep(failure)
}
