package group_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/disk"
)

var replicaDir = filepath.Join("/groups", string(testGroup))

// edit changes a file of a node's replica.
func (n *node) edit(name string, change func([]byte) []byte) {
	t, fsys, path := n.cluster.t, n.disk.Mount(nil), filepath.Join(replicaDir, name)
	f, err := fsys.Open(path)
	require.NoError(t, err)
	data, err := disk.ReadAll(f)
	require.NoError(t, err)
	require.NoError(t, disk.WriteFile(fsys, path, change(data)))
}

func (n *node) remove(name string) {
	fsys, path := n.disk.Mount(nil), filepath.Join(replicaDir, name)
	require.NoError(n.cluster.t, fsys.RemoveAll(path))
	require.NoError(n.cluster.t, fsys.SyncDir(filepath.Dir(path)))
}

// logDamages each lose the last record, which is number 4.
var logDamages = map[string]func(n *node){
	"flipped bit": func(n *node) {
		n.edit("log", func(data []byte) []byte { data[bytes.LastIndex(data, record(4))] ^= 1; return data })
	},
	"zeroed tail": func(n *node) {
		n.edit("log", func(data []byte) []byte { clear(data[bytes.LastIndex(data, record(4)):]); return data })
	},
	"cut short": func(n *node) {
		n.edit("log", func(data []byte) []byte { return data[:bytes.LastIndex(data, record(4))] })
	},
	"emptied":        func(n *node) { n.edit("log", func([]byte) []byte { return nil }) },
	"log missing":    func(n *node) { n.remove("log") },
	"folder missing": func(n *node) { n.remove("") },
}

func TestDamagedReplicaDoesNotVoteOnWhatItForgot(t *testing.T) {
	t.Parallel()
	for name, damage := range logDamages {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 3, func(c *cluster) {
				c.create(1, 2, 3)
				c.write(1, 0, 4)
				time.Sleep(time.Second)
				c.isolate(3, true)
				c.write(1, 4, 1)
				c.nodes[1].kill()
				c.nodes[2].kill()
				damage(c.nodes[2])
				c.nodes[2].start()
				c.isolate(3, false)

				g := c.open(3)
				require.Error(t, g.Lead(c.within(time.Minute)), "only node 1 has the last record")
				g.Close()
				c.nodes[1].start()
				c.requireDormant()
				c.nodes[1].kill()
				c.write(2, 5, 1)
			})
		})
	}
}

func TestSleepingReplicaThatIsLostHealsWithoutAWake(t *testing.T) {
	t.Parallel()
	notices := map[string]func(n *node){
		"at its restart": func(n *node) { n.kill(); n.start() },
		"as it runs":     func(n *node) { require.NoError(n.cluster.t, n.host.Load().Verify(testGroup)) },
	}
	for when, notice := range notices {
		for _, name := range []string{"emptied", "log missing", "folder missing"} {
			t.Run(name+" "+when, func(t *testing.T) {
				inCluster(t, 3, func(c *cluster) {
					c.create(1, 2, 3)
					require.NoError(t, c.host(1).Create(c.ctx(), "another", []peer.ID{1, 2, 3}))
					c.write(1, 0, 5)
					c.requireDormant()
					before := c.messages.Load()
					require.NoError(t, c.host(2).Verify(testGroup))
					c.requireDormant()
					require.Equal(t, before, c.messages.Load(), "a whole replica is verified in silence")

					logDamages[name](c.nodes[2])
					notice(c.nodes[2])
					c.requireDormant()
					c.requireRecords(2, 5)
				})
			})
		}
	}
}

func TestDestructionIsForgottenInTime(t *testing.T) {
	t.Parallel()
	inCluster(t, 1, func(c *cluster) {
		c.create(1)
		require.NoError(t, c.host(1).Destroy(c.ctx(), testGroup))
		for _, markers := range []int{1, 0} {
			time.Sleep(20 * 24 * time.Hour)
			c.nodes[1].kill()
			c.nodes[1].start()
			names, err := c.nodes[1].disk.Mount(nil).List("/groups")
			require.NoError(t, err)
			require.Len(t, names, markers)
		}
	})
}

func TestOneOfTwoVotersHealsFromTheOther(t *testing.T) {
	t.Parallel()
	for name, damage := range logDamages {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 2, func(c *cluster) {
				c.create(1, 2)
				c.write(1, 0, 5)
				c.nodes[1].kill()
				damage(c.nodes[1])
				c.nodes[1].start()
				c.write(2, 5, 1)
				c.write(1, 6, 1)
			})
		})
	}
}

func TestFollowerWithAnOlderLogIsCaughtByItsLeader(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		time.Sleep(time.Second)
		var older []byte
		c.nodes[2].edit("log", func(data []byte) []byte { older = data; return data })
		c.write(1, 0, 5)
		time.Sleep(time.Second)
		c.nodes[2].kill()
		c.nodes[2].edit("log", func([]byte) []byte { return older })
		c.nodes[2].start()
		c.write(1, 5, 1)
		g.Close()
		c.requireDormant()
		c.requireRecords(2, 6)
	})
}

func TestLostMachineIsRebuiltAndStillVotes(t *testing.T) {
	t.Parallel()
	damages := map[string]func(c *cluster){
		"reported": func(c *cluster) { c.host(2).Damaged(testGroup); time.Sleep(time.Millisecond) },
		"garbled":  func(c *cluster) { c.nodes[2].edit("machine/list", func([]byte) []byte { return []byte("?") }) },
		"missing":  func(c *cluster) { c.nodes[2].remove("machine/list") },
	}
	for name, damage := range damages {
		for fault, stop := range stopsBesideADeadNode {
			t.Run(name+"/"+fault, func(t *testing.T) {
				inCluster(t, 3, func(c *cluster) {
					c.create(1, 2, 3)
					c.write(1, 0, 5)
					c.requireDormant()
					c.nodes[3].kill()
					damage(c)
					stop(c.nodes[2], c.nodes[3], 1)
					c.nodes[2].start()
					_, err := c.host(2).Open(testGroup)
					require.ErrorIs(t, err, group.ErrDamaged)
					c.write(1, 5, 1)
					time.Sleep(time.Minute)
					c.write(2, 6, 1)
				})
			})
		}
	}
}

func TestOnlyWholeMachineIsFilledByThoseThatAreAhead(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 4)
		c.requireDormant()
		c.isolate(1, true)
		c.write(2, 4, 1)
		c.host(2).Damaged(testGroup)
		c.host(3).Damaged(testGroup)
		time.Sleep(time.Second)
		c.isolate(1, false)
		c.requireDormant()
		for id := range c.nodes {
			c.requireRecords(id, 5)
		}
	})
}

func TestFullDiskCostsOnlyThatReplica(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		c.nodes[1].hookDisk(func(op, _ string) error {
			if op == "write" {
				return syscall.ENOSPC
			}
			return nil
		})
		_, _, err := g.Propose(record(0)).Wait(c.ctx())
		require.ErrorIs(t, err, group.ErrOutcomeUnknown)
		require.ErrorIs(t, err, syscall.ENOSPC)
		<-g.Deposed()
		c.write(2, 1, 300)
		c.nodes[1].hookDisk(nil)
		time.Sleep(time.Minute)
		require.NoError(t, g.Lead(c.ctx()))
		require.Len(t, items(g), 301)
		g.Close()
	})
}

// TestEachDiskCallFails fails call 1 of one node, then call 2, and so on through a group's whole life.
func TestEachDiskCallFails(t *testing.T) {
	t.Parallel()
	for _, victim := range []peer.ID{1, 2, 4} {
		for _, fault := range []error{syscall.ENOSPC, syscall.EIO, disk.ErrOffline} {
			t.Run(fmt.Sprintf("node %d %v", victim, fault), func(t *testing.T) {
				t.Parallel()
				for call, fired := int64(1), true; fired && !t.Failed(); call++ {
					inCluster(t, 4, func(c *cluster) { fired = c.liveThroughFault(victim, call, fault) })
				}
			})
		}
	}
}

func (c *cluster) liveThroughFault(victim peer.ID, call int64, fault error) (fired bool) {
	n := c.nodes[victim]
	var calls atomic.Int64
	n.hookDisk(func(op, path string) error {
		if calls.Add(1) != call {
			return nil
		}
		c.t.Logf("call %d fails: %s %s", call, op, path)
		n.offline.Store(fault == disk.ErrOffline) //nolint:errorlint // the value itself
		return fault
	})
	// attempt repeats a step until it succeeds, as the group's users do.
	attempt := func(step func() error) {
		for try := 0; ; try++ {
			err := step()
			if n.offline.Load() {
				n.hookDisk(nil)
				n.losePower(uint64(call))
				n.start()
			}
			if err == nil {
				return
			}
			require.Less(c.t, try, 20, "%v", err)
			time.Sleep(5 * time.Second)
		}
	}
	asLeader := func(step func(*group.Handle) error) {
		attempt(func() error {
			g, err := c.host(1).Open(testGroup)
			if err != nil {
				return err
			}
			defer g.Close()
			if err := g.Lead(c.ctx()); err != nil {
				return err
			}
			return step(g)
		})
	}
	const total = 4
	fill := func(count int) {
		asLeader(func(g *group.Handle) (err error) {
			for i := len(items(g)); i < count && err == nil; i++ {
				_, _, err = g.Propose(record(i)).Wait(c.ctx())
			}
			return err
		})
	}
	attempt(func() error { return c.host(1).Create(c.ctx(), testGroup, []peer.ID{1, 2, 3}) })
	fill(total / 2)
	time.Sleep(time.Minute)
	asLeader(func(g *group.Handle) error {
		require.Len(c.t, items(g), total/2)
		return g.Replace(c.ctx(), 3, 4)
	})
	fill(total)
	time.Sleep(time.Minute)
	attempt(func() error { return nil })
	n.hookDisk(nil)
	for _, n := range c.nodes {
		n.losePower(uint64(call))
		n.start()
	}
	c.requireDormant()
	for _, id := range []peer.ID{1, 2, 4} {
		c.requireRecords(id, total)
	}
	return calls.Load() >= call
}

// stopsBesideADeadNode are the faults after which n must vote again. After a reboot it waits for the dead node unless that is given up.
var stopsBesideADeadNode = map[string]func(n, dead *node, seed uint64){
	"kill":       func(n, _ *node, _ uint64) { n.kill() },
	"power loss": func(n, dead *node, seed uint64) { n.losePower(seed); dead.gone.Store(true) },
}
