package host

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestATableThatIsTruncatedWithoutPauseIsDumpedWithItsRows(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db := s.database()
	_, err := db.Exec(s.context(), `CREATE TABLE "a 'b' :c \ d" (); CREATE TABLE t AS SELECT 'always'`)
	require.NoError(t, err)
	var dumped atomic.Bool
	var dump bytes.Buffer
	go func() {
		defer dumped.Store(true)
		_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	}()
	for !dumped.Load() {
		_, err := db.Exec(s.context(), `DO $$ BEGIN FOR i IN 1..20 LOOP TRUNCATE t; INSERT INTO t VALUES ('always'); PERFORM pg_sleep(0.02); COMMIT; END LOOP; END $$`)
		require.NoError(t, err)
	}
	require.NoError(t, err)
	require.Contains(t, rowsOf(t, &dump), "FROM stdin;\nalways\n\\.")
}

func TestAnIndexThatNeedsItsSessionsPathRestoresUnlessItsNamesAreInDoubt(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE SCHEMA lib; SET search_path = public, lib;
		CREATE FUNCTION lib.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold($1); END';
		CREATE TABLE t AS SELECT 'A' AS word; CREATE UNIQUE INDEX ON t (slug(word))`)
	require.NoError(t, err)
	var dump bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	_, err = s.database().Exec(s.context(), "SET search_path = public, lib; INSERT INTO t VALUES ('a')")
	require.ErrorContains(t, err, "duplicate key")

	_, err = s.database().Exec(s.context(), "CREATE SCHEMA another; CREATE FUNCTION another.fold(text) RETURNS text IMMUTABLE RETURN upper($1)")
	require.NoError(t, err)
	_, err = s.DumpDatabase(s.context(), io.Discard, io.Discard)
	require.ErrorContains(t, err, "does not exist")
}

func TestADatabaseThatAllowsNoConnectionIsBackedUp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), "ALTER DATABASE app CONNECTION LIMIT 0")
	require.NoError(t, err)
	if _, err = s.DumpDatabase(s.context(), io.Discard, io.Discard); err != nil {
		require.ErrorContains(t, err, "too many connections")
	}
	known.Bug(t, "some-databases-get-no-backup", func(t known.T) { assert.NoError(t, err) })
}

func TestPrivilegesThatAreLeftOutAreNamed(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, sql := range []string{"CREATE TABLE audit ()", "REVOKE DELETE ON audit FROM app"} {
		_, err := s.database().Exec(s.context(), sql)
		require.NoError(t, err)
		var notes strings.Builder
		_, err = s.DumpDatabase(s.context(), io.Discard, &notes)
		require.NoError(t, err)
		assert.Equal(t, strings.HasPrefix(sql, "REVOKE"), strings.Contains(notes.String(), "audit"), notes.String())
	}
	var dump, notes bytes.Buffer
	_, err := s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: []string{"/bin/sh", "-c", "pg_dump -Fc $DATABASE_URL"}, Stdout: &dump, Stderr: io.Discard})
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	assert.Contains(t, notes.String(), "Skipped grants")
}

// The table zones stands for PostGIS's spatial_ref_sys.
func TestAColumnThatNeedsALaterTablesRowIsBackedUp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE TABLE zones AS SELECT 1 AS id;
		CREATE FUNCTION in_zone(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n / count(*) FROM public.zones; END';
		CREATE TABLE parcels (n int, m int GENERATED ALWAYS AS (in_zone(n)) STORED); INSERT INTO parcels SELECT generate_series(1, 50000)`)
	require.NoError(t, err)
	require.Equal(t, 50000, countAfterRestore(t, s, "parcels WHERE m = n"))
}

func TestATableWhoseDefinitionNeedsAnSRIDIsBackedUp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE SCHEMA gis; CREATE TABLE gis.spatial_ref_sys AS SELECT 990001 AS srid;
		CREATE FUNCTION gis.srid() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF NOT EXISTS (TABLE gis.spatial_ref_sys) THEN RAISE internal_error USING message = 'Cannot find SRID (990001) in spatial_ref_sys'; END IF;
			RETURN 990001; END $$;
		CREATE TABLE gis.before AS SELECT generate_series(1, 50000) n;
		CREATE TABLE places (n int, m int GENERATED ALWAYS AS (gis.srid()) STORED); INSERT INTO places VALUES (1)`)
	require.NoError(t, err)
	require.Equal(t, 50000, countAfterRestore(t, s, "gis.before, gis.spatial_ref_sys, places WHERE m = srid"))
}

func countAfterRestore(t *testing.T, s *testStack, rows string) (count int) {
	var dump bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	require.NoError(t, s.database().QueryRow(s.context(), "SELECT count(*) FROM "+rows).Scan(&count))
	return count
}

func TestASkippedExtensionsTableBarsARestoreOnlyIfItHasRows(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	load := func(rows string) error {
		dump := "CREATE EXTENSION absent;\nCOPY public.layers (id) FROM stdin;\n" + rows + "\\.\n--\n-- PostgreSQL database dump complete\n--\n"
		return s.LoadBackup(s.context(), backupOf(strings.NewReader(dump), 0, io.Discard))
	}
	require.ErrorContains(t, load("1\n"), "layers")
	require.NoError(t, load(""))
}

func TestTablesThatAreTruncatedAgainstTheirOrderFailNeitherTheDumpNorTheApp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db := s.database()
	_, err := db.Exec(s.context(), `CREATE TABLE a AS SELECT 'always'; CREATE TABLE "b
		b" (); CREATE TABLE c ()`)
	require.NoError(t, err)
	var dumped atomic.Bool
	var dump bytes.Buffer
	go func() {
		defer dumped.Store(true)
		_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	}()
	for !dumped.Load() {
		_, err := db.Exec(s.context(), `DO $$ BEGIN FOR i IN 1..10 LOOP TRUNCATE c; PERFORM pg_sleep(0.05); TRUNCATE "b
		b", a; INSERT INTO a VALUES ('always'); COMMIT; END LOOP; END $$`)
		require.NoError(t, err)
	}
	require.NoError(t, err)
	require.Contains(t, rowsOf(t, &dump), "FROM stdin;\nalways\n\\.")
}
