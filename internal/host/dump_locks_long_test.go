//go:build long

package host

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJobsThatEachLockTheirOwnTableKeepNoDumpOut(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var dumped atomic.Bool
	var jobs sync.WaitGroup
	for _, table := range strings.Fields("a b c d e f g h") {
		db := s.database()
		_, err := db.Exec(s.context(), "CREATE TABLE "+table+" ()")
		require.NoError(t, err)
		jobs.Go(func() {
			for err == nil && !dumped.Load() {
				_, err = db.Exec(s.context(), "BEGIN; LOCK "+table+"; SELECT pg_sleep(1 + random()); COMMIT")
			}
			assert.NoError(t, err)
		})
	}
	_, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
	dumped.Store(true)
	jobs.Wait()
	require.NoError(t, err)
}

func TestAJobThatRefreshesAViewAndThenTruncatesKeepsNoDumpOut(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db := s.database()
	_, err := db.Exec(s.context(), "CREATE TABLE staged (n int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM staged; "+
		`CREATE MATERIALIZED VIEW "un;filled" AS TABLE staged WITH NO DATA`)
	require.NoError(t, err)
	var dumped atomic.Bool
	var job sync.WaitGroup
	job.Go(func() {
		for err == nil && !dumped.Load() {
			_, err = db.Exec(s.context(), "BEGIN; REFRESH MATERIALIZED VIEW total; SELECT pg_sleep(0.3); TRUNCATE staged; COMMIT")
		}
	})
	_, refusal := s.DumpDatabase(s.context(), io.Discard, io.Discard)
	dumped.Store(true)
	job.Wait()
	require.NoError(t, err)
	assert.NoError(t, refusal)
}
