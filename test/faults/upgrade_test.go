package faults

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/service"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// laterMajor is the PostgreSQL that `make test-long` puts in bin/postgresql.
const laterMajor = "18"

// installPostgres restarts nodes with more folders in /usr/lib/postgresql. Their new databases still get the usual version.
func installPostgres(t *testing.T, c *harness.Cluster, dir string, nodes ...*dev.Node) {
	usual, err := service.Programs{}.Find()
	require.NoError(t, err)
	const script = `mount -t overlay overlay -o "lowerdir=$0:/usr/lib/postgresql" /usr/lib/postgresql && exec "$@"`
	for _, n := range nodes {
		n.Argv = append(append([]string{"unshare", "--mount", "sh", "-c", script, dir}, n.Argv...), "--postgres-bin", usual.PostgresBin)
	}
	c.Restart(nodes...)
}

func installLaterPostgres(t *testing.T, c *harness.Cluster, nodes ...*dev.Node) {
	dir, err := filepath.Abs("../../bin/postgresql")
	require.NoError(t, err)
	require.DirExists(t, filepath.Join(dir, laterMajor), "`make test-long` installs it")
	installPostgres(t, c, dir, nodes...)
}

// standInPostgres returns a folder with a version 99, which is the installed one under that name. So an upgrade to it can be repeated.
func standInPostgres(t *testing.T) string {
	usual, err := service.Programs{}.Find()
	require.NoError(t, err)
	programs, err := os.ReadDir(usual.PostgresBin)
	require.NoError(t, err)
	dir := harness.TempDir(t)
	require.NoError(t, os.MkdirAll(dir+"/99/bin", 0o755))
	for _, program := range programs {
		script := "#!/bin/sh\n[ \"$1\" != --version ] || exec echo \"${0##*/} (PostgreSQL) 99.1\"\nexec " + filepath.Join(usual.PostgresBin, program.Name()) + " \"$@\"\n"
		require.NoError(t, os.WriteFile(filepath.Join(dir, "99/bin", program.Name()), []byte(script), 0o755))
	}
	return dir
}

func majorOf(c *harness.Cluster, name string) string {
	return c.SQL(name, "SELECT current_setting('server_version_num')::int / 10000")
}

// clusterOf names the files that the database runs on.
func clusterOf(c *harness.Cluster, name string) string {
	return c.SQL(name, "SELECT system_identifier FROM pg_control_system()")
}

func TestAnUpgradeThatIsCutLeavesOneWholeDatabase(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	standIn := standInPostgres(t)
	installPostgres(t, c, standIn, c.Nodes[:2]...)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	upgrade, old := []string{"db", "upgrade", a.name, "--to", "99"}, clusterOf(c, a.name)
	require.Contains(t, c.Refused(upgrade...), "node2 has a replica, and lacks PostgreSQL 99")
	installPostgres(t, c, standIn, c.Nodes[2])
	require.Contains(t, c.Refused("db", "upgrade", a.name, "--to", "9"), "cannot go back")

	for _, step := range []string{"upgrade.staged", "restore.commit_cluster"} {
		a.write(c.Live())
		home := a.owner()
		trap := c.Arm(home, step, "kill")
		c.Refused(upgrade...)
		trap.Await()
		<-home.Exited()
		c.Restart(home)
		a.read(home)
		require.Equal(t, step == "upgrade.staged", clusterOf(c, a.name) == old, step)
	}
}

func TestAnUpgradeLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	home := c.Nodes[0]
	installPostgres(t, c, standInPostgres(t), home)
	a := deployTenant(t, c, "tally", home)
	upgrade, old := []string{"db", "upgrade", a.name, "--to", "99"}, clusterOf(c, a.name)

	c.SQL(a.name, "CREATE TABLE audit (); REVOKE DELETE ON audit FROM app; ALTER ROLE app SET work_mem = '7MB'")
	boot := a.read(home).Boot
	require.Regexp(t, `(?s)nothing was changed.*--accept-changes.*REVOKE`, c.Refused(upgrade...))
	require.Equal(t, boot, a.read(home).Boot, "the trial has found that")
	upgrade = append(upgrade, "--accept-changes")

	// The old server dies once it is copied, and a tunnel boots it again.
	trap := c.Arm(home, "upgrade.staged", "wait")
	refusal := inBackground(c.Command(upgrade...).Run)
	trap.Await()
	for _, pid := range harness.Processes(a.id) {
		if title, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline"); strings.Contains(string(title), "/data/pg\x00") && !strings.Contains(string(title), "/bin/sh") {
			require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	c.Eventually("the old database takes a write", func() bool {
		return c.Command("psql", a.name, "-c", "CREATE TABLE IF NOT EXISTS late ()").Run() == nil
	})
	trap.Release()
	require.Error(t, refusal())
	require.Equal(t, old, clusterOf(c, a.name))

	c.SQL(a.name, `CREATE TABLE outbox (made int)`)
	c.SQL(a.name, `DO $$ BEGIN FOR i IN 1..1000 LOOP SET LOCAL synchronous_commit = off; INSERT INTO outbox VALUES (txid_current()); COMMIT; END LOOP; END $$`)
	ended := make(chan error, 1)
	go func() { ended <- c.Command(upgrade...).Run() }()
	for len(ended) == 0 {
		a.tryWrite(home, 16)
	}
	require.NoError(t, <-ended)
	require.NotEqual(t, old, clusterOf(c, a.name))
	require.Positive(t, a.read(home).Cache)
	require.Equal(t, "7MB|0", c.SQL(a.name, "SELECT current_setting('work_mem'), count(*) FROM late"))
	require.Equal(t, "t", c.SQL(a.name, "SELECT txid_current()::int > max(made) FROM outbox"), "transaction numbers go on")
}

func TestAnUpgradeRefusesWhatADumpWouldChangeWithoutAWord(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	installPostgres(t, c, standInPostgres(t), c.Nodes[0])
	a := deployTenant(t, c, "tally", c.Nodes[0])
	c.SQL(a.name, `CREATE TABLE sales AS SELECT 6 AS v; CREATE MATERIALIZED VIEW "year's end" AS TABLE sales; UPDATE sales SET v = 7;
		CREATE MATERIALIZED VIEW fresh AS TABLE sales; CREATE MATERIALIZED VIEW unfilled AS TABLE sales WITH NO DATA;
		CREATE EXTENSION citext; CREATE TABLE queue AS SELECT 1; ALTER EXTENSION citext ADD TABLE queue;
		CREATE TABLE mail (id int); CREATE TABLE letter (sender text) INHERITS (mail); ALTER TABLE mail ADD recipient text;
		CREATE TABLE page (words tsvector); ALTER DATABASE app CONNECTION LIMIT 50; COMMENT ON DATABASE app IS 'the shop';
		CREATE FUNCTION server() RETURNS int8 IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN system_identifier FROM pg_control_system(); END';
		CREATE TABLE stamped (same int GENERATED ALWAYS AS (1) STORED, other int8 GENERATED ALWAYS AS (server()) STORED); INSERT INTO stamped DEFAULT VALUES;
		CREATE FUNCTION fussy(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 1 / (current_query() !~* '^(select pg_temp.refusal_of|analyze)')::int; END $$;
		CREATE INDEX ON sales (fussy(v));
		GRANT SELECT (v) ON sales TO PUBLIC; ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM app`)
	refusal := c.Refused("db", "upgrade", a.name, "--to", "99")
	for _, change := range []string{
		`view public."year's end" is refreshed`, "lacks public.queue", "as on sales", "DEFAULT PRIVILEGES",
		"public.stamped.other is computed again",
		"public.page.words", "connection limit would change", "comment would be lost", "would fail on public.sales",
	} {
		require.Contains(t, refusal, change)
	}
	require.NotRegexp(t, "public.(fresh|unfilled|mail|letter|stamped.same)|app stops", refusal)
	require.Equal(t, "6|1", c.SQL(a.name, `SELECT * FROM "year's end", queue`))
}
