package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestWhatIsSavedRestores(t *testing.T) {
	runTogether(t, map[string]scenario{
		"answers":     restoredDatabaseGivesTheSameAnswers,
		"constraints": constraintsThatOldRowsFailKeepNoRowsOut,
		"refused":     backupThatWouldNotRestoreFails,
	})
}

func restoredDatabaseGivesTheSameAnswers(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, `CREATE SCHEMA shop; ALTER ROLE app SET search_path = shop, "it's"; ALTER ROLE app SET timezone = 'America/New_York';
		ALTER DATABASE app SET timezone = 'Asia/Tokyo'; ALTER DATABASE app SET default_text_search_config = german; ALTER ROLE app SET statement_timeout = '1min'`)
	c.SQL(name, `CREATE FUNCTION inner_fn(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
		CREATE FUNCTION outer_fn(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_fn($1)';
		CREATE TABLE t (n int, next int GENERATED ALWAYS AS (outer_fn(n)) STORED, at timestamptz);
		CREATE TABLE people (a text, b text CHECK (concat(a, b) IS NOT NULL)); INSERT INTO people VALUES ('Cher');
		CREATE INDEX ON t (outer_fn(n)); INSERT INTO t (n, at) VALUES (1, '2026-03-01 22:00-05');
		CREATE MATERIALIZED VIEW daily AS SELECT at::date, to_tsvector('Häuser') FROM t;
		CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions; CREATE TABLE mail AS SELECT unnest('{Ann,ann}'::extensions.citext[]) AS sender;
		SET search_path = shop, extensions; CREATE VIEW pairs AS SELECT count(*) FROM mail JOIN mail other USING (sender);
		CREATE VIEW names AS SELECT concat(a, b) FROM people;
		CREATE FUNCTION concat(text, text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 || $2'`)
	backup := backUp(t, c, name)
	c.SQL(name, "ALTER ROLE app RESET ALL; ALTER DATABASE app RESET ALL")
	output, exit := through(c, 0, "", "restore", name, backup, "--yes")
	require.Zero(t, exit, output)
	require.NotContains(t, output, "Skipped")
	require.Equal(t, `2|2026-03-01|2026-03-01|'haus':1|Cher|shop, "it's"|1min`,
		c.SQL(name, "SELECT next, t.at::date, daily.*, names.*, current_setting('search_path'), current_setting('statement_timeout') FROM t, daily, names"))
	require.Equal(t, "4", c.SQL(name, "TABLE pairs"), "it joins by an = that is off the app's path")
}

func constraintsThatOldRowsFailKeepNoRowsOut(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, `CREATE TABLE cast_clock (due timestamptz CONSTRAINT by_cast CHECK (due >= 'now'::text::timestamptz));
		CREATE TABLE parent (due timestamptz CONSTRAINT shared CHECK (due >= now())); CREATE TABLE child (LIKE parent INCLUDING ALL); ALTER TABLE child INHERIT parent;
		INSERT INTO cast_clock VALUES (now()); INSERT INTO child VALUES (now());
		CREATE TYPE plan AS ENUM ('free'); CREATE TABLE z (n int PRIMARY KEY, plan plan); CREATE VIEW grouped AS SELECT n, plan, count(*) FROM z GROUP BY n;
		CREATE TABLE a (n int CONSTRAINT orphan REFERENCES z ON DELETE CASCADE) PARTITION BY LIST (n);
		CREATE TABLE a1 PARTITION OF a FOR VALUES IN (1); CREATE TABLE a2 PARTITION OF a DEFAULT;
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER keep BEFORE DELETE ON a FOR EACH ROW EXECUTE FUNCTION keep(); INSERT INTO z VALUES (1); INSERT INTO a VALUES (1); DELETE FROM z`)
	dump := c.Tidewell("run", name, "--", "sh", "-c", "pg_dump --clean --if-exists $DATABASE_URL")
	output, exit := through(c, 0, dump+"\n", "restore", name, "-", "--yes")
	require.Zero(t, exit, output)
	require.Equal(t, "1|1|1|0", c.SQL(name, "SELECT (SELECT count(*) FROM cast_clock), (SELECT count(*) FROM parent), (TABLE a), (SELECT count(*) FROM grouped)"))
	require.Equal(t, "a1|f|t\na2|t|t\ncast_clock|f|t\nchild|f|t\nparent|f|t", c.SQL(name,
		"SELECT conrelid::regclass::text, convalidated, conislocal FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype <> 'p' ORDER BY 1"))
	backUp(t, c, name)
}

func backupThatWouldNotRestoreFails(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, "CREATE TABLE z AS SELECT 1 AS rate; CREATE FUNCTION priced(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * (TABLE z); END'")
	const generated = "CREATE TABLE a (n int, price int GENERATED ALWAYS AS (priced(n)) STORED); INSERT INTO a VALUES (1);"
	for schema, reason := range map[string]string{
		"CREATE TABLE a AS VALUES (1), (2); CREATE UNIQUE INDEX one ON a (priced(column1)); UPDATE z SET rate = 0": "would not restore.*CREATE UNIQUE INDEX one",
		"CREATE TABLE a (r regclass PRIMARY KEY); INSERT INTO a VALUES ('a_pkey')":                                 "would not restore.*a_pkey",
		generated:                           "would not restore.*other values for a.price", // z is loaded after a
		generated + "UPDATE z SET rate = 2": "dump: a restore would compute other values for a.price",
		generated + "UPDATE z SET rate = 2; ALTER TABLE a ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY": "dump: a restore would compute other values for a.price",
		generated + "UPDATE z SET rate = 2; REVOKE SELECT ON a FROM app":                                       "dump: a restore would compute other values for a.price",
	} {
		c.SQL(name, "DROP TABLE IF EXISTS a; UPDATE z SET rate = 1;"+schema)
		folder := filepath.Join(harness.TempDir(t), "backup")
		require.Regexp(t, reason, c.Refused("backup", name, folder))
		require.NoDirExists(t, folder)
	}
}
