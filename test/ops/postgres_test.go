package ops

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/host/service"
	"tidewell/test/harness"
)

// laterPostgres returns the bin folder of a stand-in for a later version, whose SQL names a setting
// that the installed one lacks, and whose server and pg_dump must not be used.
func laterPostgres(t *testing.T) string {
	installed, err := service.Programs{}.Find()
	require.NoError(t, err)
	bin := filepath.Join(harness.TempDir(t), "bin")
	require.NoError(t, os.Mkdir(bin, 0o755))
	const onlyVersion = `[ "$1" = --version ] && echo "${0##*/} (PostgreSQL) 99.1"`
	for name, script := range map[string]string{
		"postgres": onlyVersion, "initdb": onlyVersion, "pg_dump": onlyVersion,
		"pg_restore": `echo 'SET later_timeout = 0;'; exec ` + installed.PostgresBin + `/pg_restore "$@"`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	}
	return bin
}

func TestRestoreInPlaceBesideALaterPostgres(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	const state = "SELECT note, version() FROM notes"
	saved := c.SQL("hello", "CREATE TABLE notes AS SELECT 'saved' AS note; "+state)
	bin := laterPostgres(t)
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, "--postgres-bin", bin)
	}
	c.Restart(c.Nodes...)
	c.GetPatiently(c.Nodes[0], "hello", "/")

	backup := filepath.Join(harness.TempDir(t), "backup")
	c.Tidewell("backup", "hello", backup)
	c.SQL("hello", "DELETE FROM notes")
	c.Tidewell("restore", "hello", backup, "--yes")
	require.Equal(t, saved, c.SQL("hello", state))
}

func TestNodeThatDiesDuringARestoreLosesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'saved' AS note")
	backup := filepath.Join(harness.TempDir(t), "backup")
	c.Tidewell("backup", "hello", backup)
	c.SQL("hello", "UPDATE notes SET note = 'latest'")

	// The skipped extension is reported once the new cluster is being filled.
	slow := harness.Folder(t, map[string]string{"slow.sql": "CREATE EXTENSION absent; SELECT pg_sleep(1000);\n-- PostgreSQL database dump complete\n"})
	cmd := c.Command("restore", "hello", filepath.Join(slow, "slow.sql"), "--yes")
	notes, err := cmd.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	_, err = notes.Read(make([]byte, 1))
	require.NoError(t, err)
	home := c.Owner("hello")
	home.Kill()
	require.Error(t, cmd.Wait())

	c.GetPatiently(c.Others(home)[0], "hello", "/")
	require.Equal(t, "latest", c.SQL("hello", "TABLE notes"))
	c.Tidewell("restore", "hello", backup, "--yes")
	require.Equal(t, "saved", c.SQL("hello", "TABLE notes"))
}

func TestADatabaseGetsAVersionThatAllHaveAndRunsOnlyWhereThatIs(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	first := c.Nodes[0]
	first.Argv = append(first.Argv, "--postgres-bin", laterPostgres(t))
	c.Restart(first)
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", first.Name)
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'kept' AS note")
	require.Equal(t, first, c.Owner("hello"))

	first.Kill()
	first.Argv = withoutUsualPostgres(first.Argv)
	c.Restart(first)
	require.Equal(t, "kept", c.SQL("hello", "SELECT note FROM notes"))
	require.NotEqual(t, first, c.Owner("hello"))
	c.Eventually("a move is refused for the version", func() bool {
		output, err := c.Command("move", "hello", first.Name).CombinedOutput()
		require.Error(t, err)
		return strings.Contains(string(output), "install postgresql-")
	})
}

func TestAVerbLeavesAHomeThatHasLostTheDatabasesPostgres(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home := c.Nodes[0]
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name)
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'kept' AS note")
	c.Tidewell("sleep", "hello")
	require.Equal(t, home, c.Owner("hello"))

	home.Kill()
	home.Argv = withoutUsualPostgres(append(home.Argv, "--postgres-bin", laterPostgres(t)))
	c.Restart(home)
	c.Tidewell("run", "hello", "--", "true")
	require.NotEqual(t, home, c.Owner("hello"))
	require.Equal(t, "kept", c.SQL("hello", "SELECT note FROM notes"))
}

func withoutUsualPostgres(argv []string) []string {
	return append([]string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs none /usr/lib/postgresql && exec "$@"`, "-"}, argv...)
}
