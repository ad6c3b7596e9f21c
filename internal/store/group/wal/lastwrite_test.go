package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/store/group/disk"
)

// mixedSizes has frames within a sector, of a few pages, and too large to be padded.
var mixedSizes = []int{100, 200, 300, 8 << 10, 9 << 10, 10 << 10, 40 << 10, 140 << 10, 8 << 10, 100, 8 << 10}

func entryData(i int) []byte { return bytes.Repeat([]byte{byte('a' + i)}, mixedSizes[i]) }

// appendMixed grows the log to count entries, and returns how many a replica could have acknowledged.
func appendMixed(fsys disk.FS, count int) (acknowledged int, err error) {
	l, stored, err := Open(fsys, dir)
	if err != nil {
		return 0, err
	}
	defer l.Close()
	for acknowledged = len(stored.Entries); acknowledged < count; acknowledged++ {
		next := logOf(0)
		next.Base.Index += uint64(acknowledged)
		next.Entries = []*raftpb.Entry{{Term: new(uint64(1)), Data: entryData(acknowledged)}}
		if err = l.Append(next); err != nil {
			break
		}
	}
	return acknowledged, err
}

// requireNoSilentLoss spoils the last acknowledged entry in four ways. The log must keep it, or read as damaged.
func requireNoSilentLoss(t *testing.T, file []byte, acknowledged int) {
	t.Helper()
	p, err := parse(slices.Clone(file))
	require.NoError(t, err, "a torn write is not damage")
	require.GreaterOrEqual(t, len(p.Entries), acknowledged)
	if acknowledged == 0 {
		return
	}
	at := bytes.LastIndex(file, entryData(acknowledged-1)) + 50
	flipped, zeroed := slices.Clone(file), slices.Clone(file)
	flipped[at] ^= 1
	clear(zeroed[at-200:])
	twice := slices.Clone(flipped)
	clear(twice[narrowSlotsOffset:firstFrameOffset])
	for name, spoiled := range map[string][]byte{"flipped": flipped, "flipped, with no echo": twice, "zeroed": zeroed, "cut": slices.Clone(file[:at])} {
		memory := disk.NewMemory()
		require.NoError(t, disk.WriteFile(memory.Mount(nil), dir+FileName, spoiled))
		if _, err := appendMixed(memory.Mount(nil), 0); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			continue
		}
		memory.LosePower(rand.New(rand.NewPCG(1, 0)))
		stored, err := Read(memory.Mount(nil), dir)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(stored.Entries), acknowledged, "%s: an acknowledged entry passed for a torn write", name)
		for i, entry := range stored.Entries {
			require.True(t, bytes.Equal(entryData(i), entry.GetData()), "%s: entry %d", name, i)
		}
	}
}

func TestDamageAfterAPowerLossLosesNothingSilently(t *testing.T) {
	failEachCall(t, 20, appendMixed, len(mixedSizes), func(fsys disk.FS, acknowledged int, _ string) {
		requireNoSilentLoss(t, contentOf(t, fsys), acknowledged)
	})
}

func TestACommitSyncsTwiceAndAWakeNotAtAll(t *testing.T) {
	syncs := 0
	fsys := created(t).Mount(func(op, _ string) error {
		if op == "sync" {
			syncs++
		}
		return nil
	})
	l, _, err := Open(fsys, dir)
	require.NoError(t, err)
	require.Zero(t, syncs, "opening a log that was at rest needs no sync")
	require.NoError(t, l.Append(logOf(1)))
	require.Equal(t, 2, syncs, "the frame, and the mark")
}

// The files are as 5369cf9 left them at a power loss: the last entry is acknowledged, and beyond the mark.
func TestAnEarlierReleasesLastWriteIsRestoredFromItsEcho(t *testing.T) {
	for name, count := range map[string]int{"narrow-echo.log": 2, "wide-echo.log": 4} {
		file, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		file[bytes.LastIndex(file, entryData(count-1))] ^= 1
		fsys := disk.NewMemory().Mount(nil)
		require.NoError(t, disk.WriteFile(fsys, dir+FileName, file))
		acknowledged, err := appendMixed(fsys, 0)
		require.NoError(t, err)
		require.Equal(t, count, acknowledged, name)
		requireNoSilentLoss(t, contentOf(t, fsys), count)
		acknowledged, err = appendMixed(fsys, count+2)
		require.NoError(t, err)
		requireNoSilentLoss(t, contentOf(t, fsys), acknowledged)
	}
}

func TestAVersion1LogOpensAndGrows(t *testing.T) {
	file, err := os.ReadFile("testdata/version1.log")
	require.NoError(t, err)
	fsys := disk.NewMemory().Mount(nil)
	require.NoError(t, disk.WriteFile(fsys, dir+FileName, file))
	for _, count := range []int{4, 7} {
		acknowledged, err := grow(fsys, count)
		require.NoError(t, err)
		require.Equal(t, count, acknowledged)
		stored, err := Read(fsys, dir)
		require.NoError(t, err)
		require.Len(t, stored.Entries, count)
		for i, entry := range logOf(count).Entries {
			require.Equal(t, entry.GetData(), stored.Entries[i].GetData())
		}
	}
}
