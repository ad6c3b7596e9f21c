package image

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// samePage is a Source that has one content for every block.
type samePage []byte

func (samePage) Has(BlockID) bool { return true }

func (p samePage) Read(ids []BlockID, use func(page []byte)) error {
	for range ids {
		use(p)
	}
	return nil
}

func TestPageDroppedDuringASaveDoesNotReplaceItsEquals(t *testing.T) {
	commit := func(secondRead []byte) error {
		w, err := NewWriter(t.Context(), t.TempDir(), nil, Options{})
		require.NoError(t, err)
		defer w.Close()
		w.StoreEqualPagesOnce()
		forks := make([]Memory, 2)
		for i := range forks {
			id, err := w.Append(pageOf(1))
			require.NoError(t, err)
			forks[i].Add(0, id, 1)
			forks[i].Hot = []HotPage{{ID: id}}
		}
		w.TakeFrom(samePage(secondRead))
		_, err = w.Commit(Content{Memories: forks})
		return err
	}
	require.NoError(t, commit(pageOf(1)))
	require.ErrorContains(t, commit(make([]byte, PageSize)), "changed while it was being saved")
}
