package host

import (
	"context"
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
	root := imageWith(t, "/bin/sh", "/bin/cat", "/bin/rm", "/bin/ls", "/bin/mkdir")
	for _, path := range []string{"/run/a", "/data/.b", "/data/seeds/c"} {
		putFile(t, root+path, path)
	}
	s := newStack(t, newHost(t, Options{}), root).withDatabase()
	isFirst, isNew := false, true
	s.spec.Release.OwnRoot = true
	s.spec.IsFirstBundle = func(string) bool { return isFirst }
	s.spec.DataIsNew = func(context.Context) (bool, error) { return isNew, nil }
	s.restart()
	require.Empty(t, s.mustRun("ls -A /data"), "a later release's deploy may yet fail")

	isFirst = true
	require.Equal(t, "/run/a/data/.b/data/seeds/c+tidewell", s.mustRun("echo -n + >>/data/seeds/c; cat /run/a /data/.b /data/seeds/c /etc/hostname"))

	isNew = false
	afterABoot := func(script string) string {
		s.mustRun(script)
		s.restart()
		return s.mustRun("ls -A /data")
	}
	require.Empty(t, afterABoot("rm -r /data/.b /data/seeds"), "what the app has deleted stays so")
	require.Equal(t, ".b\nseeds", afterABoot("mkdir -p /data/.tidewell-seed/copy/part"), "an interrupted copy begins again")
	require.Equal(t, "seeds", afterABoot("rm /data/.b; mkdir /data/.tidewell-seed"), "but not in a volume that has been used since")
	require.Equal(t, "rest\nseeds", afterABoot("mkdir -p /data/.tidewell-seed/whole/rest"), "an interrupted move goes on")
	afterABoot("mkdir -p /data/.tidewell-seed/whole; echo image >/data/.tidewell-seed/whole/taken; echo app >/data/taken")
	require.Equal(t, "app", s.mustRun("cat /data/taken"), "and replaces nothing")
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
