package pace

import "time"

const (
	// streamsRemembered is the cost that the speed of streams rests on.
	streamsRemembered = 512 << 20
	// streamMemory is how long that speed holds without a read. Wakes avoid slow streams, so little would show a recovery.
	streamMemory = time.Minute
	// A disk counts as capped once cappedBytes of streams, which one stall does not spoil, have taken cappedMB for each MB.
	cappedBytes, cappedMB = 32 << 20, 2 * time.Millisecond
)

// streamSpeed estimates the disk from the reads that come many at once. A fault's lone read says nothing of those:
// on a good disk they are several times cheaper, and on a capped one they are what runs into the cap.
type streamSpeed struct {
	running               int
	doneCost, busySeconds float64 // both decay
	workedAt              time.Time
}

func (r *request) isOfStream() bool { return r.class == WorkingSet || r.class == Likely }

func (s *streamSpeed) start(now time.Time) {
	s.forget(now)
	s.running++
}

func (s *streamSpeed) complete(now time.Time, cost, pressure float64) {
	keep := max(1-cost/streamsRemembered, 0)
	s.doneCost, s.busySeconds = s.doneCost*keep+cost, s.busySeconds*keep+pressure*cost/loadBytesPerSecond
	s.running, s.workedAt = s.running-1, now
}

func (s *streamSpeed) forget(now time.Time) {
	if s.running == 0 && now.Sub(s.workedAt) > streamMemory {
		*s = streamSpeed{}
	}
}

// timeFor takes a disk that has shown nothing for a good one.
func (s *streamSpeed) timeFor(cost float64, now time.Time) time.Duration {
	s.forget(now)
	return seconds(cost * (s.busySeconds + guessSeconds) / (s.doneCost + goodBytesPerSecond*guessSeconds))
}

func (s *streamSpeed) isCapped(now time.Time) bool {
	return s.timeFor(1<<20, now) >= cappedMB && s.doneCost >= cappedBytes
}
