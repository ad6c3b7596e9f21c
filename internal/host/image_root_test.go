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

func TestAnImagesFilesInRunAreSeen(t *testing.T) {
	t.Parallel()
	root := imageWith(t, "/bin/sh", "/bin/cat")
	putFile(t, root+"/run/a", "from the image, ")
	s := newStack(t, newHost(t, Options{}), root).withDatabase()
	s.spec.Release.OwnRoot = true
	s.restart()
	require.Equal(t, "from the image, tidewell", s.mustRun("cat /run/a /etc/hostname"))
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
