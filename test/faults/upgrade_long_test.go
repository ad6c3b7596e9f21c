//go:build long

package faults

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

const (
	variedSchema = `CREATE EXTENSION citext; CREATE EXTENSION pgcrypto; CREATE TYPE mood AS ENUM ('up', 'down');
		CREATE TABLE people (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, mail citext NOT NULL UNIQUE, login text, mood mood, twice int GENERATED ALWAYS AS (id * 2) STORED);
		INSERT INTO people (mail, login, mood) SELECT 'Ä' || n, md5(n::text), 'up' FROM generate_series(1, 1000) n;
		CREATE UNLOGGED TABLE scraps AS SELECT 1 AS n; CREATE VIEW others AS SELECT id FROM people WHERE mail IS DISTINCT FROM 'Ä1';
		CREATE TABLE parts (n int REFERENCES people) PARTITION BY HASH (n); CREATE TABLE part PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM people; SELECT lo_from_bytea(4242, 'large'); ALTER DATABASE app SET timezone = 'Asia/Tokyo'`
	variedDigest = `SELECT md5(string_agg(people::text, '' ORDER BY id)), (SELECT count(*) FROM others), (TABLE counted), lo_get(4242),
		current_setting('timezone'), (SELECT last_value FROM people_id_seq) FROM people`
)

func TestARealUpgradeMeetsTheOtherVerbs(t *testing.T) {
	t.Parallel()
	archiving := loneArchivingNode(t)
	c := harness.Start(t, harness.Options{NodeFlags: archiving.NodeFlags})
	plainArgv := slices.Clone(c.Nodes[2].Argv)
	installLaterPostgres(t, c, c.Nodes...)
	a := deployTenant(t, c, "shop", c.Nodes[0])
	c.SQL(a.name, variedSchema)
	old, digest := majorOf(c, a.name), c.SQL(a.name, variedDigest)
	requireWhole := func(c *harness.Cluster, name, major string) {
		t.Helper()
		require.Equal(t, major, majorOf(c, name))
		require.Equal(t, digest, c.SQL(name, variedDigest))
	}
	upgrade := []string{"db", "upgrade", a.name, "--to", laterMajor}
	backups := harness.TempDir(t)
	c.Tidewell("backup", a.name, filepath.Join(backups, old))
	c.SQL(a.name, "CHECKPOINT") // or the recovery of a fork skips the numbers that a sequence has logged ahead
	c.Tidewell("mark", a.name, "old")
	c.SQL(a.name, `ALTER TABLE people RENAME login TO "system_user"`) // which is reserved from version 16 on

	c.SQL(a.name, "CREATE VIEW gone AS SELECT checkpoints_timed FROM pg_stat_bgwriter") // version 17 has dropped that column
	if old < "17" {
		require.Regexp(t, `nothing was changed: PostgreSQL \d+ does not take the database: .*checkpoints_timed`, c.Refused(upgrade...))
	}
	c.SQL(a.name, "DROP VIEW gone")
	c.SQL(a.name, "CREATE FUNCTION someone() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT system_user FROM people LIMIT 1); END'")
	if old < "16" {
		require.Regexp(t, `reserved words in the body of public.someone\(\) would change .*system_user`, c.Refused(upgrade...))
	}
	c.SQL(a.name, "DROP FUNCTION someone")
	c.Tidewell(upgrade...)
	requireWhole(c, a.name, laterMajor)
	require.Equal(t, "1", c.SQL(a.name, "TABLE scraps"))
	require.Equal(t, "t", c.SQL(a.name, "SELECT count(*) > 0 FROM pg_stats WHERE tablename = 'people'"))
	boot := a.writeAndRead(c.Live()).Boot
	c.Tidewell(upgrade...)
	a.sleep()
	require.Equal(t, boot, a.writeAndRead(c.Live()).Boot, "neither a repeat nor a sleep boots it")

	c.Tidewell("fork", a.name, "before", "--at", "old")
	requireWhole(c, "before", old)
	c.Tidewell("fork", a.name, "after")
	requireWhole(c, "after", laterMajor)
	c.Tidewell("backup", "after", filepath.Join(backups, laterMajor))
	for _, made := range []string{laterMajor, old} {
		c.Tidewell("restore", "after", filepath.Join(backups, made), "--yes")
		requireWhole(c, "after", laterMajor)
	}

	home := a.owner()
	home.Kill()
	a.writeAndRead(c.Live())
	c.Restart(home)

	lacking := c.Nodes[2]
	lacking.Argv = plainArgv
	c.Restart(lacking)
	require.Contains(t, c.Refused("move", a.name, lacking.Name), "install postgresql-"+laterMajor)
	c.Tidewell("move", a.name, c.Nodes[0].Name)
	a.writeAndRead(c.Live())

	c.Tidewell("mark", a.name, "new")
	c.Tidewell("rewind", a.name, "--to", "old", "--yes")
	requireWhole(c, a.name, old)
	c.Tidewell("rewind", a.name, "--to", "new", "--yes")
	requireWhole(c, a.name, laterMajor)

	runAndArchive(t, c, "true")
	c.Kill()
	fresh := harness.Start(t, archiving)
	installLaterPostgres(t, fresh, fresh.Nodes...)
	fresh.Tidewell("restore-cluster", "--app", a.name)
	requireWhole(fresh, a.name, laterMajor)
}
