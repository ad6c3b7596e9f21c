package image

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// heap is the plain twin of an image: the seed of each page's content.
type heap struct {
	t     testing.TB
	dir   string
	ref   Ref
	seeds map[uint64]uint64
	isHot func(page uint64) (hot, later bool)
	opts  Options // of a save's base
}

func newHeap(t testing.TB, pages int) *heap {
	return newHeapWith(t, pages, func(page uint64) (hot, later bool) { return page%100 == 0, false })
}

func newHeapWith(t testing.TB, pages int, isHot func(page uint64) (hot, later bool)) *heap {
	h := &heap{isHot: isHot, t: t, dir: filepath.Join(t.TempDir(), "stack", "part"), seeds: map[uint64]uint64{}}
	changed := make([]uint64, pages)
	for i := range changed {
		changed[i] = uint64(i + i/64) // a hole after every 64 pages, as in V8's heap
	}
	h.save(changed)
	return h
}

// pageOf returns random bytes, and zeros after them in some pages.
func pageOf(seed uint64) []byte {
	page := make([]byte, PageSize)
	_, _ = rand.NewChaCha8([32]byte(tableBytes([]span{{Start: BlockID(seed)}, {}}))).Read(page[:PageSize>>(seed%3)])
	return page
}

// written is the Source of a save.
type written map[BlockID][]byte

func (w written) Has(id BlockID) bool { return w[id] != nil }

func (w written) Read(ids []BlockID, use func(page []byte)) error {
	for _, id := range ids {
		use(w[id])
	}
	return nil
}

// save writes an image in which these pages are new.
func (h *heap) save(changed []uint64) {
	var base *Image
	wasHot := map[uint64]bool{}
	if !h.ref.IsZero() {
		base = h.open(h.opts)
		defer base.Close()
		for _, page := range base.Memories[0].Hot {
			wasHot[page.Page] = true
		}
	}
	w, err := NewWriter(h.t.Context(), h.dir, base, Options{CopyFreeBytes: h.opts.CopyFreeBytes})
	require.NoError(h.t, err)
	defer w.Close()
	fresh, source := map[uint64]bool{}, written{}
	firstSize := rand.Uint64N(3)
	for i, page := range changed { // the sizes take turns, so that a save's total is not left to chance
		h.seeds[page], fresh[page] = 3*rand.Uint64N(1<<60)+(firstSize+uint64(i))%3, true
	}
	var m Memory
	for _, page := range slices.Sorted(maps.Keys(h.seeds)) {
		var e Extent
		hot, later := h.isHot(page)
		switch {
		case !fresh[page]:
			e, _ = base.Memories[0].At(page)
		case wasHot[page]:
			e.ID = w.AppendHot(pageOf(h.seeds[page]))
		default:
			content := pageOf(h.seeds[page])
			if e.ID, err = w.Append(content); hot {
				source[e.ID] = content
			}
			require.NoError(h.t, err)
		}
		if m.Add(page, e.ID, 1); hot {
			m.Hot = append(m.Hot, HotPage{Page: page, ID: e.ID, Later: later})
		}
	}
	w.TakeFrom(source)
	h.ref, err = w.Commit(Content{Meta: []byte("meta"), Memories: []Memory{m}})
	require.NoError(h.t, err)
}

func (h *heap) change(pages int) {
	all := slices.Collect(maps.Keys(h.seeds))
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	h.save(all[:pages])
}

func (h *heap) open(opts Options) *Image {
	img, err := Open(h.dir, h.ref, opts)
	require.NoError(h.t, err)
	return img
}

// read reads the whole image in dir. It may fail, but whatever it gets must be right.
func (h *heap) read(dir string, opts Options) error {
	img, err := Open(dir, h.ref, opts)
	if err != nil {
		return err
	}
	defer img.Close()
	m := img.Memories[0]
	require.Equal(h.t, "meta", string(img.Meta))
	require.Len(h.t, h.seeds, m.Pages())
	var spans []span
	for _, e := range m.Extents {
		spans = append(spans, e.blocks())
	}
	numbers := slices.Sorted(maps.Keys(h.seeds))
	err = img.eachPage(h.t.Context(), pace.Fault, spans, func(id BlockID, page []byte) error {
		e, _ := m.At(numbers[0])
		require.True(h.t, e.ID == id && bytes.Equal(pageOf(h.seeds[numbers[0]]), page))
		numbers = numbers[1:]
		return nil
	})
	if err != nil {
		return err
	}
	if err := h.load(img); err != nil {
		return err
	}
	var hot []byte
	for piece := range img.hot.pieces {
		pages, err := unpackHot(h.t.Context(), img, piece)
		if err != nil {
			return err
		}
		hot = append(hot, pages.Bytes...)
		pages.Release()
	}
	for _, later := range []bool{false, true} {
		for _, page := range img.HotPages(later) {
			require.True(h.t, bytes.Equal(pageOf(h.seeds[page.Page]), hot[:PageSize]))
			hot = hot[PageSize:]
		}
	}
	return nil
}

func unpackHot(ctx context.Context, img *Image, index int) (Pages, error) {
	piece, err := img.ReadHot(ctx, pace.WorkingSet, index)
	if err != nil {
		return Pages{}, err
	}
	defer piece.Release()
	return piece.Unpack(ctx)
}

func (h *heap) tidyUp(dir string) {
	require.NoError(h.t, Prune(dir, Options{}, h.ref))
	require.NoError(h.t, Compact(h.t.Context(), dir, h.ref, Options{}))
}

// countingConn counts what the sender writes.
type countingConn struct {
	net.Conn
	written int
}

func (c *countingConn) Write(b []byte) (int, error) {
	c.written += len(b)
	return c.Conn.Write(b)
}

func (h *heap) copyTo(dir string) (sentBytes int) { return h.copyAs(PacksAll, dir) }

func (h *heap) copyAs(packs Packing, dir string) (sentBytes int) {
	near, far := net.Pipe()
	received := make(chan error)
	go func() {
		defer far.Close()
		received <- Receive(h.t.Context(), far, packs, dir, h.ref, Options{})
	}()
	conn := &countingConn{Conn: near}
	err := Send(h.t.Context(), conn, h.dir, h.ref, Options{})
	near.Close()
	require.NoError(h.t, errors.Join(err, <-received))
	return conn.written
}

func files(t testing.TB, dir, suffix string) (paths []string, totalBytes int) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+suffix))
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		totalBytes += int(info.Size())
	}
	return paths, totalBytes
}

func flipBit(t testing.TB, path string, offset int) {
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	b[offset] ^= 1 << rand.N(8)
	require.NoError(t, os.WriteFile(path, b, 0o600))
}

func TestDiskUseDoesNotGrowWithCycles(t *testing.T) {
	const pages = 3000
	h, standby := newHeap(t, pages), t.TempDir()
	h.copyTo(standby)
	for cycle := range 40 {
		h.change(1 + rand.N(200))
		h.tidyUp(h.dir)
		if cycle%3 != 0 { // a standby may miss some images
			require.Less(t, h.copyTo(standby), 500*PageSize, "only the changes travel")
			h.tidyUp(standby)
		}
		for _, dir := range []string{h.dir, standby} {
			layers, size := files(t, dir, layerSuffix)
			require.LessOrEqual(t, len(layers), tidy.smallLayers)
			require.Less(t, size, (pages*11/10+slackSlots+len(layers))*blockBytes)
		}
	}
	h.copyTo(standby)
	require.NoError(t, h.read(h.dir, Options{}))
	require.NoError(t, h.read(standby, Options{}))
}

func TestSavesBoundTheLayersWithoutCompaction(t *testing.T) {
	h := newHeap(t, 500)
	for range overdue.smallLayers + 10 {
		h.change(2)
		img := h.open(Options{})
		require.LessOrEqual(t, len(img.layers), overdue.smallLayers+1)
		img.Close()
	}
	require.NoError(t, h.read(h.dir, Options{}))
}

func TestDamageIsNeverAWrongPage(t *testing.T) {
	damages := map[string]func(t *testing.T, path string){
		"missing":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
		"emptied":   func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 0)) },
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 1000)) },
		"flipped":   func(t *testing.T, path string) { flipBit(t, path, rand.N(200)) },
		"foreign": func(t *testing.T, path string) {
			other, _ := files(t, newHeap(t, 300).dir, filepath.Ext(path))
			require.NoError(t, os.Rename(other[0], path))
		},
	}
	for name, damage := range damages {
		for _, suffix := range []string{manifestSuffix, layerSuffix, hotSuffix} {
			t.Run(name+suffix, func(t *testing.T) {
				h := newHeap(t, 300)
				paths, _ := files(t, h.dir, suffix)
				damage(t, paths[0])
				if err := h.read(h.dir, Options{}); suffix == hotSuffix && Has(h.dir, h.ref) {
					require.NoError(t, err, "the layers have the same pages")
				} else {
					require.ErrorIs(t, err, ErrUnusable)
				}
			})
		}
	}
}

func TestAnOlderImageUnderTheNewNameIsRefused(t *testing.T) {
	h := newHeap(t, 300)
	older := h.ref
	h.change(1)
	require.NoError(t, os.Rename(filepath.Join(h.dir, older.Name+manifestSuffix), filepath.Join(h.dir, h.ref.Name+manifestSuffix)))
	require.ErrorIs(t, h.read(h.dir, Options{}), ErrUnusable)
	_, err := Open(h.dir, Ref{Name: "../other"}, Options{})
	require.ErrorIs(t, err, ErrUnusable)
}

func TestADamagedBlockIsHealedFromTheStandby(t *testing.T) {
	h, standby := newHeap(t, 300), t.TempDir()
	h.copyTo(standby)
	layers, _ := files(t, h.dir, layerSuffix)
	flipBit(t, layers[0], 7*blockBytes+99)
	fetch := func(shift BlockID) Options {
		return Options{FetchBlock: func(ctx context.Context, ref Ref, id BlockID) ([]byte, error) {
			return ReadBlock(ctx, standby, ref, id+shift)
		}}
	}
	require.ErrorIs(t, h.read(h.dir, fetch(1)), ErrUnusable, "another block is no substitute")
	require.NoError(t, h.read(h.dir, fetch(0)))
	require.NoError(t, h.read(h.dir, Options{}), "the block was mended")
}

func TestNothingIsDeletedUnderAnOpenImage(t *testing.T) {
	h := newHeap(t, 1000)
	h.change(900)
	img := h.open(Options{})
	before, _ := files(t, h.dir, "")
	require.NoError(t, Prune(h.dir, Options{}))
	require.NoError(t, Compact(t.Context(), h.dir, h.ref, Options{}))
	after, _ := files(t, h.dir, "")
	require.Equal(t, before, after)

	img.Close()
	require.NoError(t, Prune(h.dir, Options{}))
	after, _ = files(t, h.dir, "")
	require.Empty(t, after)
}

func TestACancelledSaveLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	w, err := NewWriter(ctx, dir, nil, Options{})
	require.NoError(t, err)
	_, err = w.Append(pageOf(1))
	require.NoError(t, err)
	cancel()
	_, err = w.Commit(Content{})
	require.ErrorIs(t, err, context.Canceled)
	w.Close()
	left, _ := files(t, dir, "")
	require.Empty(t, left)
}

func TestOnlyTheOwnerCanReadImages(t *testing.T) {
	h := newHeap(t, 10)
	paths, _ := files(t, h.dir, "")
	for _, path := range append(paths, h.dir, filepath.Dir(h.dir)) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
	}
}

func TestStreamsComeBackExactly(t *testing.T) {
	for _, size := range []int{0, 1, PageSize, 3*writeBytes + 17} {
		dir, want := t.TempDir(), bytes.Repeat(pageOf(1)[:999], size/999+1)[:size]
		ref, err := WriteStream(t.Context(), dir, bytes.NewReader(want), Options{})
		require.NoError(t, err)
		var got bytes.Buffer
		require.NoError(t, ReadStream(t.Context(), dir, ref, &got, Options{}))
		require.True(t, bytes.Equal(want, got.Bytes()))
	}
}

// FuzzManifest puts valid checksums on arbitrary tables, so that it reaches the checks behind them.
func FuzzManifest(f *testing.F) {
	content := Content{Memories: []Memory{{Extents: []Extent{{Page: 1, ID: 5, Count: 3}}, Hot: []HotPage{{Page: 1, ID: 5}}}}}
	f.Add(content.encode(), appendSections(nil, tableBytes([]layer{{1, 3}}), tableBytes([]run{{ID: 5, Count: 3}}), tableBytes([]uint64{99})))
	f.Add(content.encode(), appendSections(nil, nil, nil, nil, tableBytes([]hotFile{{Bytes: 99}}), tableBytes([]hotPlace{{Size: 99}})))
	f.Fuzz(func(t *testing.T, content, placed []byte) {
		_, _ = decodeManifest(slices.Clone(content))
		sum := digest(placed)
		m, err := decodeManifest(appendSections(nil, []byte(magic), content, placed, sum[:]))
		if err != nil {
			return
		}
		c, err := decodeContent(m.content, Ref{Digest: digest(content)})
		if err != nil {
			return
		}
		held, _ := m.placement.split(c.liveBlocks())
		for _, r := range held {
			require.LessOrEqual(t, uint64(r.Slot)+uint64(r.Count), m.placement.layers[r.Layer].Slots)
		}
	})
}

// FuzzReceive replays a transfer with other bytes. What it accepts must be the image.
func FuzzReceive(f *testing.F) {
	h := newHeap(f, 3)
	img := h.open(Options{})
	defer img.Close()
	var sent bytes.Buffer
	var replies bytes.Buffer
	require.NoError(f, writeMessages(bufio.NewWriter(&replies), []byte(recordsTag), tableBytes(img.hot.placed()), tableBytes(img.liveBlocks()), nil))
	require.NoError(f, img.send(f.Context(), bufio.NewReadWriter(bufio.NewReader(&replies), bufio.NewWriterSize(&sent, 1))))
	f.Add(sent.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		dir, peer := t.TempDir(), bufio.NewReadWriter(bufio.NewReader(bytes.NewReader(stream)), bufio.NewWriter(io.Discard))
		if err := Receive(t.Context(), peer, PacksAll, dir, h.ref, Options{}); err == nil {
			require.NoError(t, (&heap{t: t, ref: h.ref, seeds: h.seeds}).read(dir, Options{}))
		} else {
			require.False(t, Has(dir, h.ref) || bytes.Equal(stream, sent.Bytes()))
		}
	})
}

// BenchmarkOpen opens the index of a 2 GB heap in which 2,000 scattered pages have changed.
func BenchmarkOpen(b *testing.B) {
	h := newHeap(b, 2<<30/PageSize)
	h.change(2000)
	for b.Loop() {
		h.open(Options{}).Close()
	}
}
