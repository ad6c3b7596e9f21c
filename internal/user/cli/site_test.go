package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesOfVariablesAreFoundBehindLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("site/settings", 0o755))
	for _, name := range []string{"live", "given", "page"} {
		require.NoError(t, os.WriteFile("site/settings/"+name, nil, 0o644))
	}
	for link, target := range map[string]string{"site/.env": "settings/live", "keys": "site/settings/given", "current": "site"} {
		require.NoError(t, os.Symlink(target, link))
	}
	require.Equal(t, []string{"settings/given", "settings/live"}, variableFiles("current", "keys"))
}
