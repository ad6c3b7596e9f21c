package member

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrTwin stops a node whose identity another process has used. Nothing is set aside, since this one may be the original.
var ErrTwin = errors.New("another node runs, or has run, on a copy of this disk")

// checkForTwin asks at this node's former address whether it is still running there. A clone may advertise that address too.
func (l *List) checkForTwin(ctx context.Context) error {
	if listed, _ := l.record(l.selfID); l.hasAnotherRun(ctx, listed, l.run, callTimeout) {
		return l.errTwinAnswers("at " + listed.PeerAddr)
	}
	return nil
}

// hasAnotherRun reports whether a node answers at its listed address, from a process other than run.
func (l *List) hasAnotherRun(ctx context.Context, listed record, run uint64, patience time.Duration) bool {
	if listed.PeerAddr == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := l.greet(ctx, listed.PeerAddr)
	return err == nil && reply.ID == listed.ID && reply.Run != run
}

func (l *List) errTwinAnswers(where string) error {
	return fmt.Errorf("%w: it answers %s; to add this one as a new node, move %s away", ErrTwin, where, l.cfg.GuardedDir)
}

// isOvertaken reports whether the table shows a start of this node that came after this one, or beside it.
// It needs announceMu.
func (l *List) isOvertaken(listed record) bool {
	return listed.Started > l.self.Started || listed.Started == l.self.Started && l.raised && listed.PeerAddr != l.self.PeerAddr
}

// compareCounter stops this node if another has seen it further on than it is.
func (l *List) compareCounter(seen uint64) {
	if own := l.identity.get().Counter; seen > own && l.entered.Load() {
		l.cancel(fmt.Errorf("%w: its counter is %d, and a neighbour has seen %d", ErrTwin, own, seen))
	}
}
