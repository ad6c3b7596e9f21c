package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
)

const dir = "/"

// logOf returns a log with count entries, each longer than a sector.
func logOf(count int) Contents {
	c := Contents{
		State: State{Term: 1, Commit: 1, Checkpoint: 1, Members: Members{Index: 1, Voters: []peer.ID{1, 2, 3}}},
		Base:  Position{Term: 1, Index: 1},
	}
	for i := range count {
		c.Entries = append(c.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(i + 2)), Data: fmt.Appendf(nil, "%0700d", i)})
	}
	return c
}

// grow adds entries one by one, rewriting the log now and then, and returns how many were acknowledged.
func grow(fsys disk.FS, count int) (acknowledged int, err error) {
	l, stored, err := Open(fsys, dir)
	if err != nil {
		return 0, err
	}
	defer l.Close()
	for acknowledged = len(stored.Entries); acknowledged < count; acknowledged++ {
		next := logOf(acknowledged + 1)
		if acknowledged%3 == 1 {
			err = l.Rewrite(next, acknowledged == 7)
		} else {
			next.Base.Index, next.Entries = uint64(acknowledged+1), next.Entries[acknowledged:]
			err = l.Append(next)
		}
		if err != nil {
			break
		}
	}
	return acknowledged, err
}

func created(t testing.TB) *disk.Memory {
	memory := disk.NewMemory()
	require.NoError(t, Create(memory.Mount(nil), dir, logOf(0)))
	return memory
}

func fileOf(t testing.TB, count int) []byte {
	fsys := created(t).Mount(nil)
	_, err := grow(fsys, count)
	require.NoError(t, err)
	return contentOf(t, fsys)
}

func contentOf(t testing.TB, fsys disk.FS) []byte {
	f, err := fsys.Open(dir + FileName)
	require.NoError(t, err)
	data, err := disk.ReadAll(f)
	require.NoError(t, err)
	return data
}

// failEachCall fails each call in turn. Then the power goes, at once or
// after a new process has read the log from the page cache, and so may have acknowledged all of it.
func failEachCall(t *testing.T, seeds uint64, grow func(disk.FS, int) (int, error), count int, check func(fsys disk.FS, acknowledged int, run string)) {
	for call, failed := 1, true; failed; call++ {
		for seed := range seeds {
			memory, calls := created(t), 0
			acknowledged, err := grow(memory.Mount(func(string, string) error {
				if calls++; calls == call {
					return []error{syscall.EIO, disk.ErrOffline}[seed%2]
				}
				return nil
			}), count)
			failed = err != nil
			if seed%4 >= 2 {
				acknowledged, err = grow(memory.Mount(nil), 0)
				require.NoError(t, err)
			}
			memory.LosePower(rand.New(rand.NewPCG(seed, 0)))
			check(memory.Mount(nil), acknowledged, fmt.Sprintf("call %d, seed %d", call, seed))
		}
	}
}

func TestNoFailedCallLosesAnEntry(t *testing.T) {
	t.Parallel()
	failEachCall(t, 20, grow, 9, func(fsys disk.FS, acknowledged int, run string) {
		stored, err := Read(fsys, dir)
		require.NoError(t, err, "a torn write is not damage: %s", run)
		require.GreaterOrEqual(t, len(stored.Entries), acknowledged, run)
		for i, entry := range logOf(len(stored.Entries)).Entries {
			require.Equal(t, entry.GetData(), stored.Entries[i].GetData())
		}
	})
}

func TestDamageIsNeverTakenForATornTail(t *testing.T) {
	t.Parallel()
	const count = 4
	file := fileOf(t, count)
	used, flipped := len(WithoutFiller(file)), slices.Clone(file)
	for at := range used {
		copy(flipped, file[:used])
		flipped[at] ^= 0x10
		p, err := parse(flipped)
		if at < firstFrameOffset {
			require.NoError(t, err, "the header has a second copy")
			require.Len(t, p.Entries, count)
		} else {
			require.ErrorIs(t, err, ErrDamaged, "byte %d", at)
			require.Equal(t, []peer.ID{1, 2, 3}, p.Members.Voters)
		}
		_, err = parse(file[:at])
		require.ErrorIs(t, err, ErrDamaged, "cut at %d", at)
	}
	require.True(t, bytes.Equal(file[used:], flipped[used:]), "each round had the same filler")
}

func TestLaterEntriesReplaceConflictingOnes(t *testing.T) {
	fsys := created(t).Mount(nil)
	l, _, err := Open(fsys, dir)
	require.NoError(t, err)
	require.NoError(t, l.Append(logOf(5)))
	other := logOf(1)
	other.Term, other.Base.Index, other.Entries[0].Term = 2, 3, new(uint64(2))
	require.NoError(t, l.Append(other))
	stored, err := Read(fsys, dir)
	require.NoError(t, err)
	require.Equal(t, Position{Term: 2, Index: 4}, stored.Last())
}

// FuzzParse takes its input as a file, and as the body of a frame that has passed its checksum.
func FuzzParse(f *testing.F) {
	var encoded bytes.Buffer
	sample := logOf(2)
	require.NoError(f, sample.Encode(&encoded))
	f.Add(encoded.Bytes())
	f.Add(fileOf(f, 3))
	version1, err := os.ReadFile("testdata/version1.log")
	require.NoError(f, err)
	f.Add(version1)
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parse(data); err == nil {
			require.NoError(t, p.Validate())
		}
		if part, err := Decode(data); err == nil {
			whole := logOf(2)
			_, _, _ = part.Validate(), whole.extend(part), whole.Validate()
		}
	})
}
