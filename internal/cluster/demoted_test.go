package cluster_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/disk"
)

func demoteSoon(nodes []*node) {
	for _, n := range nodes {
		n.cfg.DemoteAfter = time.Second
	}
}

func TestADrainThatFailsLeavesTheNodeToBeDemotedAndFailsAgain(t *testing.T) {
	nodes := newNodes(t, 3)
	for _, n := range nodes {
		n.cfg.DemoteAfter = 3 * time.Second
	}
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	dead := nodes[2].id()
	nodes[2].stop()
	eventually(t, func(c *assert.CollectT) { require.True(c, nodes[0].Members.Lost(dead, 0)) })
	require.ErrorIs(t, nodes[0].drain(dead, nil), repair.ErrStillNeeded)
	for _, id := range nodes[0].Groups.List() {
		nodes[0].awaitLearner(id, dead)
	}
	require.ErrorIs(t, nodes[0].drain(dead, nil), repair.ErrStillNeeded)
}

func TestAVoterIsDemotedThoughItsSuccessorTakesNoCopy(t *testing.T) {
	nodes := newNodes(t, 4)
	demoteSoon(nodes)
	pinReplicas(nodes)
	for _, n := range nodes {
		n.cfg.RepairAfter = n.cfg.DemoteAfter
	}
	nodes[3].cfg.OpenMachine = func(app.ID, string) (group.Machine, error) { return nil, unix.ENOSPC }
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	nodes[0].write(a.ID, "before")
	requireOnly(nodes, a)
	absent, id := nodes[2].id(), directory.GroupID(a.ID)
	nodes[2].stop()
	eventually(t, func(c *assert.CollectT) {
		members, _ := nodes[0].Groups.Members(id)
		require.ElementsMatch(c, []peer.ID{absent, nodes[3].id()}, members.Learners)
	})
	requireOnly([]*node{nodes[0], nodes[1], nodes[3]}) // the shards
	nodes[0].switchOff()
	start(nodes[0])
	nodes[1].write(a.ID, "beside the dead")

	start(nodes[2])
	nodes[2].requireHas(a.ID, "beside the dead")
}

func TestAPairWithoutALearnerOutlivesARemovedVoter(t *testing.T) {
	nodes := newNodes(t, 3)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	removed, absent := nodes[1].id(), nodes[2].id()
	nodes[2].stop()
	nodes[1].write(a.ID, "on two disks")
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, nodes[0].lead(a.ID, func(ctx context.Context, g *group.Handle) error { return g.Replace(ctx, absent, 0) }))
	})
	nodes[1].stop()
	start(nodes[2])
	require.NoError(t, nodes[0].Members.Remove(removed))
	nodes[2].requireHas(a.ID, "on two disks")
}

func TestARecoveryThatOvertakesRepairLosesNothing(t *testing.T) {
	nodes := newNodes(t, 3)
	demoteSoon(nodes)
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	removed, absent, n := nodes[1].id(), nodes[2].id(), nodes[0]
	nodes[2].stop()
	for _, id := range n.Groups.List() {
		n.awaitLearner(id, absent)
	}
	nodes[1].stop()
	start(nodes[2])
	n.Repair.Close() // it still answers calls
	require.NoError(t, n.Members.RemoveEverywhere(t.Context(), removed))
	stranded, _, err := nodes[2].Repair.FindStranded(t.Context())
	require.NoError(t, err)
	shard := stranded[len(stranded)-1]
	_, err = nodes[2].Repair.Recover(t.Context(), shard)
	members, readErr := n.Groups.Members(shard.Group)
	require.NoError(t, errors.Join(err, readErr))
	require.ElementsMatch(t, []peer.ID{n.id(), absent}, members.Voters)
	require.False(t, group.SalvagedBetween(0, members.Index))
}

func (n *node) resizeDisk(size string) {
	require.NoError(n.t, unix.Mount("", n.cfg.Dir, "", unix.MS_REMOUNT, "size="+size))
}

// fillingStacks is a disk on which, once it is full, the logs of stacks have no slack left.
type fillingStacks struct {
	disk.OS
	isFull *atomic.Bool
}

type fillingFile struct {
	disk.File
	isFull *atomic.Bool
}

func (d fillingStacks) Open(path string) (disk.File, error) {
	f, err := d.OS.Open(path)
	if err != nil || !strings.Contains(path, "/app-") {
		return f, err
	}
	return fillingFile{f, d.isFull}, nil
}

func (f fillingFile) WriteAt(data []byte, at int64) (int, error) {
	if f.isFull.Load() {
		return 0, unix.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func TestADemotedVoterStandsInForADiskThatHasFilled(t *testing.T) {
	nodes := newNodes(t, 3)
	demoteSoon(nodes)
	full, isFull := nodes[1], new(atomic.Bool)
	full.useSmallDisk()
	full.cfg.FS = fillingStacks{isFull: isFull}
	full.resizeDisk("1g")
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	absent, id := nodes[2].id(), directory.GroupID(a.ID)
	nodes[2].stop()
	nodes[0].awaitLearner(id, absent)
	nodes[0].write(a.ID, "on two disks")

	full.resizeDisk("64m")
	full.fillDisk()
	isFull.Store(true)
	eventually(t, func(c *assert.CollectT) { require.Equal(c, seats.Failed, nodes[0].Seats(full.id()).Disk) })
	start(nodes[2])
	nodes[2].requireHas(a.ID, "on two disks")
}

// unfitting is a machine whose disk has no room for a copy.
type unfitting struct{ group.Machine }

func (unfitting) Restore(uint64, io.Reader) error { return unix.ENOSPC }

func TestAnHeirWhoseCopyDoesNotFitIsOutlivedInTurn(t *testing.T) {
	nodes := newNodes(t, 4)
	demoteSoon(nodes)
	pinReplicas(nodes)
	nodes[2].cfg.OpenMachine = func(id app.ID, dir string) (group.Machine, error) {
		m, err := openTape(id, dir)
		return unfitting{m}, err
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	requireOnly(nodes, a)
	removed, absent := nodes[1].id(), nodes[2].id()
	nodes[2].stop()
	nodes[0].awaitLearner(directory.GroupID(a.ID), absent)
	nodes[0].write(a.ID, "on two disks")
	nodes[1].stop()
	start(nodes[2])
	require.NoError(t, nodes[0].Members.Remove(removed))
	nodes[3].requireHas(a.ID, "on two disks")
}

func TestAFullDiskIsNotOutlivedWithAnHeirThatHasNoRoom(t *testing.T) {
	nodes := newNodes(t, 3)
	demoteSoon(nodes)
	full, heir, isFull := nodes[1], nodes[2], new(atomic.Bool)
	full.useSmallDisk()
	heir.useSmallDisk()
	full.cfg.FS = fillingStacks{isFull: isFull}
	full.resizeDisk("1g")
	heir.resizeDisk("1g")
	start(nodes...)
	a := deployOn("shop", nodes...)
	requireOnly(nodes, a)
	absent, id := heir.id(), directory.GroupID(a.ID)
	heir.stop()
	nodes[0].awaitLearner(id, absent)

	heir.resizeDisk("150m")
	full.resizeDisk("64m")
	full.fillDisk()
	isFull.Store(true)
	start(heir)
	eventually(t, func(c *assert.CollectT) {
		require.Equal(c, []seats.Disk{seats.Failed, seats.Behind}, []seats.Disk{nodes[0].Seats(full.id()).Disk, nodes[0].Seats(absent).Disk})
	})
	tick := nodes[0].Repair.Tick
	never(t, func() bool {
		members, _ := nodes[0].Groups.Members(id)
		return !slices.Contains(members.Voters, full.id())
	}, 30*tick, tick)
}
