package host

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// imageWith makes a root that has those programs of this machine's.
func imageWith(t *testing.T, programs ...string) (root string) {
	root = filepath.Join(t.TempDir(), "root")
	libraries, err := exec.Command("ldd", programs...).Output()
	require.NoError(t, err)
	for _, word := range append(strings.Fields(string(libraries)), programs...) {
		if path := strings.TrimSuffix(word, ":"); filepath.IsAbs(path) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			putFile(t, root+path, string(content))
		}
	}
	return root
}

func putFile(t *testing.T, path, content string) {
	syscall.ForkLock.RLock() // a program cannot be run while a fork of ours has it open for writing
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o755)))
}

func TestAnImagesFilesInRunAndInANewDataAreSeen(t *testing.T) {
	t.Parallel()
	root := imageWith(t, "/bin/sh", "/bin/cat", "/bin/rm", "/bin/ls")
	for _, path := range []string{"/run/a", "/data/.b", "/data/seeds/c"} {
		putFile(t, root+path, path)
	}
	s := newStack(t, newHost(t, Options{}), root).withDatabase()
	s.spec.Release.OwnRoot, s.spec.NewData = true, true
	s.restart()
	require.Equal(t, "/run/a/data/.b/data/seeds/c+tidewell", s.mustRun("echo -n + >>/data/seeds/c; cat /run/a /data/.b /data/seeds/c /etc/hostname"))

	s.mustRun("rm /data/.b; ! test -e /data/.tidewell-seed")
	require.NoError(t, errors.Join(os.Mkdir(s.volume[app.Web]+"/.tidewell-seed", 0o755), os.Chown(s.volume[app.Web]+"/.tidewell-seed", s.uid, s.uid)))
	s.spec.NewData = false
	s.restart()
	require.Equal(t, "/data/.b/data/seeds/c+", s.mustRun("cat /data/.b /data/seeds/c"), "an interrupted copy goes on, and replaces nothing")

	s.mustRun("rm -r /data/.b /data/seeds")
	s.restart()
	require.Empty(t, s.mustRun("ls -A /data"), "what the app has deleted stays so")
}

func TestAnImagesShellIsAskedWhetherItKeepsDottedNames(t *testing.T) {
	t.Parallel()
	h := newHost(t, Options{})
	for shell, want := range map[string]bool{"bash": true, "dash": false} {
		root := imageWith(t, "/bin/"+shell)
		require.NoError(t, os.Symlink(shell, root+"/bin/sh"))
		keeps, err := h.ShellKeepsDottedNames(t.Context(), app.NewID("test"), root)
		require.NoError(t, err)
		require.Equal(t, want, keeps, shell)
	}
}
