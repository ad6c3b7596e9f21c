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
	t.Parallel()
	failEachCall(t, 20, appendMixed, len(mixedSizes), func(fsys disk.FS, acknowledged int, _ string) {
		requireNoSilentLoss(t, contentOf(t, fsys), acknowledged)
	})
}

func TestASmallCommitSyncsOnceAndAWakeNotAtAll(t *testing.T) {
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
	require.Equal(t, 1, syncs)
	for _, c := range []struct{ entries, syncs int }{{10, 1}, {1000, 2}, {10, 2}} {
		syncs = 0
		require.NoError(t, l.Append(logOf(c.entries)))
		require.Equal(t, c.syncs, syncs, "a frame beyond the filler needs its mark: %+v", c)
	}
	syncs = 0
	for range 500 {
		require.NoError(t, l.Append(logOf(10)))
	}
	require.Equal(t, 500, syncs, "the filler keeps ahead")
}

func TestAFrameBeyondTheMarkIsTornOnlyIfFillerIsLeft(t *testing.T) {
	fsys := created(t).Mount(nil)
	l, _, err := Open(fsys, dir)
	require.NoError(t, err)
	before, start := contentOf(t, fsys), int(l.SizeBytes())
	require.NoError(t, l.Append(logOf(3)))
	whole, end := contentOf(t, fsys), int(l.SizeBytes())
	copy(whole, before[:2*headerBytes])
	requireDamaged := func(spoil func(file []byte) []byte) {
		t.Helper()
		_, err := parse(spoil(slices.Clone(whole)))
		require.ErrorIs(t, err, ErrDamaged)
	}
	for at := start; at < end; at += 7 {
		requireDamaged(func(file []byte) []byte { file[at] ^= 1; return file })
		requireDamaged(func(file []byte) []byte { return file[:at] })
	}
	for at := start; at < end; at += sectorBytes {
		requireDamaged(func(file []byte) []byte { clear(file[at:][:sectorBytes]); return file })
		requireDamaged(func(file []byte) []byte { copy(file[at:], file[end:][:sectorBytes]); return file }) // another sector's filler
	}
	for missing := 1; missing < 1<<((end-start)/sectorBytes); missing++ {
		torn := slices.Clone(whole)
		for i, at := 0, start; at < end; i, at = i+1, at+sectorBytes {
			if missing>>i&1 != 0 {
				copy(torn[at:], before[at:][:sectorBytes])
			}
		}
		p, err := parse(torn)
		require.NoError(t, err)
		require.Empty(t, p.Entries)
	}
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
