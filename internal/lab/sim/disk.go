package sim

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/store/group"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
)

// diskFault makes some operations slow or fail.
type diskFault struct {
	ops     []string
	latency time.Duration
	err     error
	chance  float64
}

// SlowSyncs makes each sync of a file take longer, until the disks heal.
func (n *Node) SlowSyncs(by time.Duration) {
	n.diskFault.Store(&diskFault{ops: []string{"sync"}, latency: by, chance: 1})
}

var fullDisk = diskFault{ops: []string{"write", "create", "mkdir"}, err: syscall.ENOSPC, chance: 1}

// FillDisk makes each write fail, until the disks heal.
func (n *Node) FillDisk() {
	n.cluster.Notef("disk of node %d is full", n.ID)
	n.diskFault.Store(&fullDisk)
}

// IsFull reports whether FillDisk is in force.
func (n *Node) IsFull() bool { return n.diskFault.Load() == &fullDisk }

// mount gives a process its view of the node's disk, on which every call takes time.
func (n *Node) mount(p *Process) disk.FS {
	fsys := n.disk.Mount(func(op, path string) (err error) {
		// Two goroutines may get here in one instant, so each call has dice of its own.
		dice := n.cluster.Dice(op, strings.TrimPrefix(path, n.cluster.RealDir), time.Now().UnixNano())
		latency := dice.Between(0, 200*time.Microsecond)
		if op == "sync" || op == "syncdir" {
			latency = dice.Between(100*time.Microsecond, 5*time.Millisecond)
		}
		if fault := n.diskFault.Load(); fault != nil && slices.Contains(fault.ops, op) && dice.Chance(fault.chance) {
			latency, err = latency+fault.latency, fault.err
		}
		if p.Ctx.Err() == nil {
			n.Sleep(latency)
		}
		if p.Ctx.Err() != nil {
			return disk.ErrOffline
		}
		return err
	})
	if n.cluster.RealDir == "" {
		return fsys
	}
	return mirror{FS: fsys, direct: n.disk.Mount(nil)}
}

// mirror repeats changes to folders on the real disk, where production machines keep their
// files. Those changes are durable at once. The logs stay in memory, and lose what they did not sync.
type mirror struct {
	disk.FS
	direct disk.FS
}

// repeat follows a change that has succeeded in memory. It skips one that was to a log's file.
func (m mirror) repeat(path string, err error, change func() error) error {
	if err != nil {
		return err
	}
	if err := change(); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for path != "/" {
		path = filepath.Dir(path)
		_ = m.direct.SyncDir(path)
	}
	return nil
}

func (m mirror) MkdirAll(path string) error {
	return m.repeat(path, m.FS.MkdirAll(path), func() error { return disk.OS{}.MkdirAll(path) })
}

func (m mirror) Rename(from, to string) error {
	return m.repeat(from, m.FS.Rename(from, to), func() error { return disk.OS{}.Rename(from, to) })
}

func (m mirror) Swap(a, b string) error {
	return m.repeat(a, m.FS.Swap(a, b), func() error { return disk.OS{}.Swap(a, b) })
}

func (m mirror) RemoveAll(path string) error {
	return m.repeat(path, m.FS.RemoveAll(path), func() error {
		if _, err := os.Stat(path); err != nil {
			return err
		}
		return os.RemoveAll(path)
	})
}

// StoredLog reads a replica's log from outside, taking no time.
func (n *Node) StoredLog(id group.ID) (wal.Contents, error) {
	return wal.Read(n.disk.Mount(nil), filepath.Join(n.dir, string(id)))
}

// damageLog flips a byte of a log, zeroes its end or cuts it short.
func (n *Node) damageLog(id group.ID, dice Dice) error {
	fsys, path := n.disk.Mount(nil), filepath.Join(n.dir, string(id), wal.FileName)
	f, err := fsys.Open(path)
	if err != nil {
		return err
	}
	data, err := disk.ReadAll(f)
	if err != nil {
		return err
	}
	used := len(wal.WithoutFiller(data))
	for used > 1 && data[used-1] == 0 {
		used--
	}
	switch at := used - 1 - dice.IntN(min(used, Pick(dice, []int{100, 2000, used}))); dice.IntN(3) {
	case 0:
		data[at] ^= 1 << dice.IntN(8)
	case 1:
		clear(data[at:])
	default:
		data = data[:at]
	}
	return disk.WriteFile(fsys, path, data)
}

func (n *Node) markedDamaged(id group.ID) bool {
	names, _ := n.disk.Mount(nil).List(filepath.Join(n.dir, string(id)))
	return slices.Contains(names, "damaged")
}
