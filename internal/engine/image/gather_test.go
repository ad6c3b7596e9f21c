package image

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

// gathered writes an image whose pages pack where packs says so, and returns it with the content of each page.
func gathered(t *testing.T, pages int, packs func(page int) bool) (dir string, ref Ref, m Memory, content func(page uint64) []byte) {
	kinds := [2][]byte{pageOf(0), pageOf(2)}
	content = func(page uint64) []byte {
		b := bytes.Clone(kinds[0])
		if packs(int(page)) {
			b = bytes.Clone(kinds[1])
		}
		copy(b, tableBytes([]BlockID{BlockID(page)}))
		return b
	}
	dir = t.TempDir()
	w, err := NewWriter(t.Context(), dir, nil, Options{})
	require.NoError(t, err)
	defer w.Close()
	w.GatherSkeleton(true)
	for page := range uint64(pages) {
		id, err := w.Append(content(page))
		require.NoError(t, err)
		m.Add(page, id, 1)
	}
	ref, err = w.Commit(Content{Memories: []Memory{m}})
	require.NoError(t, err)
	return dir, ref, m, content
}

// readsOfSkeleton checks all pages, and returns how many reads those that pack take.
func readsOfSkeleton(t *testing.T, dir string, ref Ref, content func(page uint64) []byte) int {
	img, err := Open(dir, ref, Options{})
	require.NoError(t, err)
	defer img.Close()
	var all, skeleton []Want
	for _, e := range img.Memories[0].Extents {
		all = append(all, Want{Extent: e})
		for part := range img.Packed(e) {
			skeleton = append(skeleton, Want{Extent: part})
		}
	}
	require.NoError(t, img.Load(t.Context(), pace.Load, all, func(_ int, page uint64, pages []byte) error {
		for ; len(pages) > 0; page, pages = page+1, pages[PageSize:] {
			if !bytes.Equal(content(page), pages[:PageSize]) {
				return ErrUnusable
			}
		}
		return nil
	}))
	reads := 0
	for _, err := range img.planLoad(skeleton) {
		require.NoError(t, err)
		reads++
	}
	return reads
}

func TestAGatheredSkeletonComesInFewReadsAlsoAfterCompaction(t *testing.T) {
	const pages, every = LargePages + layerSlots, 32
	dir, ref, m, content := gathered(t, pages, func(page int) bool { return page%every == 5 })
	require.Less(t, readsOfSkeleton(t, dir, ref, content), pages/every/100)

	base, err := Open(dir, ref, Options{})
	require.NoError(t, err)
	w, err := NewWriter(t.Context(), dir, base, Options{})
	require.NoError(t, err)
	var thinned Memory
	for _, e := range m.Extents { // a fifth of the data dies
		thinned.Add(e.Page, e.ID, e.Count-e.Count/5)
	}
	ref, err = w.Commit(Content{Memories: []Memory{thinned}})
	require.NoError(t, err)
	w.Close()
	before := base.placement.layers
	base.Close()
	require.NoError(t, Compact(t.Context(), dir, ref, Options{}))
	require.Less(t, readsOfSkeleton(t, dir, ref, content), pages/every/100)
	img, err := Open(dir, ref, Options{})
	require.NoError(t, err)
	defer img.Close()
	require.NotSubset(t, before, img.placement.layers)
}

func TestGatheringLeavesFewExtentsWhereThePagesTakeTurns(t *testing.T) {
	const pages = 8192
	dir, ref, m, content := gathered(t, pages, func(page int) bool { return page%2 == 0 })
	require.LessOrEqual(t, len(m.Extents), pages/pagesPerChange+savedChanges+1)
	readsOfSkeleton(t, dir, ref, content)
}
