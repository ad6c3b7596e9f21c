package volume

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSnapshotHoldsStillWhileTheStoreMovesOn(t *testing.T) {
	f := newFixture(t)
	f.write("file", randomBytes(2<<20))
	f.write("doomed", randomBytes(1<<20))
	want, index := describe(t, f.dir), f.store.Index()
	snap, err := f.store.Snapshot()
	require.NoError(t, err)
	require.NoError(t, unix.Unlink(f.path("doomed")))
	rewrite := func() {
		for range 3 {
			f.write("file", randomBytes(2<<20))
			require.NoError(t, f.store.Checkpoint())
		}
	}
	rewrite()
	replica := restoreSnapshot(t, snap)
	require.Equal(t, index, replica.Index())
	require.Equal(t, want, describeStore(t, replica))

	for i, batch := range f.log.history() {
		require.NoError(t, replica.Apply(uint64(i+1), batch))
	}
	require.Equal(t, describe(t, f.dir), describeStore(t, replica))

	require.NoError(t, snap.Close())
	rewrite()
	require.Less(t, diskBytes(t, f.store), int64(5<<20), "old blocks were not given back")
}

func TestBadSnapshotLeavesTheStoreAlone(t *testing.T) {
	from, to := newFixture(t), newFixture(t)
	from.write("theirs", randomBytes(2<<20))
	to.write("ours", []byte("kept"))
	to.Abort()
	snap, err := from.store.Snapshot()
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = snap.WriteTo(&stream)
	require.NoError(t, err)

	good := stream.Bytes()
	for _, at := range []int{0, 3, 10, 40, len(good) / 2, len(good) - 1} {
		flipped := slices.Clone(good)
		flipped[at] ^= 0x40
		require.Error(t, to.store.Restore(bytes.NewReader(flipped)))
		require.Error(t, to.store.Restore(bytes.NewReader(good[:at])))
	}
	to.remount()
	to.requireContent("ours", []byte("kept"))
	to.Abort()

	require.NoError(t, to.store.Restore(&stream))
	require.Equal(t, describe(t, from.dir), describeStore(t, to.store))
	files, err := os.ReadDir(to.store.dir)
	require.NoError(t, err)
	require.Len(t, files, 2)
}

// flipByte writes in place. The volume may be mounted, and any program's stat of that reads the file.
func flipByte(t *testing.T, path string, at int) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	var stored [1]byte
	_, err = file.ReadAt(stored[:], int64(at))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{stored[0] ^ 1}, int64(at))
	require.NoError(t, err)
}

func TestDamagedBlockIsHealedFromAnotherReplica(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(100 << 10)
	f.write("file", content)
	other, fetches := copyBySnapshot(t, f.store), 0
	f.store.opts.FetchBlock = func(_ context.Context, id BlockID) ([]byte, error) {
		if fetches++; fetches == 1 {
			return randomBytes(blockBytes), nil // a wrong copy is never believed
		}
		return other.ReadBlock(id)
	}
	f.sleep()
	flipByte(t, blocksPath(f.store.dir, 0), 7*blockBytes)
	f.requireContent("file", content)
	f.sleep()
	f.requireContent("file", content)
	require.Equal(t, 2, fetches, "the block was not mended on disk")

	flipByte(t, blocksPath(f.store.dir, 0), 9*blockBytes)
	mountStore(t, copyBySnapshot(t, f.store)).requireContent("file", content)
}

func TestDamageAnywhereIsReportedAndNeverServed(t *testing.T) {
	f := newFixture(t)
	f.write("file", randomBytes(3*blockBytes))
	f.sleep()
	f.Abort()
	dir, slots := f.store.dir, usedSlots(t, f.store)
	for slot := 1; slot <= slots; slot++ {
		flipByte(t, blocksPath(dir, 0), slot*blockBytes+100)
		damage := make(chan error, 1)
		damaged := mountStore(t, openStore(t, dir, Options{OnDamage: func(err error) { damage <- err }}))
		_, err := readFile(damaged.path("file"))
		require.ErrorIs(t, err, unix.EIO, "slot %d", slot)
		require.ErrorIs(t, <-damage, ErrCorrupt)
		damaged.Abort()
		flipByte(t, blocksPath(dir, 0), slot*blockBytes+100)
	}
	flipByte(t, filepath.Join(dir, checkpointName), 10)
	_, err := Open(dir, Options{})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestCheckpointCostsWhatChanged(t *testing.T) {
	f := newFixture(t)
	f.write("file", randomBytes(20<<20))
	f.sleep()
	before, err := os.ReadFile(blocksPath(f.store.dir, 0))
	require.NoError(t, err)
	f.write("file", randomBytes(blockBytes))
	f.sleep()
	after, err := os.ReadFile(blocksPath(f.store.dir, 0))
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(after, before))
	require.Equal(t, 4*blockBytes, len(after)-len(before), "the block, two tree pages and the inode's block")
}

func TestFullDiskLosesNothingThatTheLogStillHas(t *testing.T) {
	f := newFixture(t)
	f.write("file", randomBytes(4<<20))
	small := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", small, "tmpfs", 0, "size=3m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(small, unix.MNT_DETACH)) })
	replay := func(store *Store) error {
		for i, batch := range f.log.history() {
			if err := store.Apply(uint64(i+1), batch); err != nil {
				return err
			}
			if err := store.Checkpoint(); err != nil {
				return err
			}
		}
		return nil
	}
	replica := openStore(t, small, Options{})
	require.ErrorIs(t, replay(replica), unix.ENOSPC)
	require.NoError(t, unix.Mount("tmpfs", small, "tmpfs", unix.MS_REMOUNT, "size=16m"))
	require.ErrorIs(t, replica.Checkpoint(), unix.ENOSPC, "half a batch must never be checkpointed")
	replica = openStore(t, small, Options{})
	require.NoError(t, replay(replica))
	require.Equal(t, describe(t, f.dir), describeStore(t, replica))
}

func sampleBatch() (batch []byte) {
	for _, o := range []op{
		{kind: opAttr, inode: 2, attr: attr{mode: unix.S_IFREG, links: 1, size: 5, mtimeNS: -1}},
		{kind: opBlock, inode: 2, block: 300, bytes: []byte("hello")},
		{kind: opCut, inode: 2, block: 1},
		{kind: opEntry, inode: 1, entry: entryFor(2, unix.S_IFREG), bytes: []byte("name")},
		{kind: opFree, inode: 3},
	} {
		batch = appendOp(batch, o)
	}
	return batch
}

// Whatever batch is accepted can be checkpointed, streamed and restored.
func FuzzApply(f *testing.F) {
	f.Add(sampleBatch())
	f.Fuzz(func(t *testing.T, batch []byte) {
		store := openStore(t, t.TempDir(), Options{})
		if err := store.Apply(1, batch); err != nil {
			require.True(t, errors.Is(err, errBadBatch) || errors.Is(err, ErrCorrupt), err)
			return
		}
		require.NoError(t, store.Checkpoint())
		if snap, err := store.Snapshot(); err == nil {
			var stream bytes.Buffer
			if _, err := snap.WriteTo(&stream); err == nil {
				require.NoError(t, store.Restore(&stream))
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add([]byte{snapshotVersion, 16: 0}, sampleBatch(), []byte{0, 1, 8: 0})
	f.Fuzz(func(t *testing.T, header, batch, trailer []byte) {
		var stream bytes.Buffer
		out := frameWriter{w: &stream}
		for _, body := range [][]byte{header, batch, trailer} {
			out.frame(slices.Clone(body))
		}
		store := openStore(t, t.TempDir(), Options{})
		if store.Restore(&stream) != nil {
			require.Zero(t, store.Index())
		}
	})
}
