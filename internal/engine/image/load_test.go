package image

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// load has two targets want all pages, as forks do, and checks that each gets each once.
func (h *heap) load(img *Image) error {
	var wants []Want
	for _, e := range img.Memories[0].Extents {
		wants = append(wants, Want{e, 0}, Want{e, 1})
	}
	var got sync.Map
	err := img.Load(h.t.Context(), pace.WorkingSet, wants, func(target int, page uint64, content []byte) error {
		for ; len(content) > 0; page, content = page+1, content[PageSize:] {
			_, again := got.LoadOrStore([2]uint64{uint64(target), page}, true)
			assert.True(h.t, !again && bytes.Equal(pageOf(h.seeds[page]), content[:PageSize]), "page %d", page)
		}
		return nil
	})
	count := 0
	for range got.Range {
		count++
	}
	require.True(h.t, err != nil || count == 2*len(h.seeds), "%d pages came", count)
	return err
}

func TestLayersArePackedAndReadOnceByALoad(t *testing.T) {
	const pages = 3000
	h, standby := newHeap(t, pages), t.TempDir()
	packedBytes := pages * PageSize * 2 / 3 // pageOf leaves five twelfths zeros
	require.Less(t, h.copyTo(standby), packedBytes)
	for _, dir := range []string{h.dir, standby} {
		_, size := files(t, dir, layerSuffix)
		require.Less(t, size, packedBytes)
	}
	img := h.open(Options{})
	defer img.Close()
	require.NoError(t, h.load(img))
	require.Less(t, img.BytesRead(), int64(packedBytes))

	for page := range uint64(60) {
		e, _ := img.Memories[0].At(page)
		at, _ := img.placement.locate(e.ID)
		_, size := img.placement.placeOf(at)
		before := img.BytesRead()
		require.NoError(t, img.readPage(t.Context(), pace.Fault, e.ID, make([]byte, PageSize)))
		require.LessOrEqual(t, int(img.BytesRead()-before), size+2*img.folder.sectorBytes, "a lone page costs its own bytes")
	}
}

func TestALoadMendsEachKindOfRecordWhereItLies(t *testing.T) {
	h, standby := newHeap(t, 300), t.TempDir()
	h.copyTo(standby)
	layers, _ := files(t, h.dir, layerSuffix)
	sound, err := os.ReadFile(layers[0])
	require.NoError(t, err)
	img := h.open(Options{FetchBlock: func(ctx context.Context, ref Ref, id BlockID) ([]byte, error) {
		return ReadBlock(ctx, standby, ref, id)
	}})
	defer img.Close()
	for at := range position(30) {
		offset, size := img.placement.placeOf(at)
		flipBit(t, layers[0], offset+size-1)
	}
	require.NoError(t, h.load(img))
	mended, err := os.ReadFile(layers[0])
	require.NoError(t, err)
	require.True(t, bytes.Equal(sound, mended))
}

func TestALayersIndexAgreesWithAListOfOffsets(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var written layerIndex
		offsets, rawShare := []int{0}, float64(seed%5)/4
		for range 1 + random.IntN(2*layerSlots)%layerSlots>>(seed%3*4) {
			size := blockBytes
			if random.Float64() >= rawShare {
				size = 1 + random.IntN(blockBytes-1)
			}
			written.add(size)
			offsets = append(offsets, offsets[len(offsets)-1]+size)
		}
		slots := len(offsets) - 1
		_, err := newLayerIndex(written.sizes, uint64(slots+1))
		require.Error(t, err)
		x, err := newLayerIndex(written.sizes, uint64(slots))
		require.NoError(t, err)
		require.Equal(t, offsets[slots], x.offsetOf(slots))
		c := x.seek(0)
		for slot := range slots {
			if offset, size := x.next(&c); offset != offsets[slot] || offset+size != offsets[slot+1] || x.offsetOf(slot) != offset {
				t.Fatalf("seed %d: slot %d is misplaced", seed, slot)
			}
		}
	}
}

func TestLoadsBesideAProcessLeaveItSomeCores(t *testing.T) {
	img := newHeap(t, 3000).open(Options{})
	defer img.Close()
	var wants []Want
	for _, e := range img.Memories[0].Extents {
		wants = append(wants, Want{Extent: e})
	}
	var loads sync.WaitGroup
	var copying, pages atomic.Int64
	most := min((3*runtime.NumCPU()+3)/4, 12) // stated here, so that a change of BesideCores cannot loosen it
	callers := most + 2
	for range callers {
		loads.Go(func() {
			assert.NoError(t, img.LoadBeside(t.Context(), pace.WorkingSet, wants, func(_ int, _ uint64, content []byte) error {
				assert.LessOrEqual(t, int(copying.Add(1)), most)
				time.Sleep(time.Millisecond) // the others would come meanwhile
				copying.Add(-1)
				pages.Add(int64(len(content) / PageSize))
				return nil
			}))
		})
	}
	loads.Wait()
	require.EqualValues(t, callers*3000, pages.Load())
}
