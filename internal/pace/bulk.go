package pace

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A disk that gets through busyBytes of chores within busyWindow works, however late its logs' syncs are.
	busyBytes, busyWindow = 16 << 20, 2 * time.Second
	// busyMemory is how long the logs may take to get past what bulk work has left in the disk's queue.
	busyMemory = 3 * time.Second
	// A disk, or its machine's host, may take a burst far faster than it stores it, and then stand still.
	// It is given time to store it at storedPerSecond, up to longestOwed. See journal/bugs/fixed/stall-after-burst-boots.md.
	storedPerSecond, longestOwed = 100 << 20, 10 * time.Second
	// writeBackTime is how long the kernel may leave what unpaced work has written in its cache.
	writeBackTime = 35 * time.Second
)

// bulk knows whether the node's own work keeps its disk busy.
type bulk struct {
	mu        sync.Mutex
	unpaced   int
	bytes     int // of chores, since windowAt
	windowAt  time.Time
	busyUntil time.Time
	storedAt  time.Time // when a slow disk would have stored all chores so far

	unpacedAt   time.Time // when the last such work ended
	deviceBytes func() (int64, bool)
	counted     int64
	countedAt   time.Time

	watched            int64 // the count, for DiskStillFor
	watchedAt, movedAt time.Time
}

// deviceBytesOf returns a count of all that the disk with that folder has read, written and discarded. A file system without one device has none.
func deviceBytesOf(dir string) func() (int64, bool) {
	return func() (int64, bool) {
		const read, written, discarded, sectorBytes = 2, 6, 13, 512
		var st unix.Stat_t
		if unix.Stat(dir, &st) != nil {
			return 0, false
		}
		counts := strings.Fields(readFile("/sys/dev/block", fmt.Sprintf("%d:%d/stat", unix.Major(st.Dev), unix.Minor(st.Dev))))
		if len(counts) <= discarded {
			return 0, false
		}
		return sectorBytes * (number(counts[read]) + number(counts[written]) + number(counts[discarded])), true
	}
}

// unpacedBytes returns what the disk has got through since a recent call, if unpaced work may have asked for that.
func (b *bulk) unpacedBytes(now time.Time) (bytes int64) {
	b.mu.Lock()
	mayHave := b.unpaced > 0 || now.Sub(b.unpacedAt) < writeBackTime
	b.mu.Unlock()
	if !mayHave {
		return 0
	}
	count, known := b.deviceBytes()
	b.mu.Lock()
	defer b.mu.Unlock()
	if !known || count < b.counted {
		return 0
	} else if now.Sub(b.countedAt) < busyWindow {
		bytes = count - b.counted
	}
	b.counted, b.countedAt = count, now
	return bytes
}

func (b *bulk) noteChore(bytes int, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := min(max(b.storedAt.Sub(now), 0)+seconds(float64(bytes)/storedPerSecond), longestOwed)
	b.storedAt = now.Add(owed)
	if now.Sub(b.windowAt) > busyWindow {
		b.bytes, b.windowAt = 0, now
	}
	if b.bytes += bytes; b.bytes >= busyBytes {
		b.bytes, b.windowAt, b.busyUntil = 0, now, now.Add(max(busyMemory, owed))
	}
}

// Unpaced says that work begins which may write much, and asks for no turn, as a build does. The disk's own count then tells whether it is busy.
func (s *Scheduler) Unpaced() (done func()) {
	if s == nil {
		return nothing
	}
	b := &s.disk.ownWork
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unpaced++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unpaced, b.unpacedAt = b.unpaced-1, time.Now()
	}
}

// IsBusyWithBulk reports whether the node's own work may be what makes its disk slow. That ends, and says nothing against the disk.
func (s *Scheduler) IsBusyWithBulk() bool {
	if s == nil {
		return false
	}
	b := &s.disk.ownWork
	b.noteChore(int(b.unpacedBytes(time.Now())), time.Now())
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.busyUntil)
}

// DiskStillFor returns for how long the disk is known to have finished nothing, for anybody. A disk that is only
// swamped goes on counting. It is 0 if the disk has no count, and grows only while this is called every second or so.
func (s *Scheduler) DiskStillFor() time.Duration {
	if s == nil {
		return 0
	}
	b := &s.disk.ownWork
	count, known := b.deviceBytes()
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if !known || count != b.watched || now.Sub(b.watchedAt) > busyWindow {
		b.movedAt = now
	}
	b.watched, b.watchedAt = count, now
	return now.Sub(b.movedAt)
}
