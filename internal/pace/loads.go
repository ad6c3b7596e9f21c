package pace

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A load brings in much memory at once, in large reads and on many cores. It takes the longer of its bytes'
// time on the disk and its pages' time on the processors. See journal/design/whole-restores.md.
const (
	// loadCPUPerMB is what unpacking, checking and placing take on a quiet machine.
	loadCPUPerMB = 600 * time.Microsecond
	// Large reads reach loadBytesPerSecond on a good disk.
	loadBytesPerSecond = 2.5e9
	// loadsRemembered is how much work the measured slowness rests on. Half of it is forgotten in each slowMemory
	// without a load, since nothing else would show that the node has recovered.
	loadsRemembered = 100 * time.Millisecond
	// delayOfOthers is the share of a load's time that each other wake loses, since it is half over on average.
	delayOfOthers = 0.5
	// A load that a wake could do without leaves this share of the node's memory free.
	freeAfterLoadShare = 4
)

// LoadSize is how large a load is.
type LoadSize struct{ DiskBytes, MemoryBytes int64 }

// LoadLimits say when a load is worth making.
type LoadLimits struct {
	Within time.Duration // it must end by then, behind the loads under way
	Saves  time.Duration // what the wake would lose without it
}

// loads are those under way, and how the earlier ones have fared.
type loads struct {
	mu      sync.Mutex // guards the fields below
	booked  map[*Booking]bool
	running int
	// lateness is how much longer than expected they have taken, as a share: cold memory and busy cores show here.
	lateness  float64
	changedAt time.Time
}

// Booking is a load's place in the backlog. A nil one does nothing.
type Booking struct {
	loads    *loads
	size     LoadSize
	expected time.Duration // on a quiet node
	taken    atomic.Int64  // of size.MemoryBytes
	start    sync.Once
	used     time.Duration // its share of the time since it started; guarded by loads.mu
	started  bool
}

func (s *Scheduler) quietLoadTime(size LoadSize) time.Duration {
	cores, onDisk := runtime.NumCPU(), seconds(float64(size.DiskBytes)/loadBytesPerSecond)
	if s != nil {
		cores = s.disk.processors.count
		onDisk = max(onDisk, s.Prices().StreamMB*time.Duration(size.DiskBytes>>10)/1024)
	}
	return max(onDisk, loadCPUPerMB*time.Duration(size.MemoryBytes>>10)/1024/time.Duration(cores))
}

// account shares the time since the last change among the running loads. It needs l.mu.
func (l *loads) account(now time.Time) {
	passed := now.Sub(l.changedAt)
	if l.changedAt = now; l.running == 0 {
		l.lateness *= math.Exp2(-passed.Seconds() / slowMemory.Seconds())
	}
	for b := range l.booked {
		if b.started {
			b.used += passed / time.Duration(l.running)
		}
	}
}

// backlog returns how long a further load would take alone, when it would end, and the memory that the others have yet to take. It needs l.mu.
func (l *loads) backlog(further time.Duration) (own, end time.Duration, owedBytes int64) {
	l.account(time.Now())
	end, lateness := further, l.lateness
	for b := range l.booked {
		left := max(b.size.MemoryBytes-b.taken.Load(), 0)
		owedBytes += left
		end += seconds(b.expected.Seconds() * float64(left) / float64(max(b.size.MemoryBytes, 1)))
		lateness = max(lateness, b.lateness(l.lateness)) // one that hangs counts already
	}
	return seconds(further.Seconds() * (1 + lateness)), seconds(end.Seconds() * (1 + lateness)), owedBytes
}

// lateness returns the node's, had the load ended now. It needs loads.mu.
func (b *Booking) lateness(before float64) float64 {
	return max((before*loadsRemembered.Seconds()+(b.used-b.expected).Seconds())/(loadsRemembered+b.expected).Seconds(), 0)
}

// BookLoad enters a load in the backlog. End it.
func (s *Scheduler) BookLoad(size LoadSize) *Booking {
	b, _ := s.book(size, func(_, _ time.Duration, _ int64) bool { return true })
	return b
}

// TryLoad is BookLoad for one that a stack's wake can do without. It must end in time, cost less than it saves,
// and leave ample memory beyond all promises. Its cost includes the time that it takes from other wakes.
func (s *Scheduler) TryLoad(stack string, size LoadSize, limits LoadLimits) (_ *Booking, ok bool) {
	spare, crowd := int64(math.MaxInt64), 1.0
	if s != nil {
		crowd += delayOfOthers * float64(s.disk.wakingBesides(stack))
		free, total := s.freeMemory()
		s.growth.mu.Lock()
		o := s.growth.outlook(time.Now(), total)
		s.growth.mu.Unlock()
		spare = free - total/freeAfterLoadShare - slackBytes - o.owed - o.wanted - o.largestNeeds
	}
	return s.book(size, func(own, end time.Duration, owedBytes int64) bool {
		return end <= limits.Within && own.Seconds()*crowd <= limits.Saves.Seconds() && owedBytes+size.MemoryBytes <= spare
	})
}

func (s *Scheduler) book(size LoadSize, fits func(own, end time.Duration, owedBytes int64) bool) (*Booking, bool) {
	b := &Booking{size: size, expected: s.quietLoadTime(size)}
	if s == nil {
		return nil, fits(b.expected, b.expected, 0)
	}
	l := &s.loads
	l.mu.Lock()
	defer l.mu.Unlock()
	if !fits(l.backlog(b.expected)) {
		return nil, false
	}
	b.loads, l.booked[b] = l, true
	return b, true
}

// owedBytes is the memory that the booked loads have yet to take.
func (l *loads) owedBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _, owed := l.backlog(0)
	return owed
}

// Took notes pages that have come in. The load is timed from its first, since it may have had to wait for its process.
func (b *Booking) Took(bytes int) {
	if b == nil {
		return
	}
	b.taken.Add(int64(bytes))
	b.start.Do(func() {
		b.loads.mu.Lock()
		defer b.loads.mu.Unlock()
		b.loads.account(time.Now())
		b.started = true
		b.loads.running++
	})
}

// End takes the load out of the backlog.
func (b *Booking) End() {
	if b == nil {
		return
	}
	l := b.loads
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account(time.Now())
	if delete(l.booked, b); b.started {
		l.lateness = b.lateness(l.lateness)
		l.running--
	}
}
