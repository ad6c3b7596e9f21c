package sandbox

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTenantsWeighAsMuchAsTheNode(t *testing.T) {
	root, inner := t.TempDir(), t.TempDir()
	autogroup, threads := filepath.Join(t.TempDir(), "switch"), min(1024*runtime.NumCPU(), mostShares)
	require.NoError(t, os.WriteFile(filepath.Join(root, "release_agent"), nil, 0o600))
	require.Equal(t, threads, tenantsShares(root, autogroup), "a kernel that cannot group sessions")

	require.NoError(t, os.WriteFile(autogroup, []byte("0\n"), 0o600))
	require.Equal(t, threads, tenantsShares(root, autogroup))

	require.NoError(t, os.WriteFile(autogroup, []byte("1\n"), 0o600))
	require.Equal(t, 1024, tenantsShares(root, autogroup))
	require.Equal(t, threads, tenantsShares(inner, autogroup), "sessions count only in the root")
}
