package bench

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

func TestATimetableDoesNotTakeAStackThatIsHeldOpenForCold(t *testing.T) {
	dir, s := t.TempDir(), &stack{id: "held.0123", dice: newDice(1)}
	file, err := os.Create(filepath.Join(dir, string(s.id)))
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		r := &run{Config: Config{Rate: 1}, out: io.Discard, report: new(report.Report), cluster: &cluster{local: machine.Nodes{dir}, pids: []int{os.Getpid()}}}
		began := time.Now()
		s.coolBy(t.Context(), began.Add(15*time.Second), func(ctx context.Context) error { return r.evict(ctx, s) })
		require.Contains(t, s.notCold, "a node holds")
		require.Equal(t, 15*time.Second, time.Since(began))

		plain := report.Sample{WaitMS: 100}
		require.NoError(t, r.recordAndFollow(t.Context(), arrival{stack: s, followShare: 1}, request{}, "storm", plain, false))
		require.Equal(t, 1, r.report.Count(report.Warm), "its next wake is a miss")
	})
}

func TestAnAdoptedStackKeepsItsID(t *testing.T) {
	made := newStack("shop", spec{}, "seed")
	made.id = "shop.0123"
	first, second := &Part{r: &run{stacks: []*stack{made}}}, &Part{r: &run{}}
	second.Adopt(first.Stacks())
	require.Equal(t, made.id, second.r.stacks[0].id, "every open file passes for that of a stack with no ID")
}
