package host

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARestoreHasTheSameRowsWhateverTheAppsSettingsAndPolicies(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE TABLE t (id int, "€" text, code text COLLATE "POSIX" GENERATED ALWAYS AS (id::text || "€" COLLATE "C") STORED);
		INSERT INTO t VALUES (1, '¥100 ‾');
		CREATE FUNCTION known(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM t)';
		CREATE TABLE child (id int CHECK (known(id))); INSERT INTO child VALUES (1);
		CREATE FUNCTION above(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT max(id) + $1 FROM t';
		CREATE TABLE u (n int, m int GENERATED ALWAYS AS (above(n)) STORED); INSERT INTO u VALUES (1);
		ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY everyone ON t USING (true);
		CREATE MATERIALIZED VIEW z AS SELECT sum(id) FROM t;
		CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE z); END'; CREATE MATERIALIZED VIEW a AS SELECT total();
		CREATE EXTENSION citext; CREATE DOMAIN address AS citext CHECK (VALUE ~ '@'); CREATE TABLE mail (copies address[]);
		ALTER DATABASE app SET client_encoding = sjis; ALTER ROLE app SET client_encoding = latin1; ALTER DATABASE app SET quote_all_identifiers = on;
		ALTER DATABASE app SET standard_conforming_strings = off`)
	require.NoError(t, err)
	var dump, notes bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	assert.NotContains(t, notes.String(), "Skipped")
	assert.Contains(t, notes.String(), "under row security")

	db := s.database()
	_, err = db.Exec(s.context(), "SET client_encoding = utf8")
	require.NoError(t, err)
	var answer string
	require.NoError(t, db.QueryRow(s.context(), "SELECT concat_ws('|', t.*, a.*, (SELECT bool_and(convalidated) FROM pg_constraint)) FROM t, a").Scan(&answer))
	assert.Equal(t, `(1,"¥100 ‾","1¥100 ‾")|(1)|t`, answer)
}

func TestADumpOutlastsAMigrationThatDropsAGeneratedColumn(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db, watcher := s.database(), s.database()
	_, err := db.Exec(s.context(), "CREATE TABLE t (n int, m int GENERATED ALWAYS AS (n + 1) STORED); COMMIT; BEGIN; LOCK t")
	require.NoError(t, err)
	dumped := make(chan error, 1)
	go func() {
		_, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
		dumped <- err
	}()
	eventually(t, "the dump waits for its lock", func() (waits bool) {
		return watcher.QueryRow(s.context(), "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted").Scan(&waits) == nil && waits
	})
	_, err = db.Exec(s.context(), "ALTER TABLE t DROP m; COMMIT")
	require.NoError(t, err)
	require.NoError(t, <-dumped)
}

func TestADumpFailsIfABuiltInWouldGenerateOtherValues(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	dumpAfter := func(sql string) error {
		_, err := s.database().Exec(s.context(), sql)
		require.NoError(t, err)
		_, err = s.DumpDatabase(s.context(), io.Discard, io.Discard)
		return err
	}
	require.NoError(t, dumpAfter(`CREATE TEXT SEARCH CONFIGURATION own (COPY = english);
		CREATE TABLE t (body text, words tsvector GENERATED ALWAYS AS (to_tsvector('own', body)) STORED, x float8, shown text GENERATED ALWAYS AS (x::text) STORED);
		INSERT INTO t (body, x) VALUES ('running', 1 / 3::float8)`))
	require.ErrorContains(t, dumpAfter("ALTER TEXT SEARCH CONFIGURATION own ALTER MAPPING FOR asciiword WITH simple"), "other values for t.words")
	require.ErrorContains(t, dumpAfter("UPDATE t SET body = body; ALTER DATABASE app SET extra_float_digits = -3"), "other values for t.shown,")
	require.ErrorContains(t, dumpAfter(`DROP TABLE t; CREATE TABLE t (net numeric, tax numeric(10, 2) GENERATED ALWAYS AS (net * 0.19) STORED);
		INSERT INTO t VALUES (9.99); ALTER TABLE t ALTER tax TYPE numeric(12, 4)`), "other values for t.tax,")
}

// Each view reads the next, which the dump fills later, and no text names it.
func TestARestoreFillsAViewAfterThoseThatItsFunctionReadsInSilence(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE FUNCTION above(number int) RETURNS int LANGUAGE plpgsql AS
			'DECLARE n int; BEGIN EXECUTE ''TABLE v'' || number INTO n; RETURN n + 1; EXCEPTION WHEN others THEN RETURN -9; END';
		CREATE MATERIALIZED VIEW v4 AS SELECT 1 AS n; CREATE MATERIALIZED VIEW v3 AS SELECT above(4); CREATE MATERIALIZED VIEW v2 AS SELECT above(3);
		CREATE VIEW plain AS SELECT above(2); CREATE MATERIALIZED VIEW v1 AS TABLE plain; CREATE MATERIALIZED VIEW v0 AS TABLE v1;
		CREATE MATERIALIZED VIEW v5 AS SELECT above(6); CREATE MATERIALIZED VIEW v6 AS SELECT above(5)`)
	require.NoError(t, err)
	var dump, notes bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)), "two views that read each other do not keep it from ending")
	assert.NotContains(t, notes.String(), "Skipped")
	var answer string
	require.NoError(t, s.database().QueryRow(s.context(), "SELECT concat_ws('|', (TABLE v0), (TABLE v1), (TABLE v2), (TABLE v3))").Scan(&answer))
	assert.Equal(t, "4|4|3|2", answer)
}

// While a view is still empty, a lookup in it raises an error, and so keeps no lock on it.
func TestARestoreFillsAViewAfterOneInWhichItsLookupFailed(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE FUNCTION above(number int) RETURNS int LANGUAGE plpgsql SET enable_seqscan = off AS
			'DECLARE n int; BEGIN EXECUTE format(''SELECT n FROM v%s WHERE n > 0'', number) INTO STRICT n; RETURN n + 1; EXCEPTION WHEN others THEN RETURN -9; END';
		CREATE MATERIALIZED VIEW v4 AS SELECT 1 AS n; CREATE MATERIALIZED VIEW v3 AS SELECT above(4) AS n;
		CREATE MATERIALIZED VIEW v2 AS SELECT above(3) AS n; CREATE INDEX ON v2 (n);
		CREATE MATERIALIZED VIEW v1 AS SELECT above(2) AS n; CREATE MATERIALIZED VIEW v0 AS SELECT above(1) AS n`)
	require.NoError(t, err)
	var dump bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	var answer string
	require.NoError(t, s.database().QueryRow(s.context(), "SELECT concat_ws('|', (TABLE v0), (TABLE v1), (TABLE v2), (TABLE v3))").Scan(&answer))
	assert.Equal(t, "5|4|3|2", answer)
}

func TestViewsThatReadEachOtherAreNotFilledAgainForEachUnrelatedOne(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const unrelated = 20
	schema := `CREATE SEQUENCE fills; CREATE FUNCTION rows_of_b() RETURNS int LANGUAGE plpgsql AS
			'BEGIN PERFORM nextval(''fills''); RETURN (SELECT count(*) FROM b); EXCEPTION WHEN others THEN RETURN 0; END';
		CREATE MATERIALIZED VIEW a AS SELECT rows_of_b(); CREATE MATERIALIZED VIEW b AS TABLE a;`
	for i := range unrelated {
		schema += fmt.Sprintf("CREATE MATERIALIZED VIEW m%d AS SELECT 1;", i)
	}
	_, err := s.database().Exec(s.context(), schema)
	require.NoError(t, err)
	var dump bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	var rows, fills int
	require.NoError(t, s.database().QueryRow(s.context(), "SELECT (TABLE b), last_value FROM fills").Scan(&rows, &fills))
	assert.Equal(t, 1, rows)
	assert.Less(t, fills, unrelated)
}
