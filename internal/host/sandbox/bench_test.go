package sandbox

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// BenchmarkBox times the life of one stack's sandboxes: what the pool does ahead of
// time, what is left for the wake, and the teardown.
func BenchmarkBox(b *testing.B) {
	f, err := New(Options{Logger: slog.Default()})
	require.NoError(b, err)
	defer f.Close()
	took := map[string]time.Duration{}
	began := time.Now()
	lap := func(name string) {
		took[name] += time.Since(began)
		began = time.Now()
	}
	for b.Loop() {
		box, err := f.newBox(len(app.Parts))
		require.NoError(b, err)
		lap("make")
		var cells []*Cell
		for range app.Parts {
			cell, err := box.Claim(Tenant{UID: 1, User: "app", Limits: Limits{MemoryBytes: 1 << 30, Processes: 100}})
			require.NoError(b, err)
			require.NoError(b, cell.Attach("/usr", DataDir, false))
			cells = append(cells, cell)
		}
		lap("claim")
		for _, cell := range cells {
			cell.Close()
		}
		lap("close-cells")
		box.Close()
		lap("close-net")
	}
	for name, total := range took {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), name+"-ms")
	}
}
