package host

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/host/backup"
)

// meddler runs a migration when the dump has begun to arrive, and holds back its rows meanwhile.
type meddler func()

func (migrate meddler) Write(p []byte) (int, error) {
	migrate()
	return len(p), nil
}

// The ballast is dumped first, and fits in no pipe.
const ballast = "CREATE SCHEMA a; CREATE TABLE a.ballast AS SELECT gen_random_uuid() FROM generate_series(1, 100000);"

func TestADumpFailsIfItsRowsWereReadUnderAnotherCatalog(t *testing.T) {
	t.Parallel()
	const swap = "ALTER SCHEMA live RENAME TO x; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA x RENAME TO next;"
	s := puppetStack(t, Options{})
	db := s.database()
	exec := func(sql string) {
		_, err := db.Exec(s.context(), sql)
		assert.NoError(t, err, sql)
	}
	dumpBeside := func(migration string) error {
		_, err := s.DumpDatabase(s.context(), meddler(sync.OnceFunc(func() { exec(migration) })), io.Discard)
		return err
	}
	exec(ballast + `CREATE SCHEMA live; CREATE TABLE live.t AS SELECT 1 AS n; CREATE SCHEMA next; CREATE TABLE next.t AS SELECT 2 AS n;
		CREATE SEQUENCE ticket; CREATE TABLE jobs (id int PRIMARY KEY); CREATE TYPE state AS ENUM ('paid', 'due'); CREATE TYPE pair AS (l int, r int);
		CREATE TABLE typed AS SELECT '{paid}'::state[] AS states, (1, 2)::pair AS pair;
		CREATE FUNCTION f() RETURNS int RETURN 1; CREATE FUNCTION g() RETURNS int RETURN 3`)
	assert.NoError(t, dumpBeside(`CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2;
		ALTER TYPE state ADD VALUE 'void'; CREATE TABLE later (); CREATE INDEX ON live.t (n); REINDEX TABLE jobs`), "no row depends on these")
	const grant = "GRANT USAGE ON SCHEMA live TO public; COMMIT; REVOKE USAGE ON SCHEMA live FROM public; COMMIT;"
	assert.NoError(t, dumpBeside(strings.Repeat(grant, 100)), "nor on these")
	for _, migration := range []string{
		swap,
		grant + swap + grant + swap + grant,
		grant + "ALTER SCHEMA live RENAME TO x; CREATE SCHEMA live; COMMIT; DROP SCHEMA live; ALTER SCHEMA x RENAME TO live;" + grant,
		"ALTER SEQUENCE ticket RESTART",
		"ALTER TYPE state RENAME VALUE 'paid' TO 'x'; ALTER TYPE state RENAME VALUE 'due' TO 'paid'; ALTER TYPE state RENAME VALUE 'x' TO 'due'",
		"ALTER TYPE pair DROP ATTRIBUTE l, ADD ATTRIBUTE l int",
		"ALTER ROLE app SET timezone = 'Asia/Tokyo'",
	} {
		assert.ErrorContains(t, dumpBeside(migration), "changed during the dump", migration)
	}
	exec("CREATE TABLE audit AS SELECT 'ticket'::regclass, 'english'::regconfig")
	assert.NoError(t, dumpBeside("CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2"), "no row names a function")
	assert.ErrorIs(t, dumpBeside("ALTER INDEX jobs_pkey RENAME TO jobs_key"), backup.ErrMigrated)
	exec("CREATE TABLE named AS SELECT 'f'::regproc AS handler")
	assert.ErrorContains(t, dumpBeside("ALTER FUNCTION f RENAME TO x; ALTER FUNCTION g RENAME TO f; ALTER FUNCTION x RENAME TO g"), "changed during the dump")
}

func TestADumpBeginsAgainIfItsDefinitionsWereReadUnderAnotherCatalog(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	db, watcher := s.database(), s.database()
	exec := func(sql string) {
		_, err := db.Exec(s.context(), sql)
		require.NoError(t, err, sql)
	}
	exec(`CREATE TABLE t AS SELECT 'old' AS version; CREATE SEQUENCE s1; CREATE SEQUENCE s2; CREATE VIEW v1 AS SELECT 1; CREATE VIEW v2 AS SELECT 2;
		CREATE FUNCTION f1() RETURNS int RETURN 1; CREATE FUNCTION f2() RETURNS int RETURN 2; CREATE DOMAIN d1 int; CREATE DOMAIN d2 text;
		CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; CREATE INDEX ON m (n); CREATE TEMPORARY TABLE scratch (n int PRIMARY KEY)`)
	rowsBeside := func(migration string) string {
		exec("BEGIN; LOCK t; " + migration)
		var dump bytes.Buffer
		dumped := make(chan error, 1)
		go func() {
			_, err := s.DumpDatabase(s.context(), &dump, io.Discard)
			dumped <- err
		}()
		eventually(t, "the dump waits for its lock", func() (waits bool) {
			return watcher.QueryRow(s.context(), "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted").Scan(&waits) == nil && waits
		})
		exec("COMMIT")
		require.NoError(t, <-dumped)
		return rowsOf(t, &dump)
	}
	assert.Contains(t, rowsBeside("UPDATE t SET version = 'new'; REFRESH MATERIALIZED VIEW m; DROP TABLE scratch"), "\nold\n", "an app may do these without pause")
	for kind, name := range map[string]string{"SEQUENCE": "s", "VIEW": "v", "FUNCTION": "f", "DOMAIN": "d"} {
		rows := rowsBeside(fmt.Sprintf(`UPDATE t SET version = 'after the %[1]s';
			ALTER %[1]s %[2]s1 RENAME TO x; ALTER %[1]s %[2]s2 RENAME TO %[2]s1; ALTER %[1]s x RENAME TO %[2]s2`, kind, name))
		assert.Contains(t, rows, "after the "+kind, "it has the new names, so it must have the new rows")
	}
}

func rowsOf(t *testing.T, dump io.Reader) string {
	restore := exec.Command("pg_restore", "--data-only", "--file=-")
	restore.Stdin = dump
	rows, err := restore.Output()
	require.NoError(t, err)
	return string(rows)
}

func TestADumpThatCouldNotBeTriedSaysSo(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{TrialMemoryBytes: 1 << 20})
	about, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
	require.NoError(t, err)
	require.False(t, about.Untried)
	trials := filepath.Join(s.host.opts.Dir, backup.TrialsFolder)
	require.NoError(t, unix.Mount("", trials, "tmpfs", 0, "size=1m"))
	defer func() { require.NoError(t, unix.Unmount(trials, unix.MNT_DETACH)) }()
	about, err = s.DumpDatabase(s.context(), io.Discard, io.Discard)
	require.NoError(t, err)
	require.True(t, about.Untried)
}

func TestADumpIsTriedInMemoryIfTheDiskHasNoRoom(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{TrialMemoryBytes: 48 << 20})
	trials := filepath.Join(s.host.opts.Dir, backup.TrialsFolder)
	require.NoError(t, os.MkdirAll(trials, 0o700))
	require.NoError(t, unix.Mount("", trials, "tmpfs", 0, "size=1m"))
	defer func() { require.NoError(t, unix.Unmount(trials, unix.MNT_DETACH)) }()
	dumpAfter := func(sql string) (untried bool, _ error) {
		_, err := s.database().Exec(s.context(), sql)
		require.NoError(t, err)
		about, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
		return about.Untried, err
	}
	untried, err := dumpAfter("CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN $1; CREATE TABLE t AS SELECT generate_series(1, 2) n; CREATE UNIQUE INDEX ON t (f(n))")
	require.NoError(t, err)
	require.False(t, untried)
	_, err = dumpAfter("CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE RETURN $1 / 9")
	require.ErrorIs(t, err, backup.ErrWouldNotRestore)
	untried, err = dumpAfter("DROP TABLE t; CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)")
	require.NoError(t, err)
	require.True(t, untried)
}

func TestATrialLeavesRoomForTheLargestVolumeThatHasAny(t *testing.T) {
	t.Parallel()
	var neighbour atomic.Int64
	s := puppetStack(t, Options{TrialMemoryBytes: 1 << 20, VolumeSizes: func() []int64 { return []int64{1 << 20, neighbour.Load()} }})
	trials := filepath.Join(s.host.opts.Dir, backup.TrialsFolder)
	require.NoError(t, os.MkdirAll(trials, 0o700))
	require.NoError(t, unix.Mount("", trials, "tmpfs", 0, "size=1g"))
	defer func() { require.NoError(t, unix.Unmount(trials, unix.MNT_DETACH)) }()
	for sizeMiB, crowded := range map[int64]bool{900: true, 1100: false} {
		neighbour.Store(sizeMiB << 20)
		about, err := s.DumpDatabase(s.context(), io.Discard, io.Discard)
		require.NoError(t, err)
		require.Equal(t, crowded, about.Untried, sizeMiB)
	}
}

// The generated column has the load take on the app's settings before it lifts the check. IST is also Israel's zone.
func TestARestoreKeepsTheConstantsOfACheck(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
		CREATE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT f($1)'; CREATE TABLE z (x text, g text GENERATED ALWAYS AS (slug(x)) STORED);
		CREATE TABLE t (d timestamptz CHECK (d >= '2020-01-02 00:00+00' AND d <= now())); INSERT INTO t VALUES ('2021-01-01');
		ALTER DATABASE app SET timezone = 'Asia/Kolkata'; ALTER DATABASE app SET datestyle = 'SQL, DMY'`)
	require.NoError(t, err)
	var dump bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	_, err = s.database().Exec(s.context(), "INSERT INTO t VALUES ('2020-01-02 00:00+00')")
	require.NoError(t, err)
}

// The function refuses as pgvector's IVFFlat does, which Debian 12 lacks.
func TestAnIndexThatNeedsMoreMemoryToBuildIsSavedAndRestored(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	_, err := s.database().Exec(s.context(), `CREATE FUNCTION hungry(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF pg_size_bytes(current_setting('maintenance_work_mem')) < 7e8 THEN RAISE program_limit_exceeded USING MESSAGE = 'raise maintenance_work_mem'; END IF;
			RETURN n;
		END $$;
		SET maintenance_work_mem = '1GB'; CREATE TABLE t AS SELECT 1 AS n; CREATE INDEX large ON t (hungry(n))`)
	require.NoError(t, err)
	var dump bytes.Buffer
	_, err = s.DumpDatabase(s.context(), &dump, io.Discard)
	require.NoError(t, err)
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, io.Discard)))
	_, err = s.database().Exec(s.context(), "DROP INDEX large")
	require.NoError(t, err)
}
