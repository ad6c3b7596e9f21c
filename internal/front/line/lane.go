package line

import (
	"hash/crc32"
	"time"
)

const (
	// laneWidth bounds the harm of a quick route that turns slow.
	laneWidth = 8
	// quickerBy is more than the answers of one queue differ by.
	quickerBy = 4
)

// Route tells requests apart that may need different things of an app.
type Route struct{ Method, Path string }

// lane takes routes past a limit for as long as they are answered at once, or far sooner than the app's queue is, which shows that they are not in it.
type lane struct {
	// Routes may share a standing, so an overload of very many closes the lane.
	standings [256]standing
	inside    int
	nextTry   time.Time // of a route that is not known
}

type standing struct {
	isQuick   bool
	slowUntil time.Time
}

func (n *lane) standingOf(r Route) *standing {
	return &n.standings[crc32.ChecksumIEEE([]byte(r.Method+r.Path))%uint32(len(n.standings))]
}

// admits tries one unknown route in each gap, unless that proves quick.
func (n *lane) admits(t *Ticket, now time.Time, gap time.Duration) bool {
	s := n.standingOf(t.route)
	if n.inside >= laneWidth || now.Before(s.slowUntil) || !s.isQuick && now.Before(n.nextTry) {
		return false
	}
	if t.lane, t.since, t.isTry = n, now, !s.isQuick; t.isTry {
		n.nextTry = now.Add(gap)
	}
	n.inside++
	return true
}

// left ends a ticket that the lane has admitted.
func (n *lane) left(t *Ticket, now time.Time) {
	if n.inside--; n.notesSlow(t, now) {
		for i := 0; i < len(n.standings) && !t.isTry; i++ { // the others may have turned slow too
			n.standings[i].isQuick = false
		}
	} else if t.isAnswered {
		if n.standingOf(t.route).isQuick = true; t.isTry {
			n.nextTry = now
		}
	}
}

// notesSlow reports whether a request has been inside for too long, and then bars its route for a while.
func (n *lane) notesSlow(t *Ticket, now time.Time) bool {
	took := now.Sub(t.since)
	if took < max(quickAnswers[0], t.line.record.slowest()/quickerBy) {
		return false
	}
	*n.standingOf(t.route) = standing{slowUntil: now.Add(overtakeTime + min(2*took, forgetTime))}
	return true
}
