package volume

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASnapshotKeepsOnlyTheBlocksThatItReaches(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(2 << 20)
	f.write("file", content)
	snap, err := f.store.Snapshot()
	require.NoError(t, err)
	for range 8 {
		f.write("file", randomBytes(len(content)))
		require.NoError(t, f.store.Checkpoint())
	}
	require.Less(t, diskBytes(t, f.store), int64(4*len(content)))
	mountStore(t, restoreSnapshot(t, snap)).requireContent("file", content)
}

func TestSnapshotsThatWouldFillTheDiskEndAndAreNoDamage(t *testing.T) {
	small := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", small, "tmpfs", 0, "size=12m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(small, unix.MNT_DETACH)) })
	f := mountStore(t, openStore(t, small, Options{}))
	var snapshots []*Snapshot
	for range 20 {
		f.write("file", randomBytes(1<<20))
		require.NoError(t, f.store.Checkpoint())
		snap, err := f.store.Snapshot()
		require.NoError(t, err)
		snapshots = append(snapshots, snap)
	}
	_, err := snapshots[0].WriteTo(io.Discard)
	require.ErrorIs(t, err, errRevoked)
	require.ErrorIs(t, snapshots[0].WriteTar(t.Context(), io.Discard, ""), errRevoked)
	_, err = snapshots[19].WriteTo(io.Discard)
	require.NoError(t, err)
}

func TestADiffThatFailsGivesItsBlocksBack(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(4 << 20)
	f.write("file", content)
	behind := copyBySnapshot(t, f.store)
	before := diskBytes(t, behind)
	f.write("file", randomBytes(len(content)))
	diff, err := f.store.Diff(behind.Index())
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = diff.WriteTo(&stream)
	require.NoError(t, err)

	require.Error(t, behind.Patch(io.LimitReader(&stream, int64(stream.Len()-100))))
	require.Less(t, diskBytes(t, behind), before+1<<20)
	mountStore(t, openStore(t, behind.dir, Options{})).requireContent("file", content)
}
