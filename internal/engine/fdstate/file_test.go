package fdstate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnOpenReadOnlyFileIsKnownByItsContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "library.jar")
	install := func(content string, modified int64) {
		require.NoError(t, errors.Join(os.WriteFile(path+".new", []byte(content), 0o644),
			os.Chtimes(path+".new", time.Time{}, time.Unix(modified, 0)), os.Rename(path+".new", path)))
	}
	install("old", 1)
	require.NoError(t, os.Link(path, path+".old")) // so that no later file gets its inode
	var st unix.Stat_t
	require.NoError(t, unix.Stat(path, &st))
	d := &description{Path: []byte(path)}
	require.NoError(t, d.stamp(path, &st, nil))

	install("new", 1)
	require.ErrorContains(t, checkStamp(os.Getpid(), d), "has changed")
	require.NoError(t, checkStamp(os.Getpid(), &description{Path: d.Path, Stamp: d.Stamp}), "as an earlier release saved it")
	install("old", 2)
	require.NoError(t, checkStamp(os.Getpid(), d))
}
