package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
)

// A new replica leaves what the largest volume needs in order to grow, and a share of the disk on top.
const (
	marginShare     = 10
	mostMarginBytes = 16 << 30
	remeasureAfter  = 30 * time.Second
)

// room measures a node's disk.
type room struct {
	dir    string
	groups atomic.Pointer[group.Host] // nil while the node joins
	scale  *scale

	remeasure    rate.Sometimes
	largestBytes atomic.Int64 // of a volume
}

func newRoom(dir string) *room {
	return &room{dir: dir, scale: newScale(), remeasure: rate.Sometimes{Interval: remeasureAfter}}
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
	return spare - min(max(r.largestBytes.Load(), arrivedBytes), statefile.VolumeLeavesBytes), err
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

// Cramped reports whether a neighbour keeps the rest of its disk for the stacks that it has.
func (c *Cluster) Cramped(node peer.ID) bool { return c.Members.LoadOf(node).Cramped }
