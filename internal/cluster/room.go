package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	diskroom "tidewell/internal/store/room"
	"tidewell/internal/store/statefile"
)

// A new replica leaves what the largest volume needs in order to grow, and a share of the disk on top.
const (
	marginShare     = 10
	mostMarginBytes = 16 << 30
	remeasureAfter  = 30 * time.Second
	// refillPeriod is how long after it has joined a node may stand in for one that is gone.
	refillPeriod = 24 * time.Hour
	// clearBytes is how far a disk must get from being short to be no longer called so.
	clearBytes = 64 << 20
)

// room measures a node's disk.
type room struct {
	dir     string
	groups  atomic.Pointer[group.Host]  // nil while the node joins
	members atomic.Pointer[member.List] // likewise
	scale   *scale

	joinedAt     func() time.Time // call it only once there are groups
	remeasure    rate.Sometimes
	largestBytes atomic.Int64 // of a volume
}

func newRoom(dir string) *room {
	joinedAt := sync.OnceValue(func() time.Time { return birthOf(filepath.Join(dir, groupsFolder)) })
	return &room{dir: dir, joinedAt: joinedAt, scale: newScale(), remeasure: rate.Sometimes{Interval: remeasureAfter}}
}

// spareBytes returns how much more a new replica may take, of which so much has arrived.
func (r *room) spareBytes(arrivedBytes int64) (int64, error) {
	free, total, err := statefile.Space(r.dir)
	spare := free - min(total/marginShare, mostMarginBytes)
	if spare < 2*statefile.VolumeLeavesBytes { // else no volume's size can matter yet
		r.remeasure.Do(func() {
			go func() { r.largestBytes.Store(slices.Max(append(r.volumeSizes(), 0))) }()
		})
	}
	spare -= min(max(r.largestBytes.Load(), arrivedBytes), statefile.VolumeLeavesBytes)
	if usual := r.usualFreeBytes(); usual > 0 {
		spare = max(spare, free-usual*3/4)
	}
	return spare, err
}

// usualFreeBytes returns the median room of the neighbours if this node is new and another is gone, or else zero.
// Such a node fills about as far as they are, as their tenants may have used the margin. If all nodes did so,
// each would lower the bar for the next.
func (r *room) usualFreeBytes() int64 {
	members := r.members.Load()
	if members == nil || r.groups.Load() == nil || time.Since(r.joinedAt()) > refillPeriod || len(members.Retirees()) == 0 {
		return 0
	}
	var free []int64
	for _, id := range members.Near() {
		if bytes := freeIfUp(members, id); bytes > 0 {
			free = append(free, bytes)
		}
	}
	if slices.Sort(free); len(free) == 0 {
		return 0
	}
	return free[len(free)/2]
}

// birthOf returns when a folder was made, or a time long past if its file system does not say.
func birthOf(dir string) time.Time {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat)
	return time.Unix(stat.Btime.Sec, 0)
}

// freeIfUp returns what another node has reported, or zero if it is not up.
func freeIfUp(members *member.List, node peer.ID) int64 {
	if members.Lost(node, 0) {
		return 0
	}
	return members.LoadOf(node).FreeBytes
}

// isOutvoted is group.Options.Outvoted.
func (r *room) isOutvoted(voters []peer.ID, freeBytes int64) bool {
	members := r.members.Load()
	disks := diskroom.Working(voters, func(node peer.ID) int64 { return freeIfUp(members, node) })
	delete(disks, members.Peers.Self())
	return disks.Outvote(freeBytes, len(voters))
}

// isShort is member.Config.IsShort.
func (r *room) isShort(was bool) bool {
	free, err := statefile.FreeBytes(r.dir)
	if was {
		free -= clearBytes
	}
	return err == nil && diskroom.IsShort(r.largestBytes.Load(), free)
}

// freeBytes is zero only if it is not known.
func (r *room) freeBytes() int64 {
	free, err := statefile.FreeBytes(r.dir)
	if err != nil {
		return 0
	}
	return free + 1
}

func (r *room) load() member.Load {
	load, groups := member.Load{FreeBytes: r.freeBytes()}, r.groups.Load()
	if groups == nil {
		return load
	}
	_, load.DiskBytes, _ = statefile.Space(r.dir)
	spare, err := r.spareBytes(0)
	held := groups.Count()
	load.Cramped, load.Drained, load.Replicas = err == nil && spare <= 0, held == 0, held
	for shard := range directory.Shard(directory.Shards) {
		if groups.Holds(shard.Group()) {
			load.Replicas--
		}
	}
	if sum, whole := r.scale.total(); whole {
		load.Bytes, load.Wakes, load.Cores = sum.Bytes, sum.Wakes, runtime.NumCPU()
	}
	return load
}

func (r *room) volumeSizes() (bytes []int64) {
	groups := r.groups.Load()
	for _, id := range groups.List() {
		entries, _ := os.ReadDir(groups.MachineDir(id))
		for _, entry := range entries {
			if entry.IsDir() {
				bytes = append(bytes, DiskBytes(filepath.Join(groups.MachineDir(id), entry.Name())))
			}
		}
	}
	return bytes
}

// DiskBytes adds up a folder's own files. It leaves out holes, and what it cannot read.
func DiskBytes(dir string) (bytes int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		var stat unix.Stat_t
		if unix.Stat(filepath.Join(dir, file.Name()), &stat) == nil {
			bytes += stat.Blocks * 512
		}
	}
	return bytes
}

// VolumeSizes returns the room that each volume takes on this node.
func (c *Cluster) VolumeSizes() []int64 { return c.room.volumeSizes() }

// DiskFree returns the room on this node's disk or on a neighbour's, or zero if that is not known.
func (c *Cluster) DiskFree(node peer.ID) int64 {
	if node == c.Peers.Self() {
		return c.room.freeBytes()
	}
	return c.Members.LoadOf(node).FreeBytes
}

// IsDown reports whether a node is listed as down or retired.
func (c *Cluster) IsDown(node peer.ID) bool { return node != c.Peers.Self() && c.Members.Lost(node, 0) }

// Cramped reports whether a neighbour keeps the rest of its disk for the stacks that it has.
func (c *Cluster) Cramped(node peer.ID) bool { return c.Members.LoadOf(node).Cramped }
