package pace

import "time"

const (
	// requestOverheadBytes makes small requests count for the seek or the IOPS that they cost.
	requestOverheadBytes = 64 << 10
	// A disk that has done nothing yet is taken for a modest SSD. The guess weighs as much as guessSeconds of work.
	guessedBytesPerSecond, guessSeconds = 500e6, 0.005
	goodBytesPerSecond                  = 2e9
	// requestsRemembered is large because a capped disk serves hundreds at full speed, and then pauses.
	requestsRemembered = 1024
	// slowMemory is how long a disk that has had no work still counts as slower than the guess. Wakes may avoid
	// it, so nothing would show that it has recovered.
	slowMemory = 10 * time.Second
	// stallTime without a completion is longer than the pauses of a capped disk.
	stallTime = 500 * time.Millisecond
	// processorWait is how long a thread whose I/O has ended may wait to run, when the processors are never free.
	processorWait = 10 * time.Millisecond
	// faultsAveraged keeps one stall of a fast disk from passing for its usual latency.
	faultsAveraged = 64
	// What the processors spend on a fault's read, and on reading an MB into memory that was not in use.
	faultCPU, readCPUPerMB = 100 * time.Microsecond, 500 * time.Microsecond
)

// speed estimates the disk from the requests that it completes. A cost is bytes, plus the overhead of each request.
type speed struct {
	doneCost, busySeconds float64 // both decay, so that their ratio follows the disk
	pressure              float64 // usual, as requests complete
	faultSeconds          float64 // usual, from a fault's asking to its end
	accountedAt, workedAt time.Time
	silentSince           time.Time // the latest completion, or the end of a rest
	stalledAt             time.Time // when that was last found to be stallTime ago
}

func guessedSpeed() speed {
	return speed{doneCost: guessedBytesPerSecond * guessSeconds, busySeconds: guessSeconds, faultSeconds: requestOverheadBytes / guessedBytesPerSecond}
}

func (s *speed) timeFor(cost float64) time.Duration {
	return seconds(cost / s.doneCost * s.busySeconds)
}

// account adds the time since the last change, if the disk had work. While the processors are short,
// a brief silence is theirs rather than the disk's; complete then counts a good disk's time in its place.
func (s *speed) account(now time.Time, busy bool, pressure float64) (added time.Duration) {
	if busy {
		added = ownTime(now.Sub(s.silentSince), pressure) - ownTime(s.accountedAt.Sub(s.silentSince), pressure)
		s.busySeconds, s.workedAt = s.busySeconds+added.Seconds(), now
		if now.Sub(s.silentSince) >= stallTime {
			s.stalledAt = now
		}
	} else {
		if guess := guessedSpeed(); now.Sub(s.workedAt) > slowMemory && s.timeFor(usualWakeCost) > guess.timeFor(usualWakeCost) {
			*s = guess
		}
		s.silentSince = now
	}
	s.accountedAt = now
	return added
}

func (s *speed) complete(cost, pressure float64) {
	const keep = 1 - 1.0/requestsRemembered
	s.silentSince, s.pressure = s.accountedAt, s.pressure+(pressure-s.pressure)/faultsAveraged
	s.doneCost, s.busySeconds = s.doneCost*keep+cost, max(s.busySeconds*keep+pressure*cost/goodBytesPerSecond, 1e-6)
}

// noteFault leaves out the wait for a processor, which reading ahead would only pass on to other stacks.
func (s *speed) noteFault(took time.Duration, pressure float64) {
	took = max(ownTime(took, pressure), min(took, faultCPU))
	s.faultSeconds += (min(took.Seconds(), 4*s.faultSeconds) - s.faultSeconds) / faultsAveraged
}

// ownTime returns the part of a wait for the disk that short processors cannot explain.
func ownTime(took time.Duration, pressure float64) time.Duration {
	return took - seconds(pressure*min(took, processorWait).Seconds())
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Prices are what paging costs on this node at present.
type Prices struct {
	// Fault is how long a small read lasts for the one who waits, with its queue for the disk.
	Fault time.Duration
	// Request is the disk's own time for one more read.
	Request time.Duration
	// MB is the time for one more MB in a read: the disk's, and the processors' as far as they are short.
	MB time.Duration
	// StreamMB is the disk's time for an MB of a load, whose reads come many at once.
	StreamMB time.Duration
	// Capped says that the disk has an allowance that a few wakes use up. A read is quick until then, so
	// its own time hides what it costs the next wake. See journal/design/capped-disks.md.
	Capped bool
	// Pressure is the share of the time, from 0 to 1, in which threads wait for a processor.
	Pressure float64
}

// Prices returns the present prices. It is cheap enough to ask at every fault.
func (s *Scheduler) Prices() Prices {
	known, streams, pressure := guessedSpeed(), streamSpeed{}, 0.0
	if s != nil {
		s.disk.mu.Lock()
		known, streams = s.disk.speed, s.disk.streams
		s.disk.mu.Unlock()
		pressure = s.disk.processors.pressure()
	}
	return Prices{
		Fault: seconds(known.faultSeconds), Request: known.timeFor(requestOverheadBytes), Pressure: pressure,
		MB: known.timeFor(1<<20) + seconds(pressure*readCPUPerMB.Seconds()), StreamMB: streams.timeFor(1<<20, time.Now()),
		Capped: streams.isCapped(time.Now()),
	}
}
