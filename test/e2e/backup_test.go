package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestBackups(t *testing.T) {
	runTogether(t, map[string]scenario{
		"instant":  dataIsFromOneInstant,
		"files":    everyKindOfFileComesBack,
		"database": anyDatabaseComesBack,
		"checks":   rowsThatACheckNowRefusesComeBack,
		"derived":  whatFollowsFromRowsDoesNotKeepThemOut,
		"failure":  failedRestoreLosesNothing,
		"farewell": whatTheAppSavesAsItStopsIsReplacedToo,
		"room":     restoreNeedsNoSpareQuota,
		"dumps":    dumpsAsPeopleMakeThem,
		"foreign":  foreignDumpNamesWhatIsSkipped,
		"redis":    cacheRefusesToSave,
	})
}

func backUp(t *testing.T, c *harness.Cluster, name string) string {
	t.Helper()
	folder := filepath.Join(harness.TempDir(t), "backup")
	c.Tidewell("backup", name, folder)
	return folder
}

func inData(c *harness.Cluster, name, script string) string {
	return c.Tidewell("run", name, "--", "bash", "-ec", "cd /data; "+script)
}

// The app counts in a, then in z, and never syncs. A large file between them takes a while to read.
func dataIsFromOneInstant(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, map[string]string{"site.js": `const fs = require("fs"), files = ["a", "z"].map(name => fs.openSync("/data/" + name, "w"));
fs.writeFileSync("/data/m", require("crypto").randomBytes(20 << 20));
let count = 0;
const step = () => { count++; files.forEach(file => fs.writeSync(file, String(count), 0)) };
step(), setInterval(step, 1);
require("http").createServer((_, response) => response.end()).listen(process.env.PORT);`}))
	for range 3 {
		counts, err := exec.Command("tar", "-xOf", filepath.Join(backUp(t, c, name), "data.tar"), "./a", "./z").Output()
		require.NoError(t, err)
		a, _ := strconv.Atoi(string(counts[:(len(counts)+1)/2]))
		z, _ := strconv.Atoi(string(counts[(len(counts)+1)/2:]))
		require.Positive(t, z)
		require.Contains(t, []int{z, z + 1}, a)
	}
}

func everyKindOfFileComesBack(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	inData(c, name, `mkdir -p empty locked/inner; echo one > locked/inner/a; ln locked/inner/a hard; ln -s /nowhere soft; mkfifo pipe
		echo odd > $'-new\nline \xff'; echo long > $(printf 'n%.0s' {1..255}); echo secret > unreadable; : > nothing
		echo head > sparse; truncate -s 50M sparse; echo middle >> sparse; truncate -s 100M sparse; truncate -s 2M hole
		chmod 555 locked locked/inner; chmod 0 unreadable`)
	const describe = `find . -mindepth 1 -printf '%p %y %m %n %s %l %T@\n' | grep -av ' d ' | sort; find . -type d -printf '%p %m\n' | sort; find . -type f -readable -exec md5sum {} + | sort`
	saved, backup := inData(c, name, describe), backUp(t, c, name)
	info, err := os.Stat(filepath.Join(backup, "data.tar"))
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(1<<20), "holes are not archived")

	inData(c, name, "echo two > hard; rm soft; touch later")
	c.Tidewell("restore", name, backup, "--yes")
	require.Equal(t, saved, inData(c, name, describe))
	require.Equal(t, "secret", inData(c, name, "chmod u+r unreadable; cat unreadable"))
}

func anyDatabaseComesBack(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	for range 4 {
		c.SQL(name, "SELECT count(lo_from_bytea(0, 'x')) FROM generate_series(1, 5000)")
	}
	c.SQL(name, `CREATE TABLE guarded AS SELECT 1 AS tenant; CREATE POLICY own ON guarded USING (tenant = current_setting('my.tenant', true)::int);
		ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE PUBLICATION changes FOR TABLE guarded;
		CREATE TABLE hidden AS SELECT 2 AS n; REVOKE ALL ON hidden FROM app; CREATE UNLOGGED TABLE unlogged AS SELECT 3 AS n;
		CREATE EXTENSION citext; CREATE MATERIALIZED VIEW summary AS SELECT n FROM unlogged;
		CREATE FUNCTION inner_fn(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
		CREATE FUNCTION outer_fn(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN inner_fn(n); END';
		ALTER TABLE unlogged ADD CHECK (outer_fn(n) > 0);
		ALTER DATABASE app SET search_path = "my schema", public; ALTER ROLE app SET timezone = 'Asia/Tokyo'`)
	backup := backUp(t, c, name)
	c.SQL(name, "DROP TABLE guarded, hidden; ALTER DATABASE app RESET ALL; SELECT lo_create(0)")
	output, exit := through(c, 0, "", "restore", name, backup, "--yes")
	require.Zero(t, exit, output)
	require.NotContains(t, output, "Skipped")
	require.Equal(t, `20000|0|2|3|changes|"my schema", public|Asia/Tokyo`, c.SQL(name, `SELECT (SELECT count(*) FROM pg_largeobject_metadata), (SELECT count(*) FROM guarded),
		(TABLE hidden), (TABLE summary), (SELECT pubname FROM pg_publication), current_setting('search_path'), current_setting('timezone')`))
	require.Equal(t, "1", c.SQL(name, "SET my.tenant = 1; TABLE guarded"))
}

func rowsThatACheckNowRefusesComeBack(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, `CREATE TABLE z AS SELECT 1 AS n; CREATE FUNCTION known(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (TABLE z)';
		CREATE TABLE a (n int CONSTRAINT in_z CHECK (known(n)), due timestamptz CONSTRAINT ahead CHECK (due >= now())) PARTITION BY LIST (n);
		CREATE TABLE a1 PARTITION OF a DEFAULT; COMMENT ON CONSTRAINT in_z ON a IS 'kept'; INSERT INTO a VALUES (1, now())`)
	output, exit := through(c, 0, "", "restore", name, backUp(t, c, name), "--yes")
	require.Zero(t, exit, output)
	require.Regexp(t, "Skipped the validation of .*ahead", output)
	require.Equal(t, "1", c.SQL(name, "SELECT n FROM a"))
	require.Equal(t, "ahead|f|\nin_z|t|kept", c.SQL(name, "SELECT conname, convalidated, obj_description(oid) FROM pg_constraint WHERE conrelid = 'a'::regclass ORDER BY 1"))
	require.Contains(t, c.Refused("psql", name, "-c", "INSERT INTO a1 VALUES (1, '2000-01-01')"), "ahead")
	c.Tidewell("restore", name, backUp(t, c, name), "--yes")
}

func whatFollowsFromRowsDoesNotKeepThemOut(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, `CREATE TABLE z (n int PRIMARY KEY); INSERT INTO z VALUES (1), (2); CREATE FUNCTION known(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (TABLE z)';
		CREATE DOMAIN listed int CONSTRAINT in_z CHECK (known(VALUE)); COMMENT ON CONSTRAINT in_z ON DOMAIN listed IS 'kept';
		CREATE DOMAIN soon timestamptz CONSTRAINT ahead CHECK (VALUE >= CURRENT_TIMESTAMP); SET timezone = 'Asia/Tokyo';
		CREATE TABLE a (n listed, due soon[], day timestamptz CONSTRAINT midnight CHECK (extract(hour FROM day) = 0), parent int CONSTRAINT orphan REFERENCES z ON DELETE CASCADE);
		INSERT INTO a VALUES (1, ARRAY[now()], '2020-01-01', 2); CREATE MATERIALIZED VIEW share AS SELECT 1 / (count(*) - 1) FROM z;
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER keep BEFORE DELETE ON a FOR EACH ROW EXECUTE FUNCTION keep(); DELETE FROM z WHERE n = 2`)
	output, exit := through(c, 0, "", "restore", name, backUp(t, c, name), "--yes")
	require.Zero(t, exit, output)
	require.Regexp(t, "(?s)validation of .*orphan.*Skipped `REFRESH MATERIALIZED VIEW public.share`", output)
	require.Equal(t, "1|2", c.SQL(name, "SELECT n, parent FROM a"))
	require.Equal(t, "ahead|f|\nin_z|t|kept\nmidnight|f|\norphan|f|",
		c.SQL(name, "SELECT conname, convalidated, obj_description(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype <> 'p' ORDER BY 1"))
	require.Contains(t, c.Refused("psql", name, "-c", "SELECT '2000-01-01'::soon"), "ahead")
	c.Tidewell("restore", name, backUp(t, c, name), "--yes")
}

func failedRestoreLosesNothing(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, "CREATE TABLE notes AS SELECT 'saved' AS note")
	inData(c, name, "seq 10000 > a")
	backup := backUp(t, c, name)
	c.SQL(name, "UPDATE notes SET note = 'latest'")
	inData(c, name, "echo latest > a")
	boot := getPage(t, c, c.Nodes[0], name).Boot

	read := func(file string) string {
		content, err := os.ReadFile(filepath.Join(backup, file))
		require.NoError(t, err)
		return string(content)
	}
	dump, data := read("database.dump"), read("data.tar")
	for problem, files := range map[string][2]string{
		"no files":        {dump, ""},
		"cut files":       {dump, data[:len(data)/2]},
		"damaged files":   {dump, "damage" + data[6:]},
		"cut database":    {dump[:len(dump)-10], data},
		"no database":     {"", data},
		"cut compression": {"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03", data},
	} {
		c.Refused("restore", name, harness.Folder(t, map[string]string{"database.dump": files[0], "data.tar": files[1]}), "--yes")
		require.Equal(t, "latest a\nlatest", c.SQL(name, "TABLE notes")+" "+inData(c, name, "test ! -e .tidewell-restore; ls -A; cat a"), problem)
	}

	cmd := c.Command("restore", name, "-", "--yes")
	input, err := cmd.StdinPipe()
	require.NoError(t, err)
	notes, err := cmd.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	fmt.Fprint(input, "CREATE EXTENSION absent;\n", strings.Repeat("--\n", 100_000), dumpEnd)
	_, err = notes.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Equal(t, "latest", c.SQL(name, "TABLE notes"), "the old database serves during a restore")
	require.NoError(t, cmd.Process.Kill())
	require.Error(t, cmd.Wait())
	c.Eventually("the restore has ended", func() bool { return !strings.Contains(c.Status(name).AwakeBecause, "open requests") })
	require.Equal(t, "latest", c.SQL(name, "TABLE notes"))
	require.Equal(t, boot, getPage(t, c, c.Nodes[0], name).Boot)
}

func whatTheAppSavesAsItStopsIsReplacedToo(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, map[string]string{"site.js": `const fs = require("fs");
let state = fs.existsSync("/data/state") ? fs.readFileSync("/data/state") : "";
process.on("SIGTERM", () => { fs.writeFileSync("/data/state", state); process.exit() });
require("http").createServer((request, response) => { fs.writeFileSync("/data/state", state += request.url); response.end(state) }).listen(process.env.PORT);`}))
	c.Get(c.Nodes[0], name, "/saved")
	backup := backUp(t, c, name)
	c.Get(c.Nodes[0], name, "/undone")
	c.Tidewell("restore", name, backup, "--yes")
	c.Sleep(name) // which waits until the old process has left
	require.Equal(t, "/saved", inData(c, name, "cat state"))
	require.Equal(t, "/saved/later", c.Get(c.Nodes[0], name, "/later").Body)
}

func restoreNeedsNoSpareQuota(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil), "--disk", "128M")
	const digest = "SELECT md5(string_agg(md5(pad), '' ORDER BY i)) FROM big"
	c.SQL(name, "CREATE TABLE big AS SELECT i, repeat(md5(i::text), 30) AS pad FROM generate_series(1, 85000) i")
	saved := c.SQL(name, digest) + inData(c, name, "head -c 70M /dev/urandom > big; md5sum big")
	c.Tidewell("restore", name, backUp(t, c, name), "--yes")
	require.Equal(t, saved, c.SQL(name, digest)+inData(c, name, "md5sum big"))
	output, exit := through(c, 0, "CREATE TABLE huge AS SELECT repeat(md5(i::text), 30) FROM generate_series(1, 130000) i;\n"+dumpEnd, "restore", name, "-", "--yes")
	require.Equal(t, 1, exit, output)
	require.Contains(t, output, "--disk")
	require.Equal(t, "85000", c.SQL(name, "SELECT count(*) FROM big"))
	require.Contains(t, c.Refused("run", name, "--", "sh", "-c", "head -c 70M /dev/urandom > /data/more && sync /data/more"), "o space left")
}

func cacheRefusesToSave(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	ask := func(command string) string {
		output, _ := through(c, 0, command, "redis", name)
		return strings.TrimSpace(output)
	}
	for _, command := range []string{"SAVE", "BGSAVE", "BGREWRITEAOF", "CONFIG SET appendonly yes"} {
		require.Regexp(t, "^(NOPERM|ERR) ", ask(command), command)
	}
	require.Equal(t, "appendonly\nno", ask("CONFIG GET appendonly"))
	require.Equal(t, "OK", ask("CONFIG SET notify-keyspace-events Ex"))
}
