package mask

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/wait"
)

// Whatever can be seen at some moment is what a kill at that moment would leave.
func TestLostMasksComeBackAllAtOnce(t *testing.T) {
	const files = 2000
	dir := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.Mkdir(dir, 0o755))
	for i := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o644))
	}
	require.NoError(t, Mark(dir))
	masks, _ := Of(dir)
	require.NoError(t, os.MkdirAll(filepath.Join(filepath.Dir(dir), spareName, "left by a kill"), 0o755))

	var updating errgroup.Group
	done := make(chan struct{})
	updating.Go(func() error {
		defer close(done)
		_, err := Update(dir, nil, nil)
		return err
	})
	var first []os.DirEntry
	for isLast := false; len(first) == 0 && !isLast; {
		isLast = wait.Closed(done)
		first, _ = os.ReadDir(masks)
	}
	require.NoError(t, updating.Wait())
	require.Equal(t, files, len(first))
}
