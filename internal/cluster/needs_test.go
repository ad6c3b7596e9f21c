package cluster_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
)

// needEighteen gives the first three nodes the PostgreSQL that every stack needs. It returns what each node has.
func needEighteen(nodes []*node) []atomic.Uint64 {
	installed := make([]atomic.Uint64, len(nodes))
	for i, n := range nodes {
		if installed[i].Store(uint64(app.MajorsOf(15))); i < 3 {
			installed[i].Or(uint64(app.MajorsOf(18)))
		}
		n.cfg.Postgres = func() app.Majors { return app.Majors(installed[i].Load()) }
		n.cfg.Hooks.Needs = func(context.Context, app.ID, member.Node) (repair.Needs, error) {
			return repair.Needs{Postgres: 18}, nil
		}
	}
	pinReplicas(nodes)
	return installed
}

func TestADrainGoesOnlyWhereTheAppCanRun(t *testing.T) {
	nodes := newNodes(t, 5)
	installed := needEighteen(nodes)
	drained, fit := nodes[0], nodes[4]
	fit.cfg.Machine = nodes[1].cfg.Machine // so it is the last choice
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	drained.write(a.ID, "last")

	err := nodes[1].drain(drained.id(), nil)
	require.ErrorIs(t, err, repair.ErrNoPlace)
	require.ErrorContains(t, err, "lacks PostgreSQL 18")
	require.False(t, drained.Members.Self().Draining)

	installed[4].Or(uint64(app.MajorsOf(18)))
	eventually(t, func(c *assert.CollectT) { require.Equal(c, app.MajorsOf(15, 18), drained.Members.MajorsOf(fit.id())) })
	require.NoError(t, nodes[1].drain(drained.id(), nil))
	fit.requireHas(a.ID, "last")
	require.False(t, nodes[3].Groups.Holds(directory.GroupID(a.ID)))
}

func TestRepairPrefersANodeWhereTheAppCanRunButMakesItsCopyAnyway(t *testing.T) {
	nodes := newNodes(t, 5)
	installed := needEighteen(nodes)
	installed[4].Or(uint64(app.MajorsOf(18)))
	nodes[4].cfg.Machine = nodes[1].cfg.Machine
	for _, n := range nodes {
		n.cfg.RepairAfter = time.Second
	}
	start(nodes...)
	a := deployOn("shop", nodes[:3]...)
	nodes[1].write(a.ID, "last")
	requireOnly(nodes, a)

	nodes[0].stop()
	nodes[4].requireHas(a.ID, "last")
	require.False(t, nodes[3].Groups.Holds(directory.GroupID(a.ID)))
	requireOnly(nodes[1:]) // the shards
	nodes[2].stop()
	nodes[3].requireHas(a.ID, "last")
}
