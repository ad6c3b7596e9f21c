package line

import (
	"math"
	"time"
)

const (
	// allowedWait is the time of an answer below which the limit is never lowered. It keeps a quick app busy.
	allowedWait = 200 * time.Millisecond
	// longestCalm bounds the first limit, since the answers that it goes by may all have queued.
	longestCalm = 2 * time.Second
	// The limit moves by limitStep after each trial, of trialAnswers at least.
	limitStep, trialAnswers = 1.4, 8
	leastLimit              = 4
)

// limit finds how many requests to let in, by trial. If the time of an answer follows the
// limit, they queue in the app, and fewer will do. If it does not, the app can take more.
type limit struct {
	size                     float64
	perSecond                float64 // answers, in the last trial
	setAt, heardAt, probedAt time.Time

	// unlikely are the times that no request can take which was in the queue that the limit was set for.
	unlikely [2]time.Duration

	began        time.Time // of this trial; only the requests that went in since are timed
	answers      int
	timed, lost  int
	sum, squares float64 // of seconds

	calm     time.Duration // of an answer that has not queued
	doubts   bool
	lastSize float64
	lastTook time.Duration
}

func newLimit(now time.Time, perSecond float64, calm time.Duration) *limit {
	return &limit{size: max(perSecond*(calm+allowedWait/2).Seconds(), leastLimit), perSecond: perSecond, calm: calm, setAt: now, heardAt: now, began: now}
}

// isRefutedBy reports whether an answer shows that there was no queue.
func (m *limit) isRefutedBy(since time.Time, took time.Duration) bool {
	return since.Before(m.setAt) && took >= m.unlikely[0] && took < m.unlikely[1]
}

func (m *limit) requests() int { return int(math.Ceil(m.size)) }

// mayWait returns how many are held in an overload, so that one is ready whenever there is room.
func (m *limit) mayWait() int { return m.requests()/4 + 1 }

// answered is told when a request was last held, since a limit that holds none has not been tried.
func (m *limit) answered(now time.Time, took time.Duration, heldAt time.Time) {
	lasted := now.Sub(m.began)
	if m.heardAt, m.answers = now, m.answers+1; took > lasted {
		return
	}
	m.timed, m.sum, m.squares = m.timed+1, m.sum+took.Seconds(), m.squares+took.Seconds()*took.Seconds()
	if m.timed < max(trialAnswers, 2*m.requests()) || lasted < 2*m.lastTook || lasted < allowedWait {
		return
	}
	if heldAt.After(m.began) && m.sum > 0 {
		mean := time.Duration(m.squares / m.sum * float64(time.Second)) // by time, so that quick routes hardly count
		m.perSecond = float64(m.answers) / lasted.Seconds()
		m.size, m.lastSize, m.lastTook = m.next(mean), m.size, mean
	}
	m.beginTrial(now)
}

// abandoned lowers a limit at which most clients leave before their answer.
func (m *limit) abandoned(now time.Time, after time.Duration) {
	if after > now.Sub(m.began) {
		return
	}
	if m.lost++; m.lost >= max(trialAnswers, m.requests()/2, m.timed) {
		m.size, m.lastSize = max(m.size/2, leastLimit), 0
		m.beginTrial(now)
	}
}

func (m *limit) beginTrial(now time.Time) {
	m.began, m.answers, m.timed, m.lost, m.sum, m.squares = now, 0, 0, 0, 0, 0
}

func (m *limit) next(took time.Duration) float64 {
	follows := m.lastSize == 0 || m.size != m.lastSize && math.Log(float64(took)/float64(m.lastTook))/math.Log(m.size/m.lastSize) > 0.5
	// One trial may err, so it takes two to show that the app has turned slow.
	if m.doubts = !follows && !m.doubts && took > m.calm+allowedWait; !follows && !m.doubts || took < m.calm {
		m.calm = took
	}
	if took > allowedWait && follows || m.doubts {
		return max(m.size/limitStep, leastLimit)
	}
	return m.size * limitStep
}

// isSilent reports whether those inside should long have been answered, had they been in a queue.
// They count no longer. Unless their clients have left, the app has turned slow, and gets more.
func (m *limit) isSilent(now time.Time, inside int, abandoned bool) bool {
	if now.Sub(m.heardAt).Seconds() < overtakeTime.Seconds()+float64(inside)/m.perSecond {
		return false
	}
	if m.heardAt = now; !abandoned {
		m.size *= limitStep
	}
	return true
}

// wantsProbe lets a request through now and then while none is answered: the app may have dropped the abandoned ones.
func (m *limit) wantsProbe(now time.Time) bool {
	gap := max(overtakeTime.Seconds(), trialAnswers/m.perSecond)
	if now.Sub(m.heardAt).Seconds() < gap || now.Sub(m.probedAt).Seconds() < gap {
		return false
	}
	m.probedAt = now
	return true
}
