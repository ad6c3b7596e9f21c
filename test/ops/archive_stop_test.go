package ops

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAnOrderlyStopFinishesItsUploads(t *testing.T) {
	t.Parallel()
	store := harness.TempDir(t)
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true, NodeFlags: []string{"--archive", store, "--archive-key-file", keyFile(t, "right")}})
	stored := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(store, "*", pattern))
		return paths
	}
	upload := c.Arm(c.Nodes[0], "archive.uploading", "wait")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	upload.Await()
	c.Eventually("a roster is saved", func() bool { return len(stored("roster")) == 1 })
	require.NoError(t, os.Remove(stored("roster")[0]))

	defer time.AfterFunc(4*time.Second, upload.Release).Stop()
	c.Nodes[0].Stop(c.Context())
	require.NotEmpty(t, stored("apps/shop.*/newest"))
	require.NotEmpty(t, stored("roster"))
}
