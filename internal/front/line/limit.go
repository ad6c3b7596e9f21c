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
	// vainAnswers that a doubtful limit has not made faster lift it.
	vainAnswers = 4
	// No step of the limit makes answers leapFactor times slower. Times within sameTime of each other count as equal.
	leapFactor, sameTime = 4, 0.02
)

// limit finds how many requests to let in, by trial. If the time of an answer follows the
// limit, they queue in the app, and fewer will do. If it does not, the app can take more.
type limit struct {
	size                     float64
	perSecond                float64 // answers, in the last trial
	bestRate                 float64 // the same, before there was a limit or over some trials since
	meanRate                 float64
	setAt, heardAt, probedAt time.Time

	// unlikely are the times that no request can take which was in the queue that the limit was set for.
	unlikely [2]time.Duration
	queued   int // in that queue
	// mustBeat, if set, is the time of an answer that the limit has not made faster. Those raise inVain, and others lower it.
	mustBeat time.Duration
	inVain   int

	began        time.Time // of this trial; only the requests that went in since are timed
	answers      int
	timed, lost  int
	sum, squares float64 // of seconds

	calm               time.Duration // of an answer that has not queued
	doubts             bool
	wasFull            bool // the app has shown a queue near its best rate
	lastSize, lastRate float64
	lastTook           time.Duration

	lane   lane
	demand demand
}

func newLimit(now time.Time, perSecond float64, calm time.Duration) *limit {
	return &limit{size: max(perSecond*(calm+allowedWait/2).Seconds(), leastLimit), perSecond: perSecond, bestRate: perSecond, calm: calm, setAt: now, heardAt: now, began: now, demand: demand{began: now}}
}

// isRefutedBy reports whether an answer shows that there was no queue.
func (m *limit) isRefutedBy(since time.Time, took time.Duration) bool {
	return since.Before(m.setAt) && took >= m.unlikely[0] && took < m.unlikely[1]
}

// isInVain reports whether the app is as slow with few requests inside as it was with many.
func (m *limit) isInVain(t *Ticket, took time.Duration) bool {
	switch {
	case m.mustBeat == 0 || t.since.Before(m.setAt) || t.overtaken || t.ahead >= m.queued*2/3:
	case took >= m.mustBeat:
		m.inVain++
	case took >= quickAnswers[0]:
		m.inVain = max(m.inVain-vainAnswers, -4*vainAnswers)
	}
	return m.inVain >= vainAnswers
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
	rounds := 2
	if m.size > max(m.lastSize, 4*trialAnswers) && m.meanRate > 0.8*m.bestRate {
		rounds = 6 // near the app's capacity, a queue takes that long to fill the new places
	}
	if m.timed < max(trialAnswers, rounds*m.requests()) || lasted < 2*m.lastTook || lasted < allowedWait {
		return
	}
	if heldAt.After(m.began) && m.sum > 0 {
		mean := time.Duration(m.squares / m.sum * float64(time.Second)) // by time, so that quick routes hardly count
		m.lastRate, m.perSecond = m.perSecond, float64(m.answers)/lasted.Seconds()
		m.meanRate += (m.perSecond - m.meanRate) / 4
		m.bestRate = max(m.bestRate, m.meanRate)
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

// noise returns the share by which uneven work may have put a trial's mean off. It counts only
// while the app answers fewer than it did, when a step down by chance would starve it further.
func (m *limit) noise() float64 {
	const negligible = 0.1
	share := math.Sqrt(max(m.squares/(m.sum*m.sum)-1/float64(m.timed), 0))
	if share < negligible || m.perSecond > (1-negligible)*m.bestRate {
		return 0
	}
	return share
}

func (m *limit) next(took time.Duration) float64 {
	noise := m.noise()
	follows, isSlow := noise == 0, false
	if m.lastSize > 0 {
		moved := math.Log(m.size / m.lastSize)
		follows = moved != 0 && math.Log(float64(took)/float64(m.lastTook))/moved > 0.5+noise/math.Abs(moved)
		isSlow = took.Seconds()*(1-2*noise) > (m.calm + allowedWait).Seconds()
	}
	if follows && m.size < m.lastSize && math.Abs(took.Seconds()/m.calm.Seconds()-1) < sameTime {
		follows = false // that step has emptied the queue
	}
	m.wasFull = m.wasFull || follows && m.lastSize > 0 && m.size > m.lastSize && m.perSecond > 0.8*m.bestRate
	if m.isTakenBySlowRoute(took) {
		m.calm, m.doubts = took, false
		return m.size * limitStep * limitStep
	}
	if m.wasFull && took > m.calm*5/4 && math.Abs(m.perSecond/m.bestRate-1) < 0.2 {
		follows = true // slower answers at the same rate are a queue, whatever one trial says
	}
	// One trial may err, so it takes two to show that the app has turned slow.
	if m.doubts = !follows && !m.doubts && isSlow; !follows && !m.doubts || took < m.calm {
		m.calm = took
	}
	if took > allowedWait && follows || m.doubts {
		return max(m.size/limitStep, leastLimit)
	}
	if noise > 0 && m.perSecond*limitStep*limitStep < m.bestRate || !follows && m.climbsSlowly(took) { // far too few are let in
		return m.size * limitStep * limitStep
	}
	return m.size * limitStep
}

// isTakenBySlowRoute reports whether some answers have leapt while others stay quick, and the app has time to spare.
func (m *limit) isTakenBySlowRoute(took time.Duration) bool {
	isUneven := m.squares*float64(m.timed) > 1.5*m.sum*m.sum
	return !m.wasFull && m.lastSize > 0 && took > leapFactor*m.lastTook && isUneven && m.perSecond*limitStep < m.bestRate
}

// climbsSlowly reports whether each trial takes seconds, and the rate still grows with the limit.
func (m *limit) climbsSlowly(took time.Duration) bool {
	return !m.wasFull && m.lastSize > 0 && took > tolerableWait && m.perSecond/m.size > 0.8*m.lastRate/m.lastSize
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
	if gap := m.probeGap(); now.Sub(m.heardAt) < gap || now.Sub(m.probedAt) < gap {
		return false
	}
	m.probedAt = now
	return true
}

// probeGap keeps requests that go past the limit to a small part of the app's work.
func (m *limit) probeGap() time.Duration {
	return max(overtakeTime, time.Duration(trialAnswers/m.perSecond*float64(time.Second)))
}
