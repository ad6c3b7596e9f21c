package line

import "time"

// A wave brings waveWork more than the app can answer meanwhile, and waveRequests at least.
const waveWork, waveRequests = time.Second, 16

// backlog is the work that an app was sent beyond its limit: before there was one, or as a burst.
// It outlasts the limit, since a queue that is too long for its clients gives no answers by which to find it again.
type backlog struct {
	perSecond float64   // of answers
	until     time.Time // it should be done by then

	excess    float64 // of requests over that rate, as of arrivedAt
	arrivedAt time.Time
	waveAt    time.Time

	// Both are reset by an answer that is not quick.
	lost   int // clients who have left
	swamps bool
}

// note does not prolong a backlog that swamps, or long polls whose clients leave could keep a limit for ever.
func (b *backlog) note(now time.Time, inside int, perSecond float64) {
	if until := now.Add(time.Duration(float64(inside) / perSecond * float64(time.Second))); until.After(b.until) && !b.swamps {
		b.perSecond, b.until = perSecond, until
	}
}

func (b *backlog) arrived(now time.Time) {
	if !now.Before(b.until) {
		return
	}
	b.excess, b.arrivedAt = max(b.excess-b.perSecond*now.Sub(b.arrivedAt).Seconds(), 0)+1, now
	if b.excess > max(b.perSecond*waveWork.Seconds(), waveRequests) {
		b.excess, b.waveAt = 0, now
	}
}

// abandoned counts only clients after whom a wave has come. Those of long polls leave too.
func (b *backlog) abandoned(t *Ticket, now time.Time, inside int) {
	if t.overtaken || now.Sub(t.since) < tolerableWait/2 || !now.Before(b.until) || b.waveAt.Before(t.since) {
		return
	}
	if b.lost++; b.lost >= gentleLost {
		b.note(now, inside, b.perSecond)
		b.swamps = true
	}
}

func (b *backlog) answered() { b.lost, b.swamps = 0, false }

// isTooLong reports whether the app works only for clients who have left.
func (b *backlog) isTooLong(now time.Time) bool { return b.swamps && now.Before(b.until) }
