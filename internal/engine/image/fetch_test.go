package image

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStandbyThatIsAnImageBehindGivesTheBlocksThatItHas(t *testing.T) {
	h, standby := newHeap(t, 1000), t.TempDir()
	require.NoError(t, os.CopyFS(standby, os.DirFS(h.dir)))
	require.NoError(t, os.WriteFile(filepath.Join(standby, formatName(0)+manifestSuffix), []byte("rotten"), 0o600))
	layers, err := filepath.Glob(filepath.Join(h.dir, "*"+layerSuffix))
	require.NoError(t, err)
	h.save([]uint64{1})
	for _, layer := range layers {
		info, err := os.Stat(layer)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layer, make([]byte, info.Size()), 0o600))
	}
	require.NoError(t, h.read(h.dir, Options{FetchBlock: func(ctx context.Context, ref Ref, id BlockID) ([]byte, error) {
		return ReadBlock(ctx, standby, ref, id)
	}}))

	img := h.open(Options{})
	defer img.Close()
	changed, _ := img.Memories[0].At(1)
	_, err = ReadBlock(t.Context(), standby, h.ref, changed.ID)
	require.Error(t, err, "it has only the page's last version")
}
