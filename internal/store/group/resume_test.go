package group_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wire"
)

func TestSyncsInARowOfAWakeAndOfACommit(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]struct {
		on      peer.ID
		restart bool
		writes  time.Duration
	}{"on the last leader": {1, false, 1}, "after its restart": {1, true, 2}, "on another replica": {2, false, 2}} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 3, func(c *cluster) {
				c.create(1, 2, 3)
				c.write(1, 0, 1)
				c.requireDormant()
				if wake.restart {
					c.nodes[1].kill()
					c.nodes[1].start()
					c.requireDormant()
				}
				for _, n := range c.nodes {
					slowSyncs(n)
				}
				var g *group.Handle
				require.Equal(t, wake.writes*time.Second, elapsed(func() {
					g = c.open(wake.on)
					_, verdict, err := g.LeadWith(c.ctx(), record(1))
					require.NoError(t, err)
					require.Equal(t, 2, verdict)
				}))
				defer g.Close()
				time.Sleep(5 * time.Second)
				require.Equal(t, time.Second, elapsed(func() {
					_, _, err := g.Propose(record(2)).Wait(c.ctx())
					require.NoError(t, err)
				}))
			})
		})
	}
}

func TestARestedLeaderAppendsNothingWithoutAQuorumOrAfterAnotherHasLed(t *testing.T) {
	t.Parallel()
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		c.write(1, 0, 1)
		c.requireDormant()
		c.isolate(1, true)
		g := c.open(1)
		defer g.Close()
		_, _, err := g.LeadWith(c.ctx(), []byte("never"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, group.ErrOutcomeUnknown)

		c.write(2, 1, 1)
		time.Sleep(5 * time.Second)
		c.isolate(1, false)
		_, verdict, err := g.LeadWith(c.ctx(), record(2))
		require.NoError(t, err)
		require.Equal(t, 3, verdict)
	})
}

func TestAnswersFromBeforeTheRestConfirmNothing(t *testing.T) {
	t.Parallel()
	const rounds, term = 5, 2
	inCluster(t, 3, func(c *cluster) {
		c.create(1, 2, 3)
		g := c.lead(1)
		for range rounds {
			require.NoError(t, g.Confirm(c.ctx()))
		}
		g.Close()
		c.requireDormant()
		g = c.lead(1)
		defer g.Close()
		c.isolate(1, true)
		confirmWithAnswer := func(round uint64) error {
			answer, err := (&wire.Message{Kind: wire.Confirmed, Group: string(testGroup), Term: term, Round: round}).Encode()
			require.NoError(t, err)
			time.AfterFunc(time.Millisecond, func() { c.host(1).Receive(2, answer) })
			return g.Confirm(c.within(time.Second))
		}
		require.Error(t, confirmWithAnswer(1))
		require.NoError(t, confirmWithAnswer(rounds+2))
	})
}
