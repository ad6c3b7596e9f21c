package e2e

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

const dumpEnd = "--\n-- PostgreSQL database dump complete\n--\n"

const awkwardSchema = `CREATE TABLE "it's; odd" (id serial PRIMARY KEY, note text DEFAULT 'the OWNER TO x');
INSERT INTO "it's; odd" (note) VALUES (E'é\r\n\\.\n\\connect other\nGRANT ALL;\n-- PostgreSQL database dump\n'), ('\.'), (repeat('long', 50000)), (DEFAULT);
CREATE FUNCTION quoted() RETURNS text LANGUAGE plpgsql AS $f$ BEGIN RETURN $$;
COPY x FROM stdin;
$$; END $f$;
CREATE FUNCTION unquoted(n int) RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT CASE WHEN n > 0 THEN 1 ELSE 2 END; END;
CREATE RULE twice AS ON DELETE TO "it's; odd" DO ALSO (NOTIFY a; NOTIFY b);
COMMENT ON TABLE "it's; odd" IS 'a /* comment'; GRANT SELECT ON "it's; odd" TO PUBLIC; SELECT lo_from_bytea(77, 'large')`

func dumpsAsPeopleMakeThem(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, awkwardSchema)
	state := func() string {
		return c.SQL(name, `SELECT md5(string_agg(note, '' ORDER BY id)), quoted(), unquoted(0), (SELECT string_agg(tablename, ',') FROM pg_tables WHERE schemaname = 'public') FROM "it's; odd"`)
	}
	saved, dir := state(), harness.TempDir(t)
	for _, script := range []string{
		`pg_dump --clean --create $DB | gzip`,
		`pg_dump --clean --if-exists --inserts --quote-all-identifiers $DB`,
		`pg_dump --format=custom --schema=public $DB`,
		`pg_dump --format=tar $DB | gzip`,
		`pg_dump --format=directory --file=/tmp/d $DB; tar -C /tmp -c d`,
		`pg_dump $DB | sed 's/$/\r/' | iconv -f utf-8 -t utf-16`,
		`printf '\xef\xbb\xbf'; pg_dump $DB`,
	} {
		dump, err := c.Command("run", name, "--", "bash", "-ec", "DB=$DATABASE_URL; "+script).Output()
		require.NoError(t, err, script)
		c.SQL(name, "CREATE TABLE later ()")
		source := "-"
		if strings.Contains(script, "directory") {
			unpack := exec.Command("tar", "-C", dir, "-x")
			unpack.Stdin, source = bytes.NewReader(dump), filepath.Join(dir, "d")
			require.NoError(t, unpack.Run())
		}
		output, exit := through(c, 1, string(dump), "restore", name, source, "--yes")
		require.Zero(t, exit, "%s: %s", script, output)
		require.Equal(t, saved, state(), script)
	}
}

func foreignDumpNamesWhatIsSkipped(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	const dump = `SET transaction_timeout = 0;
DROP DATABASE d8f3;
CREATE DATABASE d8f3 WITH TEMPLATE = template0 ENCODING = 'UTF8' LOCALE = 'en_US.UTF-8';
\connect d8f3
ALTER DATABASE d8f3 SET search_path TO '$user', 'public', 'heroku_ext';
CREATE SCHEMA heroku_ext;
ALTER SCHEMA heroku_ext OWNER TO u4kq;
COMMENT ON EXTENSION plpgsql IS 'a language';
CREATE EXTENSION IF NOT EXISTS pg_stat_statements WITH SCHEMA heroku_ext;
CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA heroku_ext;
CREATE FUNCTION heroku_ext.validate() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE EVENT TRIGGER validate ON ddl_command_end EXECUTE FUNCTION heroku_ext.validate();
CREATE TABLE public.people AS SELECT 'Ada' AS name;
GRANT ALL ON TABLE public.people TO u4kq;
`
	output, exit := through(c, 0, dump+dumpEnd, "restore", name, "-", "--yes")
	require.Zero(t, exit, output)
	for _, skipped := range []string{"pg_stat_statements", "EVENT TRIGGER validate", "plpgsql", "owners", "grants", "locale"} {
		require.Regexp(t, "Skipped .*"+skipped, output)
	}
	require.Equal(t, "Ada|4", c.SQL(name, "SELECT name, length(gen_random_bytes(4)) FROM people"))

	for more, problem := range map[string]string{
		"CREATE VIEW v AS TABLE heroku_ext.pg_stat_statements;\n": "line 15",
		"CREATE POLICY p ON public.people TO u4kq USING (true);":  `role "u4kq" does not exist`,
		"\\connect other\nCREATE TABLE more ();\n":                "several databases",
		"BEGIN; DELETE FROM public.people;\n":                     "leaves a transaction open",
		"COPY public.people FROM stdin;\nGrace\n":                 "not a whole pg_dump file",
	} {
		output, exit = through(c, 0, dump+more+dumpEnd, "restore", name, "-", "--yes")
		require.Equal(t, 1, exit, output)
		require.Contains(t, output, problem)
	}
	require.Equal(t, "Ada", c.SQL(name, "TABLE people"))
}
