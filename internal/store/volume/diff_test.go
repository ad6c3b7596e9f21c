package volume

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/volume/cow"
)

func diffOf(t *testing.T, from *Store, since uint64) *bytes.Buffer {
	diff, err := from.Diff(since)
	require.NoError(t, err)
	defer diff.Close()
	var stream bytes.Buffer
	_, err = diff.WriteTo(&stream)
	require.NoError(t, err)
	return &stream
}

// contents lists all that a store holds, whether or not a name leads to it.
func contents(t *testing.T, store *Store) []string {
	snap, err := store.Snapshot()
	require.NoError(t, err)
	return contentsOf(t, snap)
}

func contentsOf(t *testing.T, snap *Snapshot) (lines []string) {
	defer snap.Close()
	st := snap.state
	lines = append(lines, fmt.Sprint(st.Index, st.LastInode, st.UsedBytes, st.Orphans))
	require.NoError(t, st.file.Tree(st.Table).Walk(snap.eachInode(func(number uint64, n *inode) error {
		if n.mode == 0 || number == rootInode && n.size == 0 {
			return nil
		}
		if lines = append(lines, fmt.Sprint(number, n.attr)); n.isDir() {
			names, err := n.listing()
			lines = append(lines, fmt.Sprint(names))
			return err
		}
		return n.content.Walk(func(first uint64, pointers []cow.Pointer) error {
			for i, p := range pointers {
				if p != (cow.Pointer{}) {
					lines = append(lines, fmt.Sprint("block ", first+uint64(i), p.Sum))
				}
			}
			return nil
		})
	})))
	return lines
}

func fileAttr(number uint64) op {
	return op{kind: opAttr, inode: number, attr: attr{mode: unix.S_IFREG | 0o600, links: 1, size: maxFileBytes}}
}

// randomHistory keeps to a few far-flung blocks and inodes, so that trees grow, shrink, empty and change back.
func randomHistory(r *rand.Rand, length int) (batches [][]byte) {
	var files []uint64
	last, names := uint64(2), map[string]entry{}
	for range length {
		batch := appendOp(nil, op{kind: opAttr, inode: 2, attr: attr{mode: unix.S_IFDIR | 0o700, links: 2, mtimeNS: r.Int64()}})
		if r.IntN(2) == 0 {
			batch = nil
		}
		if len(files) < 2 || r.IntN(10) == 0 {
			last += []uint64{1, 1, 70, 20000}[r.IntN(4)]
			files, batch = append(files, last), appendOp(batch, fileAttr(last))
		}
		at := r.IntN(len(files))
		o := op{inode: files[at], block: []uint64{0, 1, 255, 256, 700, 1 << 16, 1 << 25}[r.IntN(7)] + uint64(r.IntN(2))}
		switch dice := r.IntN(10); {
		case dice < 5:
			o.kind, o.bytes = opBlock, []byte("abc")[:r.IntN(4)]
		case dice < 7:
			o.kind = opCut
		case dice < 8:
			o.kind, files = opFree, append(files[:at], files[at+1:]...)
		default:
			batch = appendOp(batch, op{kind: opAttr, inode: 2, attr: attr{mode: unix.S_IFDIR | 0o700, links: 2}})
			o = op{kind: opEntry, inode: 2, bytes: []byte{'a' + byte(r.IntN(2))}}
			if names[string(o.bytes)] == o.entry {
				o.entry = entryFor(files[at], unix.S_IFREG)
			}
			setEntry(names, string(o.bytes), o.entry)
		}
		batches = append(batches, appendOp(batch, o))
	}
	return batches
}

// Replicas take turns to apply the log, or to catch up from one that may itself have caught up by a diff or a snapshot.
func TestPatchedStoreEqualsOneThatAppliedEveryBatch(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			keepInMemory(t)
			r := rand.New(rand.NewPCG(seed, 2))
			history, base := randomHistory(r, 300), []uint64{0, 1<<32 - 150}[seed%2] // so that the dates wrap around
			twin := openStore(t, t.TempDir(), Options{})
			stores := make([]*Store, 4)
			for i := range stores {
				stores[i] = openStore(t, t.TempDir(), Options{})
			}
			want := map[uint64][]string{}
			for i, batch := range history {
				require.NoError(t, twin.Apply(base+uint64(i+1), batch))
				want[twin.Index()] = contents(t, twin)
			}
			for stores[0].Index() < twin.Index() {
				at := r.IntN(len(stores))
				to, from := stores[at], stores[r.IntN(len(stores))]
				switch dice, has := r.IntN(20), max(to.Index(), base); {
				case dice < 6:
					for i := has - base; i < min(has-base+uint64(1+r.IntN(15)), uint64(len(history))); i++ {
						require.NoError(t, to.Apply(base+i+1, history[i]))
					}
				case dice < 7 && from.Index() > has:
					stores[at] = copyBySnapshot(t, from)
				case dice < 8:
					require.NoError(t, errors.Join(to.Checkpoint(), to.Close()))
					stores[at] = openStore(t, to.dir, Options{})
				default:
					stream := diffOf(t, from, has-min(has-base, uint64(r.IntN(2)*r.IntN(9))))
					stream.WriteString("what follows")
					require.NoError(t, to.Patch(stream))
					require.Equal(t, "what follows", stream.String())
					require.GreaterOrEqual(t, to.Index(), from.Index())
				}
				if index := stores[at].Index(); index > 0 {
					require.Equal(t, want[index], contents(t, stores[at]))
				}
			}
		})
	}
}

// twoStores returns a store with many blocks in one file, and its copy.
func twoStores(t *testing.T, blocks int) (from, to *Store) {
	from = openStore(t, t.TempDir(), Options{})
	batch := appendOp(nil, fileAttr(2))
	for block := range uint64(blocks) {
		batch = appendOp(batch, op{kind: opBlock, inode: 2, block: block, bytes: randomBytes(64)})
	}
	require.NoError(t, from.Apply(1, batch))
	return from, copyBySnapshot(t, from)
}

func writeOneBlock(t *testing.T, store *Store, index uint64) {
	require.NoError(t, store.Apply(index, appendOp(nil, op{kind: opBlock, inode: 2, block: index, bytes: randomBytes(blockBytes)})))
}

func TestDiffCostsWhatChanged(t *testing.T) {
	from, to := twoStores(t, 4096)
	writeOneBlock(t, from, 1000)
	stream := diffOf(t, from, 1)
	require.Less(t, stream.Len(), blockBytes+256)
	require.NoError(t, to.Patch(stream))
	require.Equal(t, contents(t, from), contents(t, to))
}

func TestBadDiffIsNeverCheckpointed(t *testing.T) {
	from, to := twoStores(t, 8)
	before := contents(t, to)
	writeOneBlock(t, from, 2)
	good := diffOf(t, from, 1).Bytes()
	for cut := 0; cut < len(good); cut += 1 + (len(good)-cut)/8 {
		require.Error(t, to.Patch(bytes.NewReader(good[:cut])))
		_ = to.Checkpoint()
		require.NoError(t, to.Close())
		to = openStore(t, to.dir, Options{})
		require.Equal(t, before, contents(t, to))
	}
}

func TestNoDiffReachesBackToUndatedBlocks(t *testing.T) {
	from, to := twoStores(t, 8)
	writeOneBlock(t, from, 5)
	require.NoError(t, to.Patch(diffOf(t, from, 1)))
	require.NoError(t, errors.Join(from.Checkpoint(), from.Close()))
	var c checkpoint
	path := filepath.Join(from.dir, checkpointName)
	require.NoError(t, checkpointFormat.Load(path, &c))
	require.NoError(t, undatedFormat.Save(path, c))

	for index := uint64(6); index < 8; index++ {
		from = openStore(t, from.dir, Options{})
		writeOneBlock(t, from, index)
		_, err := from.Diff(4)
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.NoError(t, to.Patch(diffOf(t, from, 5)))
		require.Equal(t, contents(t, from), contents(t, to))
		require.NoError(t, errors.Join(from.Checkpoint(), from.Close()))
	}
}
