package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// bossTables has what the node reads of pg-boss's. test/e2e runs the library itself.
const bossTables = `CREATE SCHEMA "my ""jobs"; SET search_path = "my ""jobs";
	CREATE TYPE job_state AS ENUM ('created', 'retry', 'active', 'completed');
	CREATE TABLE job (name text DEFAULT 'mail', state job_state DEFAULT 'created', start_after timestamptz, dead_letter text, started_on timestamptz);
	CREATE TABLE queue (name text, dead_letter text);
	CREATE TABLE schedule (cron text, timezone text); CREATE TABLE version (version int); INSERT INTO version VALUES (24)`

// bossScript logs in as pg-boss does.
const bossScript = `const login = Buffer.from("....\0\x03\0\0user\0app\0database\0app\0application_name\0pgboss\0\0"); login.writeUInt32BE(login.length);
	require("net").connect(5432, "127.0.0.1").write(login); 0`

func bossStack(s *testStack) (sql func(string)) {
	s.spec.Release.Schedulers = []string{app.PGBoss}
	s.restart()
	s.eval("1")
	s.setUptime(time.Hour)
	sql = func(statements string) {
		db := s.database()
		_, err := db.Exec(s.context(), `SET search_path = "my ""jobs"; `+statements)
		require.NoError(s.t, err)
		require.NoError(s.t, db.Close(s.context()))
	}
	sql(bossTables)
	return sql
}

func TestAnAppWithPGBossSleepsOnlyWhileItsJobsCanBeForeseen(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := bossStack(s)
	require.Contains(t, s.work(), "not seen to take jobs", "its database may be elsewhere")
	s.eval(bossScript)
	eventually(t, "it is idle", func() bool { return s.work() == "" })
	require.Zero(t, s.NextWake(s.context(), time.Time{}))

	for _, c := range []struct{ change, undo, reason string }{
		{"INSERT INTO job (state) VALUES ('active')", "", "a pg-boss job is running"},
		{"INSERT INTO job (start_after) VALUES (now())", "", "due in a moment"},
		{"INSERT INTO job (start_after) VALUES ('-infinity')", "", `overdue in the queue "mail"`},
		{"INSERT INTO schedule VALUES ('0 3 L * *', 'UTC')", "", `schedule "0 3 L * *"`},
		{"INSERT INTO schedule VALUES ('* * * * *', 'UTC')", "", "due in a moment"},
		{"UPDATE version SET version = 999", "UPDATE version SET version = 24", `version "999"`},
		{"ALTER TABLE job ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "ALTER TABLE job DISABLE ROW LEVEL SECURITY", "row-level security"},
		{"ALTER TABLE job RENAME TO old; CREATE VIEW job AS TABLE old", "DROP VIEW job; ALTER TABLE old RENAME TO job", "not seen"},
		{`CREATE FUNCTION fail(int, text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE ''ran''; END';
			CREATE AGGREGATE public.max(text) (sfunc = fail, stype = int); ALTER TABLE version ALTER version TYPE text; ALTER ROLE app SET search_path = public, pg_catalog`, "", ""},
	} {
		sql(c.change)
		require.Contains(t, s.work(), c.reason)
		sql("DELETE FROM schedule; DELETE FROM job; " + c.undo)
		require.Empty(t, s.work())
	}
	sql("INSERT INTO job (state, start_after) VALUES ('completed', now()), ('retry', now() + '1 hour'), ('created', 'infinity')")
	require.WithinDuration(t, time.Now().Add(time.Hour), s.NextWake(s.context(), time.Time{}), time.Minute)
}

func TestAJobThatIsSentAfterTheLastLookGetsItsWake(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := bossStack(s)
	s.eval(bossScript)
	eventually(t, "it is idle", func() bool { return s.work() == "" })
	require.Zero(t, s.NextWake(s.context(), time.Time{}))
	require.NoError(t, s.Freeze(s.context()))
	require.WithinRange(t, s.LateWake(), time.Time{}, time.Now().Add(time.Second), "none, unless the look was slow")
	s.Thaw()
	require.Zero(t, s.NextWake(s.context(), time.Time{}))
	sql("INSERT INTO job (start_after) VALUES (now() + '1 hour')")
	require.NoError(t, s.Freeze(s.context()))
	require.WithinRange(t, s.LateWake(), time.Now().Add(-time.Minute), time.Now().Add(time.Hour))
}

func TestPGBossVouchesOnlyForLinesThatAreCalledWorkers(t *testing.T) {
	t.Parallel()
	for line, reason := range map[string]string{"worker2": "", "clock": "the node cannot tell when a worker's jobs are due: " + app.SleepAnywayAdvice} {
		s := puppetStack(t, Options{})
		s.spec.Release.Workers = []app.Worker{{Name: line, Argv: []string{"node", "-e", bossScript}}}
		bossStack(s)
		eventually(t, "it has logged in", func() bool {
			db := s.db.current()
			return len(db.readPGBoss(s.context(), s.web.current().cell.PortOwners).Takers) > 0
		})
		require.Equal(t, reason, s.work())
	}
}

func TestAJobThatNoWorkerTakesHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := bossStack(s)
	s.eval(bossScript)
	sql(`INSERT INTO queue VALUES ('mail', 'failed'), ('failed', NULL), ('own', 'own');
		INSERT INTO job (name, state, start_after, dead_letter) VALUES ('failed', 'created', now() - '1 day'::interval, NULL), ('mail', 'created', now() + '1 hour', NULL),
			('lost', 'created', now() - '1 day'::interval, NULL), ('mail', 'completed', now(), 'lost')`)
	eventually(t, "dead letters keep nothing awake", func() bool { return s.work() == "" })
	sql("INSERT INTO job VALUES ('own', 'created', now() - '1 day'::interval, 'own')")
	outlook := s.db.current().readPGBoss(s.context(), unknownOwners)
	require.Contains(t, outlook.Unforeseen, `overdue in the queue "own"`)
	require.WithinDuration(t, time.Now().Add(time.Hour), outlook.Next, time.Minute)
}

func TestTheJobsOfPGBossWaitWhileTheWorkersAreOff(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := bossStack(s)
	sql(`INSERT INTO job (state, start_after, started_on) VALUES ('created', now(), NULL), ('active', now(), now()), ('retry', '2024-02-29', now()),
		('completed', now(), now()), ('created', '9999-12-31', NULL), ('created', 'infinity', NULL); ALTER ROLE app SET default_transaction_read_only = on`)
	ask := func(what string) (answer string) {
		require.NoError(t, s.database().QueryRow(s.context(), `SELECT (`+what+`)::text FROM "my ""jobs".job`).Scan(&answer))
		return answer
	}
	const all, due = "array_agg(job::text ORDER BY job::text)", "count(*) FILTER (WHERE state <= 'active' AND least(start_after, started_on) < now())"
	before := ask(all)
	s.spec.Release = s.spec.Release.WithOff(app.Working)
	for range 2 {
		s.restart()
		s.eval("1")
		require.Equal(t, "0", ask(due))
	}
	require.Empty(t, s.db.current().readPGBoss(s.context(), unknownOwners).Running)
	next := s.nextRelease("green")
	next.Schedulers = s.spec.Release.Schedulers
	s.deploy(next.WithOff())
	require.Equal(t, before, ask(all))
}

func TestABacklogThatTakesLongToPutOffFailsNoBoot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	bossStack(s)(`INSERT INTO job (start_after) VALUES (now());
		CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(21); RETURN NEW; END';
		CREATE TRIGGER backlog BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION slow(); ALTER ROLE app SET statement_timeout = '10s'`)
	s.spec.Release = s.spec.Release.WithOff(app.Working)
	s.restart()
	require.NoError(t, s.Ensure(s.context(), app.Web))
}

func TestABacklogIsPutOffInLittleRoomAndComesBackOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := bossStack(s)
	sql(`INSERT INTO job (start_after) SELECT now() FROM generate_series(1, 80000)`)
	ask := func(what string) (answer float64) {
		require.NoError(t, s.database().QueryRow(s.context(), "SELECT "+what).Scan(&answer))
		return answer
	}
	const size, due = `pg_relation_size('"my ""jobs".job')`, `count(*) FROM "my ""jobs".job WHERE start_after < now()`
	before, on := ask(size), s.spec.Release
	s.spec.Release = on.WithOff(app.Working)
	s.restart()
	s.eval("1")
	require.Zero(t, ask(due))
	require.Less(t, ask(size), 1.5*before)

	sql("ALTER TABLE job ADD CONSTRAINT stuck CHECK (start_after > '9000-01-01') NOT VALID")
	s.spec.Release = on
	s.restart()
	require.ErrorContains(t, s.Ensure(s.context(), app.Web), "bring back the jobs")
	sql("ALTER TABLE job DROP CONSTRAINT stuck")
	s.restart()
	s.eval("1")
	require.InDelta(t, 80000, ask(due), 0)
}

func TestAForkWhoseWorkersAloneAreOnSleepsBetweenItsJobs(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Workers = []app.Worker{{Name: "worker", Argv: []string{"node", "-e", bossScript}}}
	s.spec.Release = s.spec.Release.WithOff(app.Scheduling)
	bossStack(s)("INSERT INTO job (start_after) VALUES (now() + '1 hour')")
	eventually(t, "it is idle", func() bool { return s.work() == "" })
	require.WithinDuration(t, time.Now().Add(time.Hour), s.NextWake(s.context(), time.Time{}), time.Minute)
}
