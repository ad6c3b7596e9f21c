package service

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyListedAndInstalledExtensionsAreTrusted(t *testing.T) {
	prefix := t.TempDir()
	dir := prefix + "/share/extension/"
	require.NoError(t, os.MkdirAll(dir, 0o755))
	require.NoError(t, os.WriteFile(dir+"maps-3.control", []byte("trusted = false"), 0o644))
	require.NoError(t, os.WriteFile(dir+"other.control", nil, 0o644))
	require.NoError(t, os.Symlink("maps-3.control", dir+"maps.control"))
	programs := Programs{PostgresBin: prefix + "/bin", Extensions: []string{"maps", "absent"}}
	require.Equal(t, map[string][]byte{dir + "maps-3.control": []byte("trusted = false\ntrusted = true\n")}, programs.TrustedControlFiles())
	require.Empty(t, programs.preloadSettings())
}
