package host

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestDatabasesThatGetNoBackup(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ setUp, repeated, refusal string }{
		"closed":    {setUp: "ALTER DATABASE app CONNECTION LIMIT 0", refusal: "too many connections"},
		"truncated": {setUp: "CREATE TABLE t ()", repeated: "TRUNCATE t", refusal: "times in a row"},
		"own path": {refusal: "does not exist", setUp: `CREATE SCHEMA lib; SET search_path = public, lib;
			CREATE FUNCTION lib.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
			CREATE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold($1); END';
			CREATE TABLE t AS SELECT 'A' AS word; CREATE INDEX ON t (slug(word))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := puppetStack(t, Options{})
			db := s.database()
			_, err := db.Exec(s.context(), test.setUp)
			require.NoError(t, err)
			var dumped atomic.Bool
			go func() {
				defer dumped.Store(true)
				_, err = s.DumpDatabase(s.context(), io.Discard, io.Discard)
			}()
			for !dumped.Load() {
				_, err := db.Exec(s.context(), "SELECT pg_sleep(0.001);"+test.repeated)
				require.NoError(t, err)
			}
			if err != nil {
				require.ErrorContains(t, err, test.refusal)
			}
			expect := known.Bug
			if test.repeated != "" {
				expect = known.Race
			}
			expect(t, "some-databases-get-no-backup", func(t known.T) { assert.NoError(t, err) })
		})
	}
}
