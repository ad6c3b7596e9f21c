package host

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// BenchmarkWake reports the median of each phase for the hello app, with a warm page
// cache and plain folders as volumes. "tidelab bench" measures real wakes.
func BenchmarkWake(b *testing.B) {
	for name, poolSize := range map[string]int{"pool": 1, "nopool": -1} {
		b.Run(name, func(b *testing.B) {
			s := helloStack(b, Options{PoolSize: poolSize})
			s.spec.Likely = app.Parts
			s.visit()
			results := medians{}
			for b.Loop() {
				s.seal()
				time.Sleep(poolRefill)
				began := time.Now()
				s.restart()
				s.visit()
				results.add("wake-ms", time.Since(began).Seconds()*1000)
				for part, status := range s.Parts() {
					results.addPhases(part, status)
				}
			}
			results.report(b)
		})
	}
}

// BenchmarkFirstCommit times a new connection's first commit to a sleeping database,
// the rebuild included. It is for comparing PostgreSQL's settings.
func BenchmarkFirstCommit(b *testing.B) {
	s := puppetStack(b, Options{})
	commit := func(statement string) {
		db := s.database()
		_, err := db.Exec(b.Context(), statement)
		require.NoError(b, errors.Join(err, db.Close(b.Context())))
	}
	commit("CREATE TABLE t (id bigserial PRIMARY KEY, n int); INSERT INTO t (n) SELECT generate_series(1, 200000)")
	results := medians{}
	for b.Loop() {
		s.seal()
		time.Sleep(poolRefill)
		began := time.Now()
		s.restart()
		commit("INSERT INTO t (n) VALUES (1)")
		results.add("commit-ms", time.Since(began).Seconds()*1000)
		status := s.Parts()[app.DB]
		results.add("faults", float64(status.Faults))
		results.add("read-MB", float64(status.BytesRead)/1e6)
		results.addPhases(app.DB, status)
	}
	results.report(b)
}

// poolRefill is time enough for the pool to replace a box.
const poolRefill = 300 * time.Millisecond

type medians map[string][]float64

func (m medians) add(unit string, value float64) { m[unit] = append(m[unit], value) }

func (m medians) addPhases(part app.Part, status PartStatus) {
	for _, phase := range status.Phases {
		if phase.Name == "sandbox" || phase.Name == "rebuild" {
			m.add(fmt.Sprintf("%s-%s-ms", part, phase.Name), phase.Took.Seconds()*1000)
		}
	}
}

func (m medians) report(b *testing.B) {
	for unit, values := range m {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
	b.ReportMetric(0, "ns/op")
}
