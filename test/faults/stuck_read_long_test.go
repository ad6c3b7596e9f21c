//go:build long

package faults

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// deployStuckPage deploys an app whose page cannot be opened on its home. A listener that never permits that stands in for a bad place on the disk.
func deployStuckPage(t *testing.T, c *harness.Cluster) (home *dev.Node) {
	c.Deploy("site", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 -m http.server $PORT", "page.txt": "a page"}), "--idle", "1h")
	home = c.Owner("site")
	listener, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(listener) })
	require.NoError(t, filepath.WalkDir(filepath.Join(home.Dir, "releases"), func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Base(path) == "page.txt" {
			return unix.FanotifyMark(listener, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, unix.AT_FDCWD, path)
		}
		return err
	}))
	return home
}

func TestAStackThatHangsOnAFileOfItsReleaseMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry := c.Others(deployStuckPage(t, c))[0]
	require.Equal(t, http.StatusBadGateway, c.Get(entry, "site", "/page.txt").Status)
	require.Equal(t, "a page", c.GetPatiently(entry, "site", "/page.txt").Body)
}

func TestARequestThatHangsOnAFileEndsThoughItsStackCannotMove(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	home := deployStuckPage(t, c)
	require.Equal(t, http.StatusBadGateway, c.Get(home, "site", "/page.txt").Status)
	require.Equal(t, http.StatusOK, c.Get(home, "site", "/").Status, "the app's other threads serve on")
}
