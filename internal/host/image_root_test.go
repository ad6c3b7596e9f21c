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
	for shell, want := range map[string]string{"bash": "", "dash": "/bin/sh"} {
		root := imageWith(t, "/bin/"+shell)
		require.NoError(t, os.Symlink(shell, root+"/bin/sh"))
		for _, release := range []app.Release{
			{OwnRoot: true, Web: []string{"/bin/sh", "-c", "serve"}},
			{OwnRoot: true, Web: []string{"serve"}, Workers: []app.Worker{{Name: "worker", Argv: []string{"work"}}}},
		} {
			dropper, err := h.ShellThatDropsNames(t.Context(), app.NewID("test"), release, root)
			require.NoError(t, err)
			require.Equal(t, want, dropper, shell)
		}
	}
}

func TestAShellThatAnImageStartsByItselfIsFound(t *testing.T) {
	t.Parallel()
	h, root := newHost(t, Options{}), imageWith(t, "/bin/bash", "/bin/dash", "/bin/env", "/bin/cat")
	require.NoError(t, os.Symlink("/bin/dash", root+"/bin/sh"))
	for path, line := range map[string]string{"/bin/entry": "/bin/sh -e", "/srv/by-env": " /bin/env dash", "/srv/by-bash": "/bin/bash", "/srv/by-cat": "/bin/cat"} {
		putFile(t, root+path, "#!"+line+"\n")
	}
	for line, want := range map[string]string{
		"sh -c cat":                 "/bin/sh",
		"entry cat":                 "/bin/sh",
		"./by-env":                  "/bin/dash",
		"tini -g -- env A=1 entry":  "/bin/sh",
		"./by-bash sh -c cat":       "/bin/sh",
		"bash -ec exec /bin/entry":  "/bin/sh",
		"npm start":                 "/bin/sh",
		"./by-bash cat":             "",
		"bash -e /bin/entry":        "",
		"cat /bin/entry":            "",
		"./by-cat sh":               "",
		"missing /bin/zsh /dev/tty": "",
	} {
		release := app.Release{OwnRoot: true, WorkDir: "/srv", ImageEnv: map[string]string{"PATH": "/bin"}, Web: strings.Fields(line)}
		dropper, err := h.ShellThatDropsNames(t.Context(), app.NewID("test"), release, root)
		require.NoError(t, err, line)
		require.Equal(t, want, dropper, line)
	}
}
