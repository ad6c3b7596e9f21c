package pace

import (
	"time"

	"tidewell/internal/store/statefile"
)

// SlowDisk is the DiskDelay of a disk that does about 700 requests a second, which is too few to page from.
const SlowDisk = 250 * time.Millisecond

const (
	// wakeSyncs are a claim's vote and record, and the first request's commit.
	wakeSyncs = 3
	// usualWakeCost is what a restore asks of the disk: its working set, and a hundred small reads.
	usualWakeCost = 4<<20 + 100*requestOverheadBytes
	// usualWakeCPU is what it asks of the processors, and usualBootCPU what a boot asks besides.
	usualWakeCPU, usualBootCPU = 100 * time.Millisecond, 400 * time.Millisecond
	// backlogWeight is above 1 because a wake's faults come one at a time, and each waits behind the others'
	// reads. It also slows those others, and the standby's disk is probably idle.
	backlogWeight = 3
	// leastFreeDisk is about what one wake and its sleep write.
	leastFreeDisk = 32 << 20
	// never is the delay of a node that would refuse the wake, or fail it.
	never = time.Hour
)

func (s *Scheduler) isShortOf(room func(dir string) (int64, error)) bool {
	free, err := room(s.dir)
	return err == nil && free < leastFreeDisk
}

// DiskIsFull reports whether a wake would fail for lack of room.
func (s *Scheduler) DiskIsFull() bool {
	return s != nil && (s.isShortOf(statefile.FreeBytes) || s.isShortOf(statefile.InodeRoom))
}

// WakeQueue returns how long a restore that began now would wait for its turn alone.
func (s *Scheduler) WakeQueue() time.Duration {
	if s == nil {
		return 0
	}
	return s.jobs[WorkingSet].expectedWait()
}

// BootWait returns how much longer than a wake a boot would wait for the processors. It is one thread's work, so their number does not help.
func (s *Scheduler) BootWait() time.Duration {
	return seconds(s.Shortage() * usualBootCPU.Seconds())
}

// WakeDelay returns how long a restore that began now would wait for its turn, the processors and the disk.
func (s *Scheduler) WakeDelay() time.Duration {
	delay, _ := s.WakeDelays()
	return delay
}

// WakeDelays returns WakeDelay, and the part of it that is the machine's host's.
func (s *Scheduler) WakeDelays() (delay, stolen time.Duration) {
	if s == nil {
		return 0, 0
	}
	if s.DiskIsFull() || s.outOfMemory() != nil {
		return never, 0
	}
	stolen = seconds(s.stealNow() * stolenWakeDelay.Seconds())
	delay, d := s.WakeQueue()+s.DiskDelay(), s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	backlog, _ := d.backlog(now)
	work := usualWakeCPU
	for _, m := range d.demands {
		if m.isWaking(now) && !m.settle(now) {
			work += usualWakeCPU
		}
	}
	return delay + d.timeFor(backlogWeight*backlog, now) + d.processors.delay(work) + stolen, stolen
}

// DiskDelay returns how long the disk would take over a wake if it had no other. It compares one node's disk with another's.
func (s *Scheduler) DiskDelay() time.Duration {
	if s == nil {
		return 0
	}
	d := s.disk
	syncs := wakeSyncs * s.syncs.expected()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.timeFor(usualWakeCost, time.Now()) + syncs
}

// Demand is what one stack wants of the disk just now.
type Demand struct {
	// Waiting counts its requests that are inside or at the door, streams aside.
	Waiting int
	// Refused says that the door has just turned some away, so that fewer wait than want to.
	Refused bool
	// Stalled is, if it waits for a read, the age of the oldest that is at the disk, whoever's that is.
	Stalled time.Duration
}

// Demand describes a stack.
func (s *Scheduler) Demand(stack string) Demand {
	if s == nil {
		return Demand{}
	}
	d, now := s.disk, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	m := d.demands[stack]
	if m == nil {
		return Demand{}
	}
	wants := Demand{Waiting: m.held + len(m.timed(now)), Refused: now.Sub(m.refusedAt) < overloadedFor+leastHold}
	for _, l := range []*lane{&d.faults, &d.bulk} {
		if m.reads > 0 && len(l.running) > 0 {
			wants.Stalled = max(wants.Stalled, now.Sub(l.running[0].began))
		}
	}
	return wants
}
