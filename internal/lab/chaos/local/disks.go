package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/machine"
	"tidewell/internal/wait"
)

func (n *node) diskFile() string { return n.Dir + ".disk" }

func (c *Cluster) plugDisks(bytes int64) (err error) {
	if bytes == 0 {
		return nil
	}
	for _, n := range c.nodes {
		if n.disk, err = machine.NewDisk(n.diskFile(), n.Dir, bytes); err != nil {
			return fmt.Errorf("%w\nwith --disk-gib 0 the nodes use plain folders, which can neither be slow nor lose power", err)
		}
	}
	return nil
}

// keepEvicting has every other node's wakes read from its disk, until ctx ends.
func (c *Cluster) keepEvicting(ctx context.Context, running *sync.WaitGroup) {
	const every = 500 * time.Millisecond
	for i, n := range c.nodes {
		if i%2 == 1 && n.disk != nil {
			running.Go(func() {
				for wait.For(ctx, every) {
					_ = machine.Nodes{n.Dir}.KeepEvicting(ctx, every) // it fails while the disk has no power
				}
			})
		}
	}
}

// slowDisk caps the victim's disk around meanwhile.
func (s *strike) slowDisk(meanwhile func() error) error {
	const bytesPerSecond = 10 << 20
	iops := chaos.Pick(s.random, s.plan.IOPS)
	return s.during(history.SlowDisk, fmt.Sprint(iops, " IOPS"), []*node{s.victim}, func() error {
		if err := s.victim.disk.Cap(bytesPerSecond, iops); err != nil {
			return err
		}
		return errors.Join(meanwhile(), s.victim.disk.Cap(0, 0))
	})
}

// stallDisk all but stops the victim's disk, for well under the time after which a stack may leave it.
func (s *strike) stallDisk() error {
	const bytesPerSecond, iops = 64 << 10, 2
	return s.during(history.Stall, "", []*node{s.victim}, func() error {
		if err := s.victim.disk.Cap(bytesPerSecond, iops); err != nil {
			return err
		}
		time.Sleep(chaos.Between(s.random, time.Second, 1500*time.Millisecond))
		return s.victim.disk.Cap(0, 0)
	})
}

// slowDrain drains a node whose disk has just become slow, or now and then one beside it.
func (s *strike) slowDrain() error {
	drained, delay := s.victim, chaos.Between(s.random, 0, min(4*time.Second, s.hold/2))
	if s.random.IntN(4) == 0 {
		drained = s.others[0]
	}
	var drain sync.WaitGroup
	defer drain.Wait()
	drain.Go(func() {
		if wait.For(s.ctx, delay) {
			s.load.Drain(s.ctx, drained.Name)
		}
	})
	return s.slowDisk(s.sleep)
}

// shortDiskBytes is too little for a new mark, and enough for a small app's writes.
const shortDiskBytes = 240 << 20

// fillDisk takes all but so much of the free space of the victim's disk, and soon any that the node frees.
func (s *strike) fillDisk(kind history.Kind, leftBytes int64) error {
	const every = 100 * time.Millisecond
	return s.during(kind, "", []*node{s.victim}, func() error {
		filler, err := os.OpenFile(s.victim.Dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
		if err != nil {
			return fmt.Errorf("fill a disk: %w", err)
		}
		ctx, stop := context.WithCancel(s.ctx)
		var filling sync.WaitGroup
		filling.Go(func() {
			for again := true; again; again = wait.For(ctx, every) {
				size := s.opts.DiskGiB << 30
				if leftBytes > 0 {
					size = mostSize(filler) - leftBytes
					_ = filler.Truncate(size) // gives back what the node has used meanwhile
				}
				_ = unix.Fallocate(int(filler.Fd()), 0, 0, size) // it may fail, and keeps what it got
			}
		})
		err = s.sleep()
		stop()
		filling.Wait()
		return errors.Join(err, filler.Close())
	})
}

// mostSize returns how large a file could become on its disk, or 0 if that is not known.
func mostSize(file *os.File) int64 {
	var own unix.Stat_t
	var disk unix.Statfs_t
	if unix.Fstat(int(file.Fd()), &own) != nil || unix.Fstatfs(int(file.Fd()), &disk) != nil {
		return 0
	}
	return own.Blocks*sectorBytes + int64(disk.Bavail)*disk.Bsize
}

// cutPower ends nodes without a word to their peers, and drops what they have not synced.
func (s *strike) cutPower(meanwhile func() error, nodes ...*node) error {
	return s.during(history.PowerLoss, "", nodes, func() error { return s.withoutPower(nodes, meanwhile) })
}

// routesAround is eachRoute for all that the nodes and the others send to each other.
func (s *strike) routesAround(change func(*netlink.Rule) error, nodes []*node) error {
	rest := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
	return errors.Join(s.eachRoute(change, nodes, rest), s.eachRoute(change, rest, nodes))
}

func (s *strike) withoutPower(nodes []*node, meanwhile func() error) error {
	err := s.routesAround(netlink.RuleAdd, nodes)
	var processes []process
	reboots := map[*node]func() error{}
	for _, n := range nodes {
		processes = append(processes, n.freeze()...)
		reboots[n] = s.beforeReboot(n)
	}
	for _, n := range nodes {
		err = errors.Join(err, n.disk.CutPower())
	}
	kill(processes)
	for _, n := range nodes {
		<-n.Exited()
		err = errors.Join(err, n.disk.Remount(), reboots[n]())
	}
	return errors.Join(err, meanwhile(), s.routesAround(netlink.RuleDel, nodes), start(nodes))
}

// empty leaves the node's folder itself, which may be a mount.
func (n *node) empty() error {
	entries, err := os.ReadDir(n.Dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, entry.Name())))
	}
	return err
}

func (s *strike) wipe() error { return s.loseDisk(history.Wipe, s.victim.empty) }

// rollBack copies a node's folder, lets the node work on, and puts the copy back.
func (s *strike) rollBack() error {
	// A copy from the last second or so of a node's work can go unseen, as docs/cluster.md says.
	const leastAge = 4 * time.Second
	old := s.victim.Dir + ".old"
	defer os.RemoveAll(old)
	err := s.rejoin(s.takeDown(history.Kill, exec.Command("cp", "-a", s.victim.Dir, old).Run, s.victim))
	if err != nil || !wait.For(s.ctx, max(leastAge, s.hold)) {
		return err
	}
	return s.loseDisk(history.Rollback, func() error {
		return errors.Join(s.victim.empty(), exec.Command("cp", "-aT", old, s.victim.Dir).Run(), exec.Command("sync", "-f", s.victim.Dir).Run())
	})
}

// loseDisk returns once the loss is repaired, because a stack survives only one at a time.
func (s *strike) loseDisk(kind history.Kind, change func() error) error {
	if err := s.rejoin(s.takeDown(kind, change, s.victim)); err != nil {
		return err
	}
	return s.await("repair", s.repaired)
}

// repaired reports a replica that is on no present node.
func (c *Cluster) repaired(ctx context.Context) error {
	api := client.New(c.nodes[0].API, c.dev.Token)
	defer api.Close()
	apps, err := api.Apps(ctx, client.AppQuery{})
	for _, a := range apps {
		present := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(a.Replicas, n.Name) })
		if len(present) != 3 || len(a.Replicas) != 3 {
			return fmt.Errorf("%s has its replicas on %v", a.Name, a.Replicas)
		}
	}
	return err
}
