package pace

import (
	"maps"
	"slices"
	"time"
)

const (
	// streamAfter is how long a request stays open before it is taken for a stream, which nobody times.
	streamAfter = 8 * time.Second
	// restingAfter is how long a stack goes without a read before its requests are taken to wait for something else.
	restingAfter = 50 * time.Millisecond
	// firstRequestCost is expected of a request until the stack has shown its own.
	firstRequestCost = 128 * requestOverheadBytes
	requestsAveraged = 8
	forgetAfter      = 10 * time.Minute
)

// demand is what one stack's requests ask of the disk. It is guarded by disk.mu.
type demand struct {
	open   []time.Time // since when each request inside has been waited for, oldest first
	wokeAt time.Time   // zero after the first answer

	// pending counts the requests that came in since the stack last rested. Streams and long polls drop out so.
	pending     int
	requestCost float64 // usual, for one request
	unanswered  float64 // cost of the faults since the last answer

	reads     int // that someone waits for, queued or at the disk
	activeAt  time.Time
	feeds     int // reads ahead of its requests' faults, queued or at the disk
	fedAt     time.Time
	held      int
	refusedAt time.Time
}

// demandOf needs d.mu.
func (d *disk) demandOf(stack string, now time.Time) *demand {
	m := d.demands[stack]
	if m == nil {
		maps.DeleteFunc(d.demands, func(_ string, m *demand) bool {
			return len(m.open)+m.reads+m.feeds+m.held == 0 && now.Sub(m.activeAt) > forgetAfter
		})
		m = &demand{activeAt: now}
		d.demands[stack] = m
	}
	return m
}

func (m *demand) isWaking(now time.Time) bool { return now.Sub(m.wokeAt) < streamAfter }

// wakingBesides counts the other stacks whose wakes have yet to answer.
func (d *disk) wakingBesides(stack string) (count int) {
	const longestWake = time.Second // after which it waits for something else
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for other, m := range d.demands {
		if other != stack && now.Sub(m.wokeAt) < longestWake {
			count++
		}
	}
	return count
}

// timed returns the open requests that are no streams.
func (m *demand) timed(now time.Time) []time.Time {
	streams, _ := slices.BinarySearchFunc(m.open, now.Add(-streamAfter), time.Time.Compare)
	return m.open[streams:]
}

// Waiting returns how many of the stack's requests are inside or at the door, streams aside.
func (s *Scheduler) Waiting(stack string) int { return s.Demand(stack).Waiting }

// awaitedSince returns when the stack's longest wait began. If it has none, that is later than any other's.
func (m *demand) awaitedSince(now time.Time) time.Time {
	if m.isWaking(now) {
		return m.wokeAt
	}
	if timed := m.timed(now); len(timed) > 0 {
		return timed[0]
	}
	return now.Add(streamAfter)
}

// backlog returns the cost that the stack's requests are expected to have left.
// One that has faulted for long is expected to go on for twice as long.
func (m *demand) backlog(now time.Time) float64 {
	if m.settle(now) || m.pending == 0 && !m.isWaking(now) {
		return 0
	}
	return float64(max(m.pending, 1))*m.requestCost + 2*m.unanswered
}

// settle counts the pending requests as answered if the stack is resting, and reports whether it is.
func (m *demand) settle(now time.Time) (resting bool) {
	if m.reads > 0 || now.Sub(m.activeAt) <= restingAfter {
		return false
	}
	for m.pending > 0 {
		m.answer()
	}
	m.unanswered = 0
	return true
}

func (m *demand) answer() {
	if m.pending > 0 {
		m.requestCost += (m.unanswered - m.requestCost) / requestsAveraged
		m.pending, m.unanswered = m.pending-1, 0
	}
}

func (m *demand) enter(since, now time.Time) {
	m.settle(now)
	i, _ := slices.BinarySearchFunc(m.open, since, time.Time.Compare)
	m.open, m.pending, m.activeAt = slices.Insert(m.open, i, since), m.pending+1, now
}

func (m *demand) leave(since time.Time) {
	i, _ := slices.BinarySearchFunc(m.open, since, time.Time.Compare)
	m.open, m.wokeAt = slices.Delete(m.open, i, i+1), time.Time{}
	m.answer()
}
