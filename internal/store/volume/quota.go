package volume

import (
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/room"
)

// Unlimited is more room than any volume takes, and can still be added to.
const Unlimited = math.MaxInt64 / 4

const (
	// mappedOverdraftBytes is how far stores into a mapped hole, which nothing can refuse, may pass the limits.
	mappedOverdraftBytes = 64 << 20
	// fullBytes is the room below which a volume is called full.
	fullBytes = 1 << 20

	// forgetPatience bounds the wait for the kernel to say that nobody has a deleted file open.
	forgetPatience = 2 * time.Second

	diskReadingGap  = 20 * time.Millisecond
	diskReadingLife = 10 * time.Second // longer than other nodes take to report
)

// limits is what a mount knows of its room.
type limits struct {
	quotaBytes   int64
	writeThrough bool // see cache.go
	takingDirty  bool
	spared       spared

	disks, ownDisk reading
	readAt         time.Time
}

// reading is a disk's room. Other replicas report theirs only now and then, so what was taken since the last change counts too.
type reading struct {
	reported, takenSince int64
	changedAt            time.Time
}

func (r *reading) update(read func() int64, now time.Time) {
	free := int64(Unlimited)
	if read != nil {
		free = read()
	}
	if free != r.reported || now.Sub(r.changedAt) >= diskReadingLife {
		*r = reading{reported: free, changedAt: now}
	}
}

func (r *reading) free() int64 { return r.reported - r.takenSince }

// byDisks applies a rule of package room to the last readings.
func (f *fileSystem) byDisks(rule func(usedBytes, freeBytes int64) int64) int64 {
	return min(rule(f.usedBytes, f.disks.free()), rule(min(f.usedBytes, room.LastBytes), f.ownDisk.free()))
}

// Full reports whether a volume has all but reached its quota, or its share of a replica's disk.
func Full(usedBytes, quotaBytes, diskFreeBytes int64) (quota, disk bool) {
	return quotaBytes-usedBytes < fullBytes, room.ToGrow(usedBytes, diskFreeBytes) < fullBytes
}

// room returns what is left of the quota and of the disks.
func (f *fileSystem) room() (quota, disk int64) {
	if f.quotaBytes == 0 {
		return Unlimited, Unlimited
	}
	quota = f.quotaLeft() + f.spared.bytes
	if f.opts.DiskFree == nil {
		return quota, Unlimited
	}
	if now := time.Now(); now.Sub(f.readAt) >= diskReadingGap {
		f.readAt = now
		f.disks.update(f.opts.DiskFree, now)
		f.ownDisk.update(f.opts.OwnDiskFree, now)
	}
	return quota, f.byDisks(room.ToGrow)
}

// roomToUnshare goes by the last reading of the disks.
func (f *fileSystem) roomToUnshare() int64 {
	if f.quotaBytes == 0 || f.opts.DiskFree == nil {
		return Unlimited
	}
	return f.byDisks(room.ToUnshare)
}

func (f *fileSystem) leastRoom() int64 {
	quota, disk := f.room()
	return min(quota, disk)
}

// roomIsComing reports whether a deleted file, other than the one in use, still counts and may be closed. The kernel
// forgets it in the background, but the program expects the room as soon as unlink or close returns.
// Each file is waited for once, from when its room is first needed.
func (f *fileSystem) roomIsComing(inUse uint64) (coming bool) {
	now := time.Now()
	for _, number := range f.cachedFiles() {
		if n := f.nodes[number]; n.links == 0 && number != inUse {
			if n.awaitedUntil.IsZero() {
				n.awaitedUntil = now.Add(forgetPatience)
			}
			coming = coming || now.Before(n.awaitedUntil)
		}
	}
	return coming
}

// noteRefusal follows a change that was refused for lack of room.
func (f *fileSystem) noteRefusal() {
	if quota, disk := f.room(); f.opts.OnDiskFull != nil && min(disk, f.roomToUnshare()) < quota {
		f.opts.OnDiskFull()
	}
}

// checkRoom refuses growth beyond the limits.
func (f *fileSystem) checkRoom(g growth, growthBytes int64) error {
	quota, disk := f.roomFor(g)
	if room := min(quota, disk); growthBytes > max(0, room) && growthBytes > room+f.overdraft(g, room) {
		return refusal(unix.ENOSPC)
	}
	return nil
}

// affordable returns how many of the blocks from first on may be written.
func (f *fileSystem) affordable(n *node, first uint64, states []blockState, dirty bool) int {
	g := n.growthTo((first + uint64(len(states))) * blockBytes)
	quota, disk := f.roomFor(g)
	var overdraft int64
	var promised uint64 // the blocks before this one are not refused as growth
	switch {
	case f.cachesWrites() && dirty:
		return len(states) // steerWrites bounds them
	case f.cachesWrites():
		promised = blocksFor(n.size) // a checkpoint must be able to write any page that a table has
		overdraft = f.overdraft(g, min(quota, disk))
	case dirty:
		overdraft = mappedOverdraftBytes
	}
	unshare := f.roomToUnshare()
	if dirty {
		unshare += mappedOverdraftBytes
	} else if f.cachesWrites() && unshare < int64(len(states))*blockBytes {
		unshare += f.allowance(n.growthTo(n.size))
	}
	granted := f.opts.Grant.left()
	for i, state := range states {
		if state == inPoint {
			granted -= blockBytes
		}
		if state == shared || state == inPoint {
			if unshare -= blockBytes; unshare < 0 && (state == shared || granted < 0) {
				return i
			}
		}
		if state >= stored {
			continue
		}
		if disk -= blockBytes; state == hole {
			quota -= blockBytes
		}
		if first+uint64(i) >= promised && (disk < -overdraft || state == hole && quota < -overdraft) {
			return i
		}
	}
	return len(states)
}

// charge counts blocks that were in these states and have been written.
func (f *fileSystem) charge(n *node, states []blockState) {
	held := n.held.blocks
	for _, state := range states {
		if state != stored {
			f.disks.takenSince += blockBytes
			f.ownDisk.takenSince += blockBytes
		}
		if state == hole {
			held++
		}
		if state == inPoint {
			f.opts.Grant.take(blockBytes)
		}
	}
	f.setHeld(n, held)
}

func (f *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	quota, disk := f.room()
	quota = min(quota, maxFileBytes-f.usedBytes)
	blocks, free := uint64(f.usedBytes+quota)/blockBytes, uint64(max(quota, 0))/blockBytes
	*out = fuse.StatfsOut{
		Blocks: blocks, Bfree: free, Bavail: min(free, uint64(max(disk, 0))/blockBytes), Files: blocks, Ffree: free,
		Bsize: blockBytes, Frsize: blockBytes, NameLen: maxNameBytes,
	}
	return fuse.OK
}
