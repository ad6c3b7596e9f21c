//go:build long

package ops

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/known"
	"tidewell/test/harness"
)

func TestTheWayBackFromARestoreHasWhatWasWrittenWhileItLoaded(t *testing.T) {
	t.Parallel()
	c, saved := harness.Start(t, harness.Options{Nodes: 1, Faults: true}), harness.TempDir(t)+"/saved"
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT"}), "--disk", "200M")
	c.SQL("shop", "CREATE TABLE t (v text)")
	c.Tidewell("run", "shop", "touch", "/data/word-saved")
	c.Tidewell("backup", "shop", saved)
	c.SQL("shop", "INSERT INTO t SELECT repeat(md5(g::text), 9) FROM generate_series(1, 200000) g; CHECKPOINT")
	c.Tidewell("run", "shop", "sh", "-c", "rm /data/word-saved; yes | head -c 130M >/data/large") // together over --disk

	staged, restore := c.Arm(c.Nodes[0], "restore.staged", "wait"), c.Command("restore", "shop", saved, "--yes")
	require.NoError(t, restore.Start())
	c.Eventually("the backup is loaded", staged.Fired)
	c.SQL("shop", "INSERT INTO t VALUES ('late')")
	c.Tidewell("run", "shop", "touch", "/data/word-late")
	staged.Release()
	require.NoError(t, restore.Wait())
	c.Sleep("shop")

	history, err := c.API(c.Live()).History(c.Context(), "shop")
	require.NoError(t, err)
	back := slices.DeleteFunc(history.Points, func(p client.Point) bool { return p.Cause != app.BeforeRestore })
	require.Len(t, back, 1)
	c.Tidewell("rewind", "shop", "--to", fmt.Sprint(back[0].ID), "--yes")
	c.SQL("shop", "INSERT INTO t VALUES ('after')")
	require.Equal(t, "200002", c.SQL("shop", "SELECT count(*) FROM t"))
	require.Equal(t, "word-late", wordsOf(c, "shop"))
}

func TestARestoreOfManyFilesRefusesNoRequest(t *testing.T) {
	t.Parallel()
	c, saved := harness.Start(t, harness.Options{Nodes: 1}), harness.TempDir(t)+"/saved"
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT"}))
	c.Tidewell("run", "shop", "sh", "-c", "cd /data; seq 20000 | xargs touch")
	c.Tidewell("backup", "shop", saved)
	ended, refused := make(chan error, 1), 0
	go func() { ended <- c.Command("restore", "shop", saved, "--yes").Run() }()
	for len(ended) == 0 {
		if c.Get(c.Live(), "shop", "/").Status != http.StatusOK {
			refused++
		}
	}
	require.NoError(t, <-ended)
	known.Race(t, "many-files-slow-swap", func(t known.T) { require.Zero(t, refused) })
}

func TestFailedRestoresLeaveTheLastWayBack(t *testing.T) {
	t.Parallel()
	c, saved := harness.Start(t, harness.Options{Nodes: 1}), harness.TempDir(t)+"/saved"
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT"}), "--disk", "200M")
	c.SQL("shop", "CREATE TABLE t (v text)")
	c.Tidewell("run", "shop", "touch", "/data/large")
	c.Tidewell("backup", "shop", saved)
	c.SQL("shop", "INSERT INTO t SELECT repeat(md5(g::text), 9) FROM generate_series(1, 200000) g; CHECKPOINT")
	c.Tidewell("run", "shop", "sh", "-c", "yes | head -c 130M >/data/large") // together over --disk
	c.Tidewell("mark", "shop", "safe")
	c.Tidewell("restore", "shop", saved, "--yes")
	cut := harness.Folder(t, map[string]string{"cut.sql": "--\n-- PostgreSQL database dump\n--\nCREATE TABLE t ();\n"}) + "/cut.sql"
	for range 2 {
		require.Error(t, c.Command("restore", "shop", cut, "--yes").Run())
	}
	c.Sleep("shop")
	c.Tidewell("rewind", "shop", "--to", "safe", "--yes")
	require.Equal(t, "200000", c.SQL("shop", "SELECT count(*) FROM t"))
}
