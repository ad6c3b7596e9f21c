package member

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer/peertest"
	"tidewell/internal/store/statefile"
)

// withCopiedDisk returns the settings of a node that runs on a copy of the folder as it is now.
func withCopiedDisk(t *testing.T, cfg Config) Config {
	var dir string
	require.EventuallyWithT(t, func(c *assert.CollectT) { // a running node's temporary file can go in mid-copy
		dir = t.TempDir()
		require.NoError(c, os.CopyFS(dir, os.DirFS(cfg.Dir)))
	}, patience, time.Millisecond)
	cfg.Dir, cfg.GuardedDir = dir, filepath.Join(dir, "guarded")
	return cfg
}

func stop(t *testing.T, lists ...*List) {
	for _, l := range lists {
		require.NoError(t, l.Close())
	}
}

func startThree(t *testing.T) ([]Config, []*List) {
	cfgs := configs(t, 3, 3)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	return cfgs, lists
}

func startInBackground(t *testing.T, cfg Config) {
	started := make(chan *List)
	go func() {
		l, _ := Start(t.Context(), cfg)
		started <- l
	}()
	t.Cleanup(func() {
		if l := <-started; l != nil {
			_ = l.Close()
		}
	})
}

func requireStops(t *testing.T, l *List, cause error) {
	require.Eventually(t, func() bool { return l.Context().Err() != nil }, patience, time.Millisecond)
	require.ErrorIs(t, context.Cause(l.Context()), cause)
}

func TestACopiedDiskWaitsForTheOneNeighbourThatKnowsBetter(t *testing.T) {
	cfgs, lists := startThree(t)
	stop(t, lists[2], lists[0])
	older := withCopiedDisk(t, cfgs[0])
	stop(t, start(t, cfgs[0])[0], lists[1])

	startInBackground(t, cfgs[2])
	for range 2 { // the doubt outlasts a restart, though the node has saved its identity as a witness
		_, err := tryStart(t, older, 2*time.Second)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.NotEqual(t, lists[0].selfID, start(t, older, cfgs[1])[0].selfID)
}

// These disks are those of a power loss, after which two of three must start. Its replicas then wait by themselves.
func TestASnapshotStartsWhileItsWitnessIsDown(t *testing.T) {
	cfgs, lists := startThree(t)
	stop(t, lists[2], lists[0])
	snapshot, older := lists[0].identity.get(), withCopiedDisk(t, cfgs[0])
	stop(t, start(t, cfgs[0])[0], lists[1])
	require.NoError(t, os.Rename(filepath.Join(older.Dir, tableName), filepath.Join(cfgs[0].Dir, tableName))) // or its gossip might give it away
	require.NoError(t, identityFormat.SaveBorn(lists[0].identity.path, func(birth statefile.Birth) any {
		snapshot.Birth = birth
		return snapshot
	}))

	startInBackground(t, cfgs[2])
	l, err := tryStart(t, cfgs[0], patience)
	require.NoError(t, err)
	require.Equal(t, snapshot.ID, l.selfID)
}

func TestAFolderThatWasMovedByCopyingKeepsItsNode(t *testing.T) {
	cfgs, lists := startThree(t)
	stop(t, lists[0])
	cfgs[0] = withCopiedDisk(t, cfgs[0])
	moved := start(t, cfgs[0])[0]
	require.Equal(t, lists[0].selfID, moved.selfID)
	stop(t, moved, lists[1])
	require.Equal(t, lists[0].selfID, start(t, cfgs[0])[0].selfID, "one neighbour is enough again")
}

func TestNodesThatMoveTogetherFindEachOtherThroughASeed(t *testing.T) {
	cfgs := configs(t, 3, 1)
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	stop(t, lists[1:]...)
	for i := 1; i < len(cfgs); i++ {
		cfgs[i] = withCopiedDisk(t, cfgs[i])
		cfgs[i].PeerAddr = peertest.ReserveAddr(t)
	}
	require.Equal(t, lists[1].selfID, start(t, cfgs[1:]...)[0].selfID)
}

func TestADiskFromWhenTheNodeWasAloneIsCaught(t *testing.T) {
	cfgs := configs(t, 3, 1)
	first := start(t, cfgs[0])[0]
	stop(t, first)
	older := withCopiedDisk(t, cfgs[0])
	lists := start(t, cfgs...)
	requireAllSee(t, lists, 3, 0)
	stop(t, lists[0])
	lists[0] = start(t, older)[0]
	require.NotEqual(t, first.selfID, lists[0].selfID)
	requireAllSee(t, lists, 3, 0)
}

func TestACloneOfARunningNodeDoesNotStart(t *testing.T) {
	cfgs, lists := startThree(t)
	stop(t, lists[0])
	lists[0] = start(t, cfgs[0])[0]
	for _, advertised := range []string{"", cfgs[0].PeerAddr} {
		clone := withCopiedDisk(t, cfgs[0])
		clone.PeerAddr, clone.Advertise = peertest.ReserveAddr(t), advertised
		_, err := tryStart(t, clone, patience)
		require.ErrorIs(t, err, ErrTwin)
		require.NoDirExists(t, discardedDir(clone.GuardedDir))
	}
	require.NoError(t, lists[0].Context().Err())
	requireAllSee(t, lists, 3, 0)
}

func TestNeighboursStopACloneThatDoesNotFindItsOriginal(t *testing.T) {
	cfgs, lists := startThree(t)
	clone := withCopiedDisk(t, cfgs[0])
	require.NoError(t, os.Remove(filepath.Join(clone.Dir, tableName)))
	clone.PeerAddr, clone.Advertise, clone.Join = peertest.ReserveAddr(t), cfgs[0].PeerAddr, []string{cfgs[1].PeerAddr}
	_, err := tryStart(t, clone, patience)
	require.ErrorIs(t, err, ErrTwin)
	require.NoDirExists(t, discardedDir(clone.GuardedDir))
	require.NoError(t, lists[0].Context().Err())
}

func TestANodeStopsWhenItHearsOfATwin(t *testing.T) {
	_, lists := startThree(t)
	later, _ := lists[2].record(lists[0].selfID)
	later.Started, later.incarnation = later.Started+1, later.incarnation+100
	lists[2].Gossip.Publish(later.entry())
	requireStops(t, lists[0], ErrTwin)

	lists[2].identity.witness(lists[1].selfID, 100)
	requireStops(t, lists[1], ErrTwin)
	require.NoError(t, lists[2].Context().Err())
}

func TestNodesThatHaveLostTheirListsFindEachOther(t *testing.T) {
	cfgs, lists := startThree(t)
	stop(t, lists...)
	for _, cfg := range cfgs {
		require.NoError(t, os.Remove(filepath.Join(cfg.Dir, tableName)))
	}
	_, err := tryStart(t, cfgs[0], 2*seedlessGrace)
	require.ErrorIs(t, err, context.DeadlineExceeded, "nobody has vouched for it")
	again := start(t, cfgs...)
	requireAllSee(t, again, 3, 0)
	require.Equal(t, lists[0].selfID, again[0].selfID)
}
