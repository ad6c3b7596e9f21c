package group_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tidewell/internal/store/group/wal"
)

// A commit index is stored lazily, so a crash can leave the machine ahead of it. Only a follower
// could show again that those records are committed, and here both need a copy first.
func TestLeaderWhoseMachineIsAheadOfItsCommitIndexGivesCopies(t *testing.T) {
	t.Parallel()
	for _, changePending := range []bool{false, true} {
		t.Run(fmt.Sprint("changePending=", changePending), func(t *testing.T) {
			inCluster(t, 4, func(c *cluster) {
				c.create(1, 2, 3)
				c.isolate(3, true)
				c.write(1, 0, 100)
				time.Sleep(time.Minute)
				c.nodes[1].kill()
				c.nodes[2].kill()
				logDamages["emptied"](c.nodes[2])

				fsys := c.nodes[1].disk.Mount(nil)
				log, err := wal.Read(fsys, replicaDir)
				require.NoError(t, err)
				last := log.Last()
				log.Commit, log.Checkpoint, log.LastRecord = last.Index-1, last.Index-1, last.Index-1
				if changePending {
					addLearner := &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4))}
					change, err := proto.Marshal(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{addLearner}})
					require.NoError(t, err)
					log.Entries = append(log.Entries, &raftpb.Entry{Term: new(last.Term), Type: raftpb.EntryConfChangeV2.Enum(), Data: change})
				}
				require.NoError(t, wal.Create(fsys, replicaDir, log))

				c.nodes[1].start()
				c.nodes[2].start()
				c.isolate(3, false)
				c.write(1, 100, 1)
				c.requireDormant()
				c.requireRecords(2, 101)
				c.requireRecords(3, 101)
			})
		})
	}
}

// A replica that gave its log up would need a copy, which there may be nobody to give.
func TestALogThatCanBeReadIsNotGivenUpForFailedSyncs(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		n := c.nodes[1]
		n.kill()
		n.start()
		c.isolate(1, true)
		n.hookDisk(func(op, _ string) error { return map[string]error{"sync": syscall.EIO}[op] })
		for range 10 {
			_, err := c.host(1).Open(testGroup)
			require.ErrorIs(t, err, syscall.EIO)
			time.Sleep(2 * time.Second)
		}
		n.hookDisk(nil)
		time.Sleep(2 * time.Second)
		c.open(1).Close()
		c.isolate(1, false)
		c.write(1, 3, 1)
	})
}

// The members' farewell finds no replica on the node, and they never call again.
func TestACopyThatEndsAfterItsNodeWasDroppedIsRemoved(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 3)
		dropped := make(chan struct{})
		c.nodes[4].hookDisk(func(op, path string) error {
			if op == "rename" && strings.HasSuffix(path, "@copy") {
				<-dropped
			}
			return nil
		})
		g := c.lead(1)
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		require.NoError(t, g.Replace(c.ctx(), 4, 0))
		g.Close()
		time.Sleep(time.Minute)
		close(dropped)
		c.requireDormant()
		require.EqualValues(t, 1, c.nodes[4].added.Load())
		require.False(t, c.host(4).Holds(testGroup))
	})
}

// Each attempt takes one of the node's few turns to fetch, for as long as the leader waits for its quorum.
func TestALeaderWithoutAQuorumStopsOfferingCopies(t *testing.T) {
	t.Parallel()
	inCluster(t, 4, func(c *cluster) {
		c.create(1, 2, 3)
		c.isolate(4, true)
		g := c.lead(1)
		defer g.Close()
		require.Error(t, g.Replace(c.ctx(), 3, 4))
		c.isolate(2, true)
		c.isolate(3, true)
		c.isolate(4, false)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.nodes[4].dials.Load())

		c.isolate(2, false)
		require.NoError(t, g.Replace(c.ctx(), 3, 4))
	})
}
