package ops

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupFailsIfItsForkIsMadeAgainBetweenItsHalves(t *testing.T) {
	t.Parallel()
	c := startSites(t, "shop")
	api := c.API(c.Live())
	c.SQL("shop", "CREATE TABLE words ()")
	c.Tidewell("fork", "shop", "staging")
	about, err := api.DumpDatabase(c.Context(), "staging", io.Discard, io.Discard)
	require.NoError(t, err)
	c.Tidewell("destroy", "staging", "--yes")
	c.Tidewell("fork", "shop", "staging")
	require.ErrorContains(t, api.ArchiveData(c.Context(), "staging", about.Cluster, io.Discard), "was replaced")
}
