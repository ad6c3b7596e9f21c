package life

import (
	"time"

	"tidewell/internal/failpoint"
)

// StallPatience is how long a stack keeps its memory on a node that may be cut off.
const StallPatience = 5 * time.Minute

// stall lasts from StoodStill until the log works again. The parts run on, but can neither write nor send.
type stall struct {
	cause      error
	recovering bool // Recover has been issued
}

// stoodStill ends the epoch only where someone must learn the fate of a record: a guest, or the orders behind a seal.
func (l *Life) stoodStill(e StoodStill) {
	if !l.isCurrent(e.Epoch) || l.phase == Ending || l.epoch.stall.cause != nil {
		return
	}
	if l.visits.count[guest] > 0 || l.phase == Claiming || l.phase == Sealing || failpoint.Removed(failpoint.Stall) {
		l.end(End{Cause: e.Cause})
		return
	}
	switch l.epoch.stall.cause = e.Cause; l.phase {
	case Serving:
		l.beStalled()
	case Queuing, Vacating:
		l.emit(Cancel{})
		l.serveAgain(e.Cause)
	case Saving:
		l.thaw(e.Cause)
	}
}

func (l *Life) beStalled() {
	l.moveTo(Stalled)
	l.emit(CutOff{Cause: l.epoch.stall.cause})
}

// stalled gives each visit the time of a claim. It then tries the other replicas, which take the stack if they can.
func (l *Life) stalled() {
	s := &l.epoch.stall
	if l.reached(l.epoch.since.Add(StallPatience)) {
		l.end(End{Cause: s.cause})
		return
	}
	l.answerOrders(s.cause, func(*order) bool { return true })
	l.refuseAfter(ClaimPatience, s.cause)
	if !l.working {
		s.recovering = true
		l.emit(Recover{Task: l.nextTask()})
	}
}

func (l *Life) recovered(err error) {
	switch {
	case !l.epoch.stall.recovering: // it is a task that the stall has cancelled
	case err != nil:
		l.end(End{Cause: err})
	default:
		l.epoch.stall = stall{}
		l.moveTo(Serving)
	}
}
