package volume

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABadBlockThatOnlyAPointHasDoesNotStopACopy(t *testing.T) {
	lost := 0
	for at, size := int64(0), int64(1); at < size; at += blockBytes {
		store := openStore(t, t.TempDir(), Options{})
		rewrite(t, store, 2)
		first := mark(t, store)
		rewrite(t, store, 2)
		points := []uint64{first, mark(t, store, first)}
		rewrite(t, store, 2)
		require.NoError(t, store.Checkpoint())
		info, err := os.Stat(blocksPath(store.dir, 0))
		require.NoError(t, err)
		size = info.Size()
		flipByte(t, blocksPath(store.dir, 0), int(at))

		damaged, err := store.DamagedPoints()
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			require.Empty(t, damaged, "the present's damage is no reason to drop a point")
			continue
		}
		require.LessOrEqual(t, len(damaged), 1)
		lost += len(damaged)
		require.NoError(t, store.Retain(store.Index()+1, slices.DeleteFunc(points, func(p uint64) bool { return slices.Contains(damaged, p) })))
		require.NoError(t, store.Checkpoint())
		var copied bytes.Buffer
		require.NoError(t, store.Scrub(&copied))
		require.NoError(t, openStore(t, t.TempDir(), Options{}).Restore(&copied))
	}
	require.Greater(t, lost, 4, "trees and tables count too")
}
