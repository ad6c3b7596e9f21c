package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADomainIsNotListedBeforeItIsTheApps(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry := c.Nodes[0]
	a, api := deployTenant(t, c, "tally", entry), c.API(entry)
	listed := func() []string {
		hosts, err := api.Domains(c.Context(), a.name)
		require.NoError(t, err)
		return hosts
	}
	trap := c.Arm(entry, "domain.listed", "wait")
	added := inBackground(func() error { return api.AddDomain(c.Context(), a.name, "shop.example") })
	trap.Await()
	require.Empty(t, listed(), "the add may yet fail")
	trap.Release()
	require.NoError(t, added())
	require.Equal(t, []string{"shop.example"}, listed())
}
