package volume

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestABadBlockThatOnlyAPointHasDoesNotStopACopy(t *testing.T) {
	store := openStore(t, t.TempDir(), Options{})
	rewrite(t, store, 8)
	mark(t, store)
	rewrite(t, store, 8)
	snap, err := store.Snapshot()
	require.NoError(t, err)
	defer snap.Close()
	flipByte(t, blocksPath(store.dir, 0), 3*blockBytes)
	_, err = snap.WithoutPoints().WriteTo(io.Discard)
	require.NoError(t, err, "the present is whole")

	_, err = snap.WriteTo(io.Discard)
	known.Bug(t, "damaged-point-stops-copies", func(t known.T) { require.NoError(t, err) })
}
