package life

import (
	"errors"
	"fmt"
	"time"

	"tidewell/internal/deadline"
	"tidewell/internal/stack/ledger"
)

// ErrAsleep is the cause of an epoch's end by its own seal.
var ErrAsleep = errors.New("the stack is asleep")

// A call to a disk that hangs cannot be interrupted, so those who wait for a task have limits of their own.
const (
	// ClaimPatience is the time for a claim, and for its withdrawal.
	ClaimPatience = deadline.Claim
	// TearDownPatience holds for an epoch that has left no images: any replica can boot the stack.
	TearDownPatience = time.Second
	thawPatience     = 20 * time.Second
)

// epoch is all that is forgotten when an epoch is over.
type epoch struct {
	number  Task
	since   time.Time // of the phase
	refusal error     // of every visit, after a claim that has failed or is stuck

	entries        uint64 // counts the visits that were let in
	uses           uint64 // counts those that have put the idle sleep off
	lastUsed       time.Time
	lastNoise      time.Time // zero if none has come since the last use
	visited        bool      // it has had a use that was no noise
	heraldedUntil  time.Time
	idle           time.Duration
	idleAfterNoise time.Duration
	idleFrom       time.Time // no idle sleep is tried before
	keptAwake      string    // why the last one failed

	stall    stall
	sleep    sleep
	eviction *eviction // from Vacating until the stack serves again, or has gone
	checks   [watches]check

	endedIn     Phase
	sealed      bool
	outdated    bool // its claim rested on an old state
	tearingDown bool
}

func (l *Life) claim(by VisitID) {
	l.epoch = epoch{number: l.nextTask(), lastUsed: l.now}
	l.moveTo(Claiming)
	l.emit(Claim{Task: l.task, Visit: by})
}

func (l *Life) claiming() {
	if l.epoch.refusal == nil && l.reached(l.epoch.since.Add(ClaimPatience)) {
		l.epoch.refusal, l.unsettled = fmt.Errorf("%w, or %w", ledger.ErrNoQuorum, ErrStuck), true
	}
}

// claimed has the visits try again after a claim that was merely outdated: this replica knows better now.
func (l *Life) claimed(err error) {
	l.epoch.refusal = nil
	if err == nil {
		l.epoch.idleFrom = l.now.Add(minRecheck)
		l.moveTo(Serving)
		return
	}
	if l.epoch.outdated = errors.Is(err, ledger.ErrOutdated); !l.epoch.outdated {
		l.epoch.refusal = err
	}
	l.end(End{Cause: err})
}

func (l *Life) isCurrent(epoch Task) bool { return l.phase.HasEpoch() && epoch == l.epoch.number }

func (l *Life) lose(e Lost) {
	if !l.isCurrent(e.Epoch) {
		return
	}
	if l.epoch.sealed = l.epoch.sealed || e.Sealed; l.phase == Ending {
		return
	}
	if e.GiveUp {
		l.absence.givenUpUntil = l.now.Add(StayAwayTime)
	}
	l.end(End{Cause: e.Cause, GiveUp: e.GiveUp})
}

func (l *Life) end(end End) {
	l.epoch.endedIn = l.phase
	l.moveTo(Ending)
	l.emit(end)
}

func (l *Life) ending() {
	if !l.working {
		l.epoch.tearingDown = true
		l.emit(TearDown{Task: l.nextTask(), Sealed: l.epoch.sealed})
	}
	if l.epoch.outdated { // it has spent no images, and they may be here alone
		l.refuseAfter(ClaimPatience, ErrStuck)
	} else if !l.epoch.sealed {
		l.refuseAfter(TearDownPatience, ErrStuck)
	}
}

func (l *Life) finishedInEnding(err error) {
	if !l.epoch.tearingDown { // the seal may be what has ended the tenure
		l.epoch.sealed = l.epoch.sealed || l.epoch.endedIn == Sealing && err == nil
		return
	}
	for _, v := range l.visits.byID {
		if v.standing != waiting {
			l.visits.remove(v)
		}
	}
	l.epoch = epoch{}
	l.moveTo(l.restingPhase())
	if err != nil {
		l.answerOrders(err, func(*order) bool { return true })
	}
}
