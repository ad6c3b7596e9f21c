package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func forkOf(t *testing.T, parent *Store, point uint64) *Store {
	offer, child := filepath.Join(t.TempDir(), "offer"), openStore(t, t.TempDir(), parent.opts)
	require.NoError(t, errors.Join(parent.Lend(point, offer), child.Adopt(3, offer), os.RemoveAll(offer)))
	require.NoError(t, child.Adopt(3, offer), "a replay skips it")
	return child
}

func reopen(t *testing.T, store *Store) *Store {
	require.NoError(t, store.Close())
	return openStore(t, store.dir, store.opts)
}

func allocatedBytes(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

// relative is a volume with its log, and a twin that shares nothing.
type relative struct {
	store, twin *Store
	steps       []func(*Store) error
	done        int
}

func TestForksSeeOnlyTheirOwnWritesWhateverBecomesOfTheirRelatives(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			keepInMemory(t)
			r := rand.New(rand.NewPCG(seed, 5))
			born := func(store, twin *Store) *relative {
				steps, _ := withPoints(r, store.Index(), 120)
				return &relative{store: store, twin: twin, steps: steps}
			}
			family := []*relative{born(openStore(t, t.TempDir(), Options{}), openStore(t, t.TempDir(), Options{}))}
			for range 120 {
				at := r.IntN(len(family))
				switch v, dice := family[at], r.IntN(20); {
				case dice < 9:
					for end := min(v.done+r.IntN(12), len(v.steps)); v.done < end; v.done++ {
						require.NoError(t, errors.Join(v.steps[v.done](v.store), v.steps[v.done](v.twin)))
					}
				case dice < 12:
					require.NoError(t, v.store.Checkpoint())
				case dice < 14: // a crash
					v.store = reopen(t, v.store)
					for _, step := range v.steps[:v.done] {
						require.NoError(t, step(v.store))
					}
				case dice < 15 && v.twin.Index() > 0:
					require.NoError(t, v.store.Restore(snapshotOf(t, v.twin)))
				case dice < 16 && len(family) > 1:
					require.NoError(t, errors.Join(v.store.Close(), os.RemoveAll(v.store.dir)))
					family = slices.Delete(family, at, at+1)
				case len(family) < 4:
					if points, _ := v.store.Points(); len(points) > 0 {
						point := points[r.IntN(len(points))]
						child := forkOf(t, v.store, point)
						require.Equal(t, contentsAt(t, v.twin, point)[1:], contents(t, child)[1:])
						family = append(family, born(child, copyBySnapshot(t, child)))
					}
				}
				other := family[r.IntN(len(family))]
				require.NoError(t, other.store.Scrub(io.Discard))
				require.Equal(t, contents(t, other.twin), contents(t, other.store))
			}
		})
	}
}

func snapshotOf(t *testing.T, store *Store) io.Reader {
	var stream bytes.Buffer
	require.NoError(t, store.Scrub(&stream))
	return &stream
}

func TestRoomComesBackOnceEitherSideIsGone(t *testing.T) {
	const blocks, size = 1000, 1000 * blockBytes
	parent := openStore(t, t.TempDir(), Options{})
	rewrite(t, parent, blocks)
	point := mark(t, parent)
	first := forkOf(t, parent, point)
	require.Zero(t, allocatedBytes(t, blocksPath(first.dir, 0)))
	rewrite(t, parent, blocks)
	second := forkOf(t, parent, mark(t, parent))
	require.NoError(t, parent.Checkpoint())
	require.InDelta(t, 2*size, allocatedBytes(t, blocksPath(parent.dir, 0)), size/10)

	require.NoError(t, errors.Join(first.Close(), os.RemoveAll(first.dir)))
	rewrite(t, parent, blocks)
	mark(t, parent)
	require.NoError(t, parent.Checkpoint())
	require.InDelta(t, 2*size, allocatedBytes(t, blocksPath(parent.dir, 0)), size/10)

	require.NoError(t, errors.Join(parent.Close(), os.RemoveAll(parent.dir), second.Checkpoint(), second.Scrub(io.Discard)))
	require.InDelta(t, size, allocatedBytes(t, borrowedPath(second.dir, 0, 0)), size/10)
}

func TestAForkWithoutAnOfferIsDamaged(t *testing.T) {
	require.ErrorIs(t, openStore(t, t.TempDir(), Options{}).Adopt(3, t.TempDir()), ErrCorrupt)
}

func TestNewVolumesShareTheStock(t *testing.T) {
	source, path, missed := t.TempDir(), filepath.Join(t.TempDir(), "stock"), 0
	stock, common := OpenStock(path, func() { missed++ }), randomBytes(1<<20+100)
	var whole *Store
	fetch := func(_ context.Context, id BlockID) ([]byte, error) { return whole.ReadBlock(id) }
	batch := appendOp(nil, fileAttr(2))
	for i, block := range slices.Collect(slices.Chunk(common, blockBytes)) {
		batch = appendOp(batch, op{kind: opBlock, inode: 2, block: uint64(i), bytes: block})
	}
	fill := func() *Store {
		store := openStore(t, t.TempDir(), Options{Stock: stock, FetchBlock: fetch})
		require.NoError(t, errors.Join(store.Apply(1, batch), store.Checkpoint()))
		return store
	}
	restock := func(content []byte) {
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(source, "file"), content, 0o600), stock.Fill(source)))
	}
	whole = fill()
	restock(common)
	changed, sharer := fill(), fill()
	require.Equal(t, 1, missed)
	require.Less(t, allocatedBytes(t, blocksPath(sharer.dir, 0)), int64(64<<10))
	rewrite(t, changed, 200)
	require.NoError(t, errors.Join(changed.Checkpoint(), sharer.Restore(snapshotOf(t, whole))))
	require.Less(t, allocatedBytes(t, blocksPath(sharer.dir, 1)), int64(64<<10), "a copy shares too")

	flipByte(t, path, 5*blockBytes)
	wary := fill()
	wary.opts.FetchBlock = nil
	require.NoError(t, wary.Scrub(io.Discard), "it has its own copy of the damaged block")
	restock(randomBytes(1 << 20))
	require.NoError(t, sharer.Scrub(io.Discard))
	sharer.opts.FetchBlock = nil
	sharer = reopen(t, sharer)
	require.NoError(t, sharer.Scrub(io.Discard), "its stock is mended")
	require.Equal(t, contents(t, whole), contents(t, sharer))
}
