package faults

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestABackupFailsIfARewindComesBetweenItsHalves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a, api := deployTenant(t, c, "tally", home), c.API(home)
	c.Tidewell("mark", a.name, "then")
	for range 2 {
		a.write(home)
		dumped, err := api.DumpDatabase(c.Context(), a.name, io.Discard, io.Discard)
		require.NoError(t, err)
		require.NoError(t, api.ArchiveData(c.Context(), a.name, dumped, io.Discard, io.Discard))
		c.Tidewell("rewind", a.name, "--to", "then", "--yes")
		require.ErrorContains(t, api.ArchiveData(c.Context(), a.name, dumped, io.Discard, io.Discard), "replaced during the backup")
	}
}

func TestADestroyThatWasCutShortIsFinishedByTheNext(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	c.Arm(home, "destroy.deleted", "kill")
	require.Error(t, c.API(home).Destroy(c.Context(), a.name))
	c.Restart(home)
	require.NoError(t, c.API(home).Destroy(c.Context(), a.name))
	deployTenant(t, c, a.name, home).writeAndRead(home)
}

func TestAnExpiryThatWasCutShortStillFreesTheName(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, n := range c.Nodes {
		c.Arm(n, "destroy.deleted", "kill")
	}
	c.Tidewell("fork", a.name, "preview", "--ttl", "10s")
	c.Eventually("the name is free", func() bool {
		return slices.ContainsFunc(c.Nodes, func(via *dev.Node) bool {
			reply, _ := harness.Send(c.Context(), via, http.MethodGet, "preview", "/", "")
			return reply.Header.Get("Tidewell-Error") == "no-app"
		})
	})
}

func TestARewindIsRefusedIfItsPointIsNotTheOneThatWasShown(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a, api := deployTenant(t, c, "tally", c.Nodes[0]), c.API(c.Nodes[0])
	c.Tidewell("mark", a.name, "then")
	preview, err := api.PreviewRewind(c.Context(), a.name, "then")
	require.NoError(t, err)
	_, err = api.Rewind(c.Context(), a.name, client.Rewind{To: preview.Point.ID, MadeAt: preview.Point.Time.Add(-time.Second)}, io.Discard)
	require.ErrorContains(t, err, "not the one")
}
