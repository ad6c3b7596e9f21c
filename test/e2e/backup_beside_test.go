package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestBackupsBesideOtherWork(t *testing.T) {
	runTogether(t, map[string]scenario{
		"rewrite":  backupBesideAMigrationHasEveryRow,
		"again":    backupBeginsAgainAfterAMigrationAmidItsRows,
		"halves":   halvesOfABackupAreFromOneSideOfARestore,
		"commands": restoreEndsCommands,
		"hidden":   stagedFilesAreHiddenAndChecked,
		"cancel":   restoreIsCalledOffWhileTheAppStops,
		"stuck":    swapGoesOnPastWhatIsInItsWay,
	})
}

// conversation is a verb that a test talks to while it runs.
type conversation struct {
	*exec.Cmd
	input  io.WriteCloser
	output *bufio.Reader
}

func converse(t *testing.T, c *harness.Cluster, args ...string) conversation {
	cmd := c.Command(args...)
	input, err := cmd.StdinPipe()
	require.NoError(t, err)
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	return conversation{cmd, input, bufio.NewReader(output)}
}

// ask sends text, and returns the next line of output.
func (c conversation) ask(text string) string {
	fmt.Fprintln(c.input, text)
	line, _ := c.output.ReadString('\n')
	return strings.TrimSpace(line)
}

// end sends the last text, and returns the rest of the output.
func (c conversation) end(text string) (string, error) {
	fmt.Fprintln(c.input, text)
	_ = c.input.Close()
	rest, _ := io.ReadAll(c.output)
	return string(rest), c.Wait()
}

func backupBesideAMigrationHasEveryRow(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE next (LIKE t)")
	for _, migration := range []string{
		"ALTER TABLE t ALTER n TYPE bigint",
		"INSERT INTO next TABLE t; ALTER TABLE t RENAME TO swapped; ALTER TABLE next RENAME TO t; ALTER TABLE swapped RENAME TO next; DELETE FROM next",
	} {
		session, folder := converse(t, c, "psql", name, "-XqAt"), filepath.Join(harness.TempDir(t), "backup")
		require.Equal(t, "begun", session.ask("BEGIN; "+migration+"; SELECT 'begun';"))
		backup := converse(t, c, "backup", name, folder)
		c.Eventually("the dump waits for its lock", func() bool { return c.SQL(name, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted") == "t" })
		_, err := session.end("COMMIT;")
		require.NoError(t, err)
		output, err := backup.end("")
		require.NoError(t, err, output)
		rows, err := exec.Command("pg_restore", "--data-only", "--table=t", "--file=-", filepath.Join(folder, "database.dump")).Output()
		require.NoError(t, err)
		require.Contains(t, string(rows), "FROM stdin;\n1\n", migration)
	}
}

// The dump reads z after the ballast, which fits in no pipe, and then needs the index of its long values.
func backupBeginsAgainAfterAMigrationAmidItsRows(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.SQL(name, `CREATE TABLE ballast AS SELECT gen_random_uuid() FROM generate_series(1, 100000);
		CREATE TABLE z AS SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n`)
	session, folder := converse(t, c, "psql", name, "-XqAt"), filepath.Join(harness.TempDir(t), "backup")
	require.Equal(t, "begun", session.ask("BEGIN; REINDEX TABLE z; SELECT 'begun';"))
	backup := converse(t, c, "backup", name, folder)
	c.Eventually("the dump waits amid its rows", func() bool { return c.SQL(name, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted") == "t" })
	_, err := session.end("ALTER SCHEMA public RENAME TO x; ALTER SCHEMA x RENAME TO public; INSERT INTO z VALUES ('later'); COMMIT;")
	require.NoError(t, err)
	output, err := backup.end("")
	require.NoError(t, err, output)
	rows, err := exec.Command("pg_restore", "--data-only", "--table=z", "--file=-", filepath.Join(folder, "database.dump")).Output()
	require.NoError(t, err)
	require.Contains(t, string(rows), "\nlater\n")
}

func halvesOfABackupAreFromOneSideOfARestore(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	api := c.API(c.Live())
	dumped, err := api.DumpDatabase(c.Context(), name, io.Discard, nil)
	require.NoError(t, err)
	c.Sleep(name)
	require.NoError(t, api.ArchiveData(c.Context(), name, dumped, io.Discard, nil))
	require.NoError(t, api.Restore(c.Context(), name, client.Backup{Input: strings.NewReader(dumpEnd)}, nil))
	require.ErrorContains(t, api.ArchiveData(c.Context(), name, dumped, io.Discard, nil), "replaced during the backup")
}

func restoreEndsCommands(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	backup := backUp(t, c, name)
	command := converse(t, c, "run", name, "--", "sh", "-c", "exec 3>/data/log; echo open; read a; read b; echo lost >&3; echo written")
	require.Equal(t, "open", command.ask(""))
	c.Tidewell("restore", name, backup, "--yes")
	output, err := command.end("")
	require.Error(t, err)
	require.Contains(t, output, "a restore is replacing")
	require.Empty(t, inData(c, name, "ls -A"))
}

func stagedFilesAreHiddenAndChecked(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	inData(c, name, "touch photo")
	files, err := os.ReadFile(filepath.Join(backUp(t, c, name), "data.tar"))
	require.NoError(t, err)
	input, feed := io.Pipe()
	restored := make(chan error, 1)
	go func() {
		restored <- c.API(c.Live()).Restore(c.Context(), name, client.Backup{Input: input, DataBytes: int64(len(files))}, nil)
	}()
	_, err = feed.Write(files)
	require.NoError(t, err)
	c.Eventually("the files are staged", func() bool { return inData(c, name, "test ! -s .tidewell-restore/digest || echo staged") != "" })
	require.Equal(t, "./photo", inData(c, name, "find . -type f"))

	inData(c, name, "rm .tidewell-restore/data/photo")
	fmt.Fprint(feed, dumpEnd)
	require.NoError(t, feed.Close())
	require.ErrorContains(t, <-restored, "nothing was changed")
	require.Equal(t, "photo", inData(c, name, "test ! -e .tidewell-restore; ls"))
}

func restoreIsCalledOffWhileTheAppStops(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, map[string]string{"site.js": `process.on("SIGTERM", () => console.log("leaving"));
require("http").createServer((_, response) => response.end()).listen(process.env.PORT, () => console.log("listening"));`}))
	c.SQL(name, "CREATE TABLE t AS SELECT 'live'")
	restore := converse(t, c, "restore", name, "-", "--yes")
	fmt.Fprint(restore.input, "CREATE TABLE t AS SELECT 'dumped';\n", dumpEnd)
	require.NoError(t, restore.input.Close())
	c.Eventually("the app is asked to stop", func() bool { return strings.Contains(c.Tidewell("logs", name), "leaving") })
	require.NoError(t, restore.Process.Signal(os.Interrupt))
	output, err := restore.end("")
	require.Error(t, err)
	require.Contains(t, output, "called off")
	c.Eventually("the app boots unasked", func() bool { return strings.Count(c.Tidewell("logs", name), "listening") == 2 })
	require.Equal(t, "live", c.SQL(name, "TABLE t"))
}

// An earlier release let a command make its folder again in the middle of a swap.
func swapGoesOnPastWhatIsInItsWay(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	steps, err := os.ReadFile("../../internal/host/service/backup_steps.sh")
	require.NoError(t, err)
	inData(c, name, "mkdir -p s/new/exports exports; touch s/new/exports/saved exports/later s/pledge")
	c.Tidewell("run", name, "--", "env", "STAGING=/data/s", "bash", "-c", string(steps), "steps", "swap_data")
	require.Equal(t, "exports.~1~/later\nexports/saved", inData(c, name, "find exports* -type f | LC_ALL=C sort"))
}

func TestABackupThatCouldNotBeTriedIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("shop", siteFolder(t, nil))
	c.SQL("shop", "CREATE TABLE t AS SELECT 'kept'")
	require.NoError(t, os.WriteFile(filepath.Join(c.Nodes[0].Dir, "trials"), nil, 0o600)) // in the way, as a full disk would be
	folder := filepath.Join(harness.TempDir(t), "backup")
	require.Contains(t, c.Refused("backup", "shop", folder), "may not restore")
	require.NoDirExists(t, folder)
	kept, err := filepath.Glob(folder + ".untried-*")
	require.NoError(t, err)
	require.Len(t, kept, 1)
	c.SQL("shop", "DROP TABLE t")
	c.Tidewell("restore", "shop", kept[0], "--yes")
	require.Equal(t, "kept", c.SQL("shop", "TABLE t"))
}
