package pace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatIsKeptForTheNodeIsNotFreeForWakes(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"proc/meminfo":        "MemTotal: 1572864 kB\nMemAvailable: 524288 kB\n",
		"tree/memory.max":     "1073741824\n",
		"tree/memory.current": "1010000000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	s := New(Options{})
	s.gauge = newMemoryGauge(root)
	s.freeMemory = s.gauge.read
	s.WatchTenants(filepath.Join(root, "tree"), true)
	require.EqualValues(t, 3<<29-3<<29/7, s.TenantMemoryBytes())
	require.Zero(t, s.Shortfall(), "the node's share is not kept twice")
	s.growth.add("lone", 100<<20)
	require.False(t, s.mustWaitForMemory("lone"))
	require.False(t, s.PromiseMemory("other", 8<<20))
	require.True(t, s.mustWaitForMemory("lone"), "beside another")
}

func TestALoneAppMayUseWhatAnIdleNodeDoesNotNeed(t *testing.T) {
	s := New(Options{FreeMemory: func() (int64, int64) { return 950 << 20, 1 << 30 }})
	require.Greater(t, s.TenantMemoryBytes(), int64(850<<20))
}
