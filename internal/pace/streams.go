package pace

import "time"

const (
	// streamsRemembered is the cost that the speed of streams rests on.
	streamsRemembered = 512 << 20
	// streamMemory is how long that speed holds without a read. Wakes avoid slow streams, so little would show a recovery.
	streamMemory = time.Minute
	// A disk counts as capped once cappedBytes of streams have taken cappedMB for each MB.
	cappedBytes, cappedMB = 32 << 20, 2 * time.Millisecond
	// A slow spell is over once recoveryBytes in a row have come recoveryFactor times as fast. A capped disk pauses sooner.
	recoveryBytes, recoveryFactor = 128 << 20, 3
)

// streamSpeed estimates the disk from the reads that come many at once. A fault's lone read says nothing of those:
// on a good disk they are several times cheaper, and on a capped one they are what runs into the cap.
type streamSpeed struct {
	running       int
	usual         work    // it decays
	quick         work    // the latest, as long as it is far quicker than that
	silentSeconds float64 // since the last read ended
	workedAt      time.Time
	excusedAt     time.Time // a stall
}

// work is what a disk has done, and the time that it took.
type work struct{ cost, seconds float64 }

func (w work) plus(more work) work { return work{w.cost + more.cost, w.seconds + more.seconds} }

func (w work) secondsFor(cost float64) float64 { return cost * w.seconds / w.cost }

func (r *request) isOfStream() bool { return r.class == WorkingSet || r.class == Likely }

func (s *streamSpeed) start(now time.Time) {
	s.forget(now)
	s.running++
}

// complete leaves out one stall in each streamMemory, which says nothing of the reads that follow it.
func (s *streamSpeed) complete(now time.Time, cost, pressure float64) {
	if s.silentSeconds >= stallTime.Seconds() && now.Sub(s.excusedAt) > streamMemory {
		s.silentSeconds, s.excusedAt = s.expected().secondsFor(cost), now
	}
	read, keep := work{cost, s.silentSeconds + pressure*cost/loadBytesPerSecond}, max(1-cost/streamsRemembered, 0)
	s.usual, s.quick = work{s.usual.cost * keep, s.usual.seconds * keep}.plus(read), s.quick.plus(read)
	if s.quick.seconds*recoveryFactor > s.usual.secondsFor(s.quick.cost) {
		s.quick = work{}
	} else if s.quick.cost >= recoveryBytes {
		s.usual, s.quick = s.quick, work{}
	}
	s.running, s.silentSeconds, s.workedAt = s.running-1, 0, now
}

func (s *streamSpeed) forget(now time.Time) {
	if s.running == 0 && now.Sub(s.workedAt) > streamMemory {
		*s = streamSpeed{}
	}
}

// expected takes a disk that has shown nothing for a good one.
func (s *streamSpeed) expected() work {
	return s.usual.plus(work{goodBytesPerSecond * guessSeconds, guessSeconds})
}

// timeFor counts a read that hangs already.
func (s *streamSpeed) timeFor(cost float64, now time.Time) time.Duration {
	s.forget(now)
	return seconds(s.expected().plus(work{seconds: s.silentSeconds}).secondsFor(cost))
}

func (s *streamSpeed) isCapped(now time.Time) bool {
	return s.timeFor(1<<20, now) >= cappedMB && s.usual.cost >= cappedBytes
}
