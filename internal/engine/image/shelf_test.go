package image

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func openOnOwnShelf(h *heap, windows int) *Image {
	img := h.open(Options{})
	img.shelf = &windowShelf{slab: slab{bytes: windows * unitsFor(WindowPages*blockBytes) * unitBytes}}
	return img
}

func blockOf(img *Image, page uint64) BlockID {
	e, _ := img.Memories[0].At(page)
	return e.ID
}

func TestShelvedBlocksNeedNoReadUntilTheyExpire(t *testing.T) {
	h := newHeap(t, 300)
	synctest.Test(t, func(t *testing.T) {
		img, page := openOnOwnShelf(h, 4), make([]byte, PageSize)
		defer img.Close()
		img.Shelve(t.Context(), pace.Fault, WindowPages, 2*WindowPages)
		before := img.BytesRead()
		img.Shelve(t.Context(), pace.Fault, WindowPages+4, WindowPages+8)
		for number := uint64(65); number < 2*WindowPages; number++ {
			require.NoError(t, img.readPage(t.Context(), pace.Fault, blockOf(img, number), page))
			require.Equal(t, pageOf(h.seeds[number]), page)
		}
		require.Equal(t, before, img.BytesRead())
		require.False(t, img.Shelved(blockOf(img, 63), page))
		time.Sleep(2 * shelfLife)
		require.False(t, img.Shelved(blockOf(img, 70), page))
		require.True(t, img.shelf.slab.idle())
	})
}

func TestADamagedBlockDoesNotComeOffTheShelf(t *testing.T) {
	h := newHeap(t, WindowPages)
	layers, _ := filepath.Glob(filepath.Join(h.dir, "*"+layerSuffix))
	content, err := os.ReadFile(layers[0])
	require.NoError(t, err)
	content[3*blockBytes+9] ^= 1
	require.NoError(t, os.WriteFile(layers[0], content, 0o600))
	img, page := openOnOwnShelf(h, 1), make([]byte, PageSize)
	defer img.Close()
	img.Shelve(t.Context(), pace.Fault, 0, 16)
	require.True(t, img.Shelved(blockOf(img, 2), page))
	require.False(t, img.Shelved(blockOf(img, 3), page))
	require.ErrorIs(t, img.readPage(t.Context(), pace.Fault, blockOf(img, 3), page), ErrUnusable)
}

func TestReadersGetTheRightPagesWhileTheyPushEachOtherOffTheShelf(t *testing.T) {
	h := newHeap(t, 1000)
	h.change(200)
	img := openOnOwnShelf(h, 3)
	var readers sync.WaitGroup
	for range 6 {
		readers.Go(func() {
			page := make([]byte, PageSize)
			for number, seed := range h.seeds {
				if rand.N(4) == 0 {
					at, _ := img.placement.locate(blockOf(img, number))
					size := 4 << (2 * rand.N(3))
					img.Shelve(t.Context(), pace.Fault, int(at)/size*size, int(at)/size*size+size)
				}
				assert.NoError(t, img.readPage(t.Context(), pace.Fault, blockOf(img, number), page))
				assert.Equal(t, pageOf(seed), page)
			}
		})
	}
	readers.Wait()
	img.Close()
	require.Zero(t, img.shelf.windows.Len())
}
