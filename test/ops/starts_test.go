package ops

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// inRelease returns a path in the only release that the node has.
func inRelease(t *testing.T, n *dev.Node, name string) string {
	found, _ := filepath.Glob(filepath.Join(n.Dir, "releases", "v1", "*", name))
	require.Len(t, found, 1)
	return found[0]
}

func TestAHomeMendsAReleaseThatDoesNotBoot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home := c.Nodes[0]
	c.Deploy("shop", testApp(t), "--no-start", "--node", home.Name)
	require.NoError(t, os.WriteFile(inRelease(t, home, "files/server.js"), []byte("\x00"), 0o644))
	require.NoError(t, os.Truncate(inRelease(t, home, "archive.tar.zst"), 10))
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[1], "shop", "/").Status)
	require.Equal(t, home, c.Owner("shop"))
}

func TestDamageThatStopsNoBootIsMendedAtOne(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home := c.Nodes[0]
	c.Deploy("shop", testApp(t), "--no-start", "--node", home.Name)
	program := inRelease(t, home, "files/server.js")
	whole, err := os.ReadFile(program)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(program, []byte(string(whole)+"\n"), 0o644))
	require.NoError(t, os.Chtimes(inRelease(t, home, "archive.tar.zst"), time.Time{}, time.Now().Add(-time.Hour)))
	require.Equal(t, http.StatusOK, c.GetPatiently(home, "shop", "/").Status)
	c.Eventually("the file is mended", func() bool {
		now, _ := os.ReadFile(program)
		return string(now) == string(whole)
	})
}

func TestAReleaseIsMendedThoughNothingBootsIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home := c.Nodes[0]
	c.Deploy("shop", testApp(t), "--no-start", "--node", home.Name)
	id := c.Status("shop").ID
	c.Eventually("a starting node would know of the release without loading the log", func() bool {
		state, _ := os.ReadFile(filepath.Join(home.Dir, "groups", string(directory.GroupID(id)), "machine", "state"))
		return strings.Contains(string(state), filepath.Base(inRelease(t, home, ".")))
	})
	home.Stop(c.Context())
	program := inRelease(t, home, "files/server.js")
	whole, err := os.ReadFile(program)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(program, make([]byte, len(whole)), 0o644))
	require.NoError(t, os.Chtimes(inRelease(t, home, "archive.tar.zst"), time.Time{}, time.Now().Add(-25*time.Hour)))
	c.Restart(home)
	c.Eventually("the file is mended", func() bool {
		now, _ := os.ReadFile(program)
		return string(now) == string(whole)
	})
}

// A slow machine only makes fewer starts.
func TestAnAppThatCannotStartIsTriedEverMoreRarelyUntilADeploy(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: echo trying; exit 3"}), "--no-start")
	starts := func() int { return strings.Count(c.Tidewell("logs", "shop"), "trying\n") }
	began := time.Now()
	c.Eventually("the pause has grown to 8 s", func() bool {
		require.Equal(t, http.StatusServiceUnavailable, c.Get(c.Nodes[1], "shop", "/").Status)
		return starts() >= 5
	})
	pauses := time.Duration(1<<min(starts()-2, 20)-1) * time.Second // none, and then 1 s, 2 s, 4 s...
	require.LessOrEqual(t, min(pauses, 31*time.Second), time.Since(began))

	c.Deploy("shop", testApp(t))
	require.Equal(t, http.StatusOK, c.Get(c.Nodes[2], "shop", "/").Status)
}

func TestARollbackCopiesNoDamagedFileIntoAPersistedFolder(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	deploy := func(price string) {
		c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT", "content/price": price}), "--persist", "content")
	}
	deploy("10")
	first := inRelease(t, c.Nodes[0], "files/content/price")
	deploy("20")
	require.NoError(t, os.WriteFile(first, []byte("90"), 0o644))
	c.Tidewell("rollback", "shop")
	require.Equal(t, "10", c.GetPatiently(c.Nodes[0], "shop", "/content/price").Body)
}

func TestACommandAndARollbackHaveTheirFilesChecked(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	deploy := func(price string) {
		c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec python3 -m http.server $PORT", "price": price}))
	}
	deploy("10")
	first := inRelease(t, c.Nodes[0], ".")
	mends := func(verb ...string) {
		require.NoError(t, os.WriteFile(filepath.Join(first, "files/price"), []byte("90"), 0o644))
		require.NoError(t, os.Chtimes(filepath.Join(first, "archive.tar.zst"), time.Time{}, time.Now().Add(-time.Hour)))
		require.NoError(t, os.RemoveAll(filepath.Join(first, "checked")))
		c.Tidewell(verb...)
		c.Eventually("the file is mended at "+verb[0], func() bool {
			now, _ := os.ReadFile(filepath.Join(first, "files/price"))
			_, err := os.Stat(filepath.Join(first, "checked"))
			return string(now) == "10" && err == nil
		})
	}
	mends("run", "shop", "true")
	deploy("20")
	mends("rollback", "shop")
}
