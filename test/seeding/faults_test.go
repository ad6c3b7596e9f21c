//go:build long

package seeding

import (
	"flag"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

const sharingAFault = 30

var seedings = flag.Int("seedings", 3000, "3,000 without a loss bound its rate at 0.1%, with 95% confidence")

// Each round moves all stacks to the next node, audits all their seedings so far there, and then
// kills or pauses that node while all are seeding. The takeover boots PostgreSQL from another replica's blocks.
func TestSeedingsWithAFaultInsideLoseNoRow(t *testing.T) {
	c, ctx := harness.Start(t, harness.Options{}), t.Context()
	stacks, random := deploy(t, c, sharingAFault), rand.New(rand.NewPCG(1, 1))
	apis := map[*dev.Node]*client.Client{}
	for _, n := range c.Nodes {
		apis[n] = c.API(n)
	}
	for round, count := 0, 0; count < *seedings; round++ {
		home := c.Nodes[round%len(c.Nodes)]
		entry, pause := c.Others(home)[random.IntN(2)], round%2 == 1
		require.NoError(t, each(stacks, atOnce, func(s *stack) error {
			if err := s.moveTo(ctx, c, home); err != nil {
				return err
			}
			return s.add(ctx, entry)
		}))
		for _, s := range stacks { // one whose busy home has given way does not meet the fault
			if status, err := apis[home].Status(ctx, s.name); err == nil && status.Owner == home.Name {
				count++
			}
		}
		struck := make(chan struct{})
		time.AfterFunc(time.Duration(10+random.IntN(70))*time.Millisecond, func() {
			defer close(struck)
			if pause {
				home.Signal(syscall.SIGSTOP)
			} else {
				home.Kill()
			}
		})
		require.NoError(t, each(stacks, len(stacks), func(s *stack) error {
			for last := false; !last; {
				last = wait.Closed(struck)
				if err := s.add(ctx, entry); err != nil {
					return err
				}
			}
			return s.audit(ctx, entry, s.acknowledged)
		}))
		if pause {
			home.Signal(syscall.SIGCONT)
		} else {
			c.Restart(home)
		}
		sent, acknowledged := countBatches(stacks)
		t.Logf("%d seedings, %d faults: %d batches sent, %d acknowledged", count, round+1, sent, acknowledged)
	}
	for _, replica := range c.Nodes {
		require.NoError(t, each(stacks, atOnce, func(s *stack) error { return s.auditBlocksOf(ctx, c, replica) }))
	}

	c.SQL(stacks[0].name, "DELETE FROM items WHERE id = 7 AND batch = (SELECT min(batch) FROM items)")
	require.ErrorContains(t, stacks[0].audit(ctx, c.Live(), stacks[0].acknowledged), "63 right rows", "the audit can fail")
}
