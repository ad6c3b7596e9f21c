package pace

import (
	"time"

	"tidewell/internal/store/statefile"
)

// CrawlingWake is what a wake takes of a disk that does about 700 requests a second.
const CrawlingWake = 250 * time.Millisecond

const (
	// usualWakeCost is what a restore asks of the disk: its working set, and a hundred small reads.
	usualWakeCost = 4<<20 + 100*requestOverheadBytes
	// wakeSyncs are a claim's vote and record, and the first request's commit.
	wakeSyncs = 3
	// backlogWeight is above 1 because a wake's faults come one at a time, and each waits behind the others'
	// reads. It also slows those others, and the standby's disk is probably idle.
	backlogWeight = 3
	// leastFreeDisk is about what one wake and its sleep write.
	leastFreeDisk = 32 << 20
	// never is the delay of a node that would refuse the wake, or fail it.
	never = time.Hour
)

// WakeDelay returns how long a restore that began now would wait for its turn, its claim and the disk.
func (s *Scheduler) WakeDelay() time.Duration {
	if s == nil {
		return 0
	}
	if free, total := s.freeMemory(); free < total/refuseBelowShare {
		return never
	}
	if free, err := statefile.FreeBytes(s.dir); err == nil && free < leastFreeDisk {
		return never
	}
	delay, d := s.jobs[WorkingSet].expectedWait()+s.DiskDelay(), s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	backlog, _ := d.backlog(now)
	return delay + d.timeFor(backlogWeight*backlog, now)
}

// DiskDelay returns how long the disk would take over a wake if it had no other. It compares one node's disk with another's.
func (s *Scheduler) DiskDelay() time.Duration {
	if s == nil {
		return 0
	}
	return s.disk.wakeTime() + wakeSyncs*s.syncs.expected()
}

func (d *disk) wakeTime() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.timeFor(usualWakeCost, time.Now())
}

// Crawls reports whether the disk is too slow for paging to pass, whatever the load.
func (s *Scheduler) Crawls() bool { return s != nil && s.disk.wakeTime() > CrawlingWake }

// WakesQueue reports whether a restore that began now would have to wait for its turn.
func (s *Scheduler) WakesQueue() bool { return s != nil && s.jobs[WorkingSet].expectedWait() > 0 }

func (q *jobQueue) expectedWait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running < q.slots {
		return 0
	}
	return q.typical * time.Duration(len(q.waiting)+1) / time.Duration(q.slots)
}
