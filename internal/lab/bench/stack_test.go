package bench

import (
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
	dir, s := t.TempDir(), &stack{id: "held.0123"}
	file, err := os.Create(filepath.Join(dir, string(s.id)))
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		r := &run{hurried: true, report: new(report.Report), cluster: &cluster{local: machine.Nodes{dir}, pids: []int{os.Getpid()}}}
		began := time.Now()
		require.ErrorContains(t, r.evict(t.Context(), s), "a node holds")
		require.Less(t, time.Since(began), 2*hurriedTimeout)
	})
}

func TestAnAdoptedStackKeepsItsID(t *testing.T) {
	made := newStack("shop", spec{}, "seed")
	made.id = "shop.0123"
	first, second := &Part{r: &run{stacks: []*stack{made}}}, &Part{r: &run{}}
	second.Adopt(first.Stacks())
	require.Equal(t, made.id, second.r.stacks[0].id, "every open file passes for that of a stack with no ID")
}
