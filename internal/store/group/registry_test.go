package group_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// registry names the last members that it was told of, and the node that was to join them.
type registry struct {
	away atomic.Bool

	mu      sync.Mutex
	members group.Members
	joining []peer.ID
}

func (r *registry) Expect(_ context.Context, _ group.ID, members group.Members, fresh peer.ID) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members, r.joining = members, []peer.ID{fresh}
	return nil
}

func (r *registry) Since(_ context.Context, _ group.ID, index uint64) (later, joining []peer.ID, _ error) {
	if r.away.Load() {
		return nil, nil, errors.New("no quorum")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.members.Index > index {
		later = r.members.Voters
	}
	return later, r.joining, nil
}

// forgetTwoMoves leaves a second record on nodes 4 and 5. Node 2 is gone, and 1 and 3 are stopped and know of neither.
func (c *cluster) forgetTwoMoves() {
	c.create(1, 2, 3)
	c.write(1, 0, 1)
	time.Sleep(time.Minute)
	c.nodes[3].kill()
	snapshot, g := c.nodes[1].disk.Snapshot(), c.lead(1)
	require.NoError(c.t, g.Replace(c.ctx(), 3, 4))
	require.NoError(c.t, g.Replace(c.ctx(), 2, 5))
	g.Close()
	c.write(1, 1, 1)
	c.nodes[2].kill()
	c.nodes[2].gone.Store(true)
	c.nodes[1].losePower(1)
	c.nodes[1].disk = snapshot
	time.Sleep(time.Minute)
}

func TestAnOldDiskAndAFormerMemberMakeNoQuorum(t *testing.T) {
	t.Parallel()
	inCluster(t, 5, func(c *cluster) {
		c.forgetTwoMoves()
		c.nodes[3].start()
		c.nodes[1].start()
		g := c.open(1)
		defer g.Close()
		err := g.Lead(c.ctx())
		require.True(c.t, err != nil || len(items(g)) == 2, "it leads without a record")
	})
}

func TestAnOldDiskWaitsForTheNodesThatTheRegistryNames(t *testing.T) {
	t.Parallel()
	inCluster(t, 5, func(c *cluster) {
		c.forgetTwoMoves()
		c.nodes[4].kill()
		c.nodes[5].kill()
		c.nodes[3].start()
		c.nodes[1].start()
		for _, id := range []peer.ID{1, 3} {
			g := c.open(id)
			require.Error(c.t, g.Lead(c.ctx()), "node %d leads without a record", id)
			g.Close()
		}
		awaited, _, err := c.host(1).Awaited(c.ctx(), testGroup)
		require.NoError(c.t, err)
		require.Equal(c.t, []peer.ID{4, 5}, awaited)

		c.nodes[4].start()
		c.nodes[5].start()
		time.Sleep(time.Minute)
		c.write(1, 2, 1)
		require.Empty(c.t, c.host(4).Forks())
	})
}

func TestARebootNeedsTheRegistryOnlyWhileAVoterIsGone(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.registry.away.Store(true)
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		c.write(1, 0, 1)

		c.nodes[2].kill()
		c.nodes[2].gone.Store(true)
		c.nodes[1].losePower(1)
		c.nodes[1].start()
		g := c.open(3)
		defer g.Close()
		require.Error(c.t, g.Lead(c.ctx()))
		c.registry.away.Store(false)
		c.write(3, 1, 1)
	})
}
