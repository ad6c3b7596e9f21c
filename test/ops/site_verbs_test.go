package ops

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func startSites(t *testing.T, names ...string) *harness.Cluster {
	c := harness.Start(t, harness.Options{Nodes: 1})
	for _, name := range names {
		c.Deploy(name, harness.Folder(t, map[string]string{"index.html": name}))
	}
	return c
}

func TestASitesBackupIsRestored(t *testing.T) {
	t.Parallel()
	c, saved := startSites(t, "shop"), filepath.Join(harness.TempDir(t), "saved")
	c.SQL("shop", "CREATE TABLE words AS SELECT 'saved'")
	c.Tidewell("backup", "shop", saved)
	c.SQL("shop", "DELETE FROM words")
	c.Tidewell("restore", "shop", saved, "--yes")
	require.Equal(t, "saved", c.SQL("shop", "TABLE words"))
}

func TestAnAddedDomainLeadsToItsAppAtOnce(t *testing.T) {
	t.Parallel()
	names := []string{"one", "two", "three"}
	c := startSites(t, names...)
	api := c.API(c.Live())
	for _, name := range names {
		require.NoError(t, api.AddDomain(c.Context(), name, "shop.example"))
		require.Equal(t, name, c.Get(c.Live(), "shop.example", "/").Body)
		require.NoError(t, api.Destroy(c.Context(), name))
	}
}
