//go:build long

package faults

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/test/harness"
)

// A listener that never permits the read stands in for a bad place on the home's disk.
func TestAStackThatHangsOnAFileOfItsReleaseMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Deploy("site", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 -m http.server $PORT", "page.txt": "a page"}), "--idle", "1h")
	home := c.Owner("site")
	entry := c.Others(home)[0]
	listener, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	require.NoError(t, err)
	defer unix.Close(listener)
	require.NoError(t, filepath.WalkDir(filepath.Join(home.Dir, "releases"), func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Base(path) == "page.txt" {
			return unix.FanotifyMark(listener, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, unix.AT_FDCWD, path)
		}
		return err
	}))

	require.Equal(t, http.StatusBadGateway, c.Get(entry, "site", "/page.txt").Status)
	require.Equal(t, "a page", c.GetPatiently(entry, "site", "/page.txt").Body)
}
