package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func contentsAt(t *testing.T, store *Store, point uint64) []string {
	snap, err := store.At(point)
	require.NoError(t, err)
	return contentsOf(t, snap)
}

// withPoints puts marks, drops and rewinds among batches. Step i has index base+i+1, and is followed by kept[i].
func withPoints(r *rand.Rand, base uint64, length int) (steps []func(*Store) error, kept [][]uint64) {
	var points []uint64
	for i, batch := range randomHistory(r, length) {
		index, keep := base+uint64(i+1), slices.Clone(points)
		step := func(s *Store) error { return s.Retain(index, keep) }
		switch dice := r.IntN(20); {
		case dice < 2:
			keep = append(keep, index)
		case dice < 4:
			keep = slices.DeleteFunc(append(keep, index), func(uint64) bool { return r.IntN(4) == 0 })
		case dice < 5:
			to := append(keep, 0)[r.IntN(len(keep)+1)]
			step = func(s *Store) error { return s.Rewind(index, to) }
		default:
			step = func(s *Store) error { return s.Apply(index, withItsFiles(batch)) }
		}
		points, steps, kept = keep, append(steps, step), append(kept, keep)
	}
	return steps, kept
}

// withItsFiles makes a batch fit any earlier state, in which its files may not exist.
func withItsFiles(batch []byte) (fitted []byte) {
	ops, _ := decodeBatch(batch)
	for _, o := range ops {
		if o.kind == opBlock {
			fitted = appendOp(fitted, fileAttr(o.inode))
		}
		fitted = appendOp(fitted, o)
	}
	return fitted
}

// Replicas take turns to apply the log, to crash, and to catch up from one that may itself have caught up.
func TestEveryReplicaHasEveryPointHoweverItCaughtUp(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			keepInMemory(t)
			r, base := rand.New(rand.NewPCG(seed, 3)), []uint64{0, 1<<32 - 150}[seed%2]
			steps, kept := withPoints(r, base, 300)
			twin, want := openStore(t, t.TempDir(), Options{}), map[uint64][]string{}
			for _, step := range steps {
				require.NoError(t, step(twin))
				want[twin.Index()] = contents(t, twin)
			}
			stores := make([]*Store, 4)
			for i := range stores {
				stores[i] = openStore(t, t.TempDir(), Options{})
			}
			for stores[0].Index() < twin.Index() {
				at := r.IntN(len(stores))
				to, from := stores[at], stores[r.IntN(len(stores))]
				switch dice, has := r.IntN(20), max(to.Index(), base); {
				case dice < 6:
					for _, step := range steps[has-base:][:min(1+r.IntN(15), len(steps[has-base:]))] {
						require.NoError(t, step(to))
					}
				case dice < 7 && from.Index() > has:
					stores[at] = copyBySnapshot(t, from)
				case dice < 9:
					require.NoError(t, to.Checkpoint())
				case dice < 10:
					require.NoError(t, to.Close())
					stores[at] = openStore(t, to.dir, Options{})
				default:
					since := has - min(has-base, uint64(r.IntN(2)*r.IntN(30)))
					if diff, err := from.Diff(since); !errors.Is(err, errors.ErrUnsupported) {
						require.NoError(t, errors.Join(err, diff.Close(), to.Patch(diffOf(t, from, since))))
					}
				}
				if store := stores[at]; store.Index() > 0 && r.IntN(4) == 0 {
					points, err := store.Points()
					require.NoError(t, errors.Join(err, store.Scrub(io.Discard)))
					require.ElementsMatch(t, kept[store.Index()-base-1], points)
					require.Equal(t, want[store.Index()], contents(t, store))
					for _, point := range points {
						require.Equal(t, want[point], contentsAt(t, store, point))
					}
				}
			}
			last := stores[0]
			require.NoError(t, errors.Join(last.Rewind(last.Index()+1, 0), last.Retain(last.Index()+1, nil), last.Checkpoint()))
			require.Zero(t, last.HistoryBytes()+int64(usedSlots(t, last)), "blocks have leaked")
		})
	}
}

// rewrite fills the first blocks of one file, and mark keeps the result with the given points.
func rewrite(t *testing.T, store *Store, blocks uint64) {
	batch := appendOp(nil, fileAttr(2))
	for block := range blocks {
		batch = appendOp(batch, op{kind: opBlock, inode: 2, block: block, bytes: randomBytes(blockBytes)})
	}
	require.NoError(t, store.Apply(store.Index()+1, batch))
}

func mark(t *testing.T, store *Store, with ...uint64) uint64 {
	index := store.Index() + 1
	require.NoError(t, store.Retain(index, append(with, index)))
	return index
}

func TestRewindBringsFilesBackAndCanBeUndone(t *testing.T) {
	f := newFixture(t)
	f.write("file", randomBytes(2<<20))
	then, first := describe(t, f.dir), mark(t, f.store)
	f.write("file", randomBytes(1<<20))
	f.write("later", []byte("x"))
	now, second := describe(t, f.dir), mark(t, f.store, first)
	lastInode := f.store.state.LastInode
	for _, to := range []uint64{first, second, first} {
		require.NoError(t, f.store.Rewind(f.store.Index()+1, to))
		f.sleep()
		require.Equal(t, map[uint64]map[string]string{first: then, second: now}[to], describe(t, f.dir))
		require.Equal(t, lastInode, f.store.state.LastInode)
		f.write("file", randomBytes(2<<20))
		f.sleep()
	}
}

func TestPointsShareBlocksAlsoInACopy(t *testing.T) {
	store := openStore(t, t.TempDir(), Options{})
	rewrite(t, store, 1024)
	first := mark(t, store)
	rewrite(t, store, 1)
	fork := mark(t, store, first)
	require.NoError(t, store.Apply(fork+1, appendOp(nil, op{kind: opFree, inode: 2})))
	emptied := mark(t, store, first, fork)
	require.NoError(t, store.Rewind(emptied+1, fork))
	rewrite(t, store, 256)
	last := mark(t, store, first, emptied)

	for _, s := range []*Store{store, copyBySnapshot(t, store)} {
		require.Less(t, diskBytes(t, s), int64(6<<20))
		sizes, err := s.SumPoints([]uint64{last, emptied, first})
		require.NoError(t, err)
		require.InDelta(t, 1<<20, sizes[2], 64<<10)
		require.Less(t, sizes[1], int64(64<<10))
		require.NoError(t, errors.Join(s.Retain(last+1, []uint64{last}), s.Checkpoint()))
		require.Equal(t, sizes[0], s.HistoryBytes())
		require.Less(t, diskBytes(t, s), int64(4<<20+512<<10))
	}
}

func follow(t *testing.T, follower, store *Store, from, to uint64) (bytesSent int64) {
	delta, err := store.Between(from, to)
	require.NoError(t, err)
	var stream bytes.Buffer
	bytesSent, err = delta.WriteTo(&stream)
	require.NoError(t, errors.Join(err, delta.Close(), follower.Follow(&stream, to)))
	require.Equal(t, contentsAt(t, store, to)[1:], contents(t, follower)[1:])
	return bytesSent
}

func TestDeltaHasOnlyTheBlocksThatDiffer(t *testing.T) {
	store, follower := openStore(t, t.TempDir(), Options{}), openStore(t, t.TempDir(), Options{})
	rewrite(t, store, 600)
	first := mark(t, store)
	rewrite(t, store, 3)
	second := mark(t, store, first)
	follow(t, follower, store, 0, second)
	require.Less(t, follow(t, follower, store, second, first), int64(4*blockBytes))
	_, err := store.At(second + 1)
	require.ErrorIs(t, err, ErrNoPoint)
}

func TestDeltasLeadFromAnyPointToAnyOtherAndOnIntoALog(t *testing.T) {
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 4))
		store, follower := openStore(t, t.TempDir(), Options{}), openStore(t, t.TempDir(), Options{})
		var points []uint64
		for i, batch := range randomHistory(r, 120) {
			require.NoError(t, store.Apply(store.Index()+1, batch))
			if i%10 == 0 {
				points = append(points, mark(t, store, points...))
			}
		}
		var at uint64
		for range 10 {
			to := points[r.IntN(len(points))]
			follow(t, follower, store, at, to)
			at = to
		}
		filled := &testLog{store: openStore(t, t.TempDir(), Options{})}
		require.NoError(t, follower.CopyTo(t.Context(), filled))
		require.Equal(t, contentsAt(t, store, at)[1:], contents(t, filled.store)[1:])
	}
}

func TestScrubMendsABlockThatOnlyAPointHas(t *testing.T) {
	store := openStore(t, t.TempDir(), Options{})
	rewrite(t, store, 8)
	mark(t, store)
	rewrite(t, store, 8)
	other, fetches := copyBySnapshot(t, store), 0
	store.opts.FetchBlock = func(_ context.Context, id BlockID) ([]byte, error) {
		fetches++
		return other.ReadBlock(id)
	}
	flipByte(t, blocksPath(store.dir, 0), 3*blockBytes)
	require.NoError(t, errors.Join(store.Scrub(io.Discard), store.Scrub(io.Discard)))
	require.Equal(t, 1, fetches)
}

func FuzzRestorePoints(f *testing.F) {
	f.Add([]byte{sectionMark, 1, 2, 0, 0}, sampleBatch(), []byte{retainMark, 1}, []byte{sectionMark, 2, 2, 2, 1}, []byte{retainMark, 2})
	f.Fuzz(func(t *testing.T, a, b, c, d, e []byte) {
		var stream bytes.Buffer
		out := frameWriter{w: &stream}
		for _, body := range [][]byte{{historyVersion, 2, 16: 0}, a, b, c, d, e, {0, 5, 8: 0}} {
			out.frame(slices.Clone(body))
		}
		store := openStore(t, t.TempDir(), Options{})
		if store.Restore(&stream) != nil {
			require.Zero(t, store.Index())
		}
	})
}
