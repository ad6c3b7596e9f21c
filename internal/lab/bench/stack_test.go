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
