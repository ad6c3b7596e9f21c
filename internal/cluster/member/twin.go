package member

import (
	"context"
	"errors"
	"fmt"
)

// ErrTwin stops a node whose identity another process has used. Nothing is set aside, since this one may be the original.
var ErrTwin = errors.New("another node runs, or has run, on a copy of this disk")

// checkForTwin asks at this node's former address whether it is still running there. A clone may advertise that address too.
func (l *List) checkForTwin(ctx context.Context) error {
	listed, ok := l.record(l.selfID)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if reply, err := l.greet(ctx, listed.PeerAddr, false); err == nil && reply.ID == l.selfID && reply.Run != l.run {
		return fmt.Errorf("%w: it answers at %s; to add this one as a new node, move %s away", ErrTwin, listed.PeerAddr, l.cfg.GuardedDir)
	}
	return nil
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
