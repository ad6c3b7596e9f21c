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
	for shell, want := range map[string]Dropper{"bash": {}, "dash": {Shell: "/bin/sh", IsSure: true}} {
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
	sure, doubted := Dropper{Shell: "/bin/sh", IsSure: true}, Dropper{Shell: "/bin/sh"}
	for line, want := range map[string]Dropper{
		"sh -c cat":                     sure,
		"entry cat":                     sure,
		"./by-env":                      {Shell: "/bin/dash", IsSure: true},
		"tini -g -- env A=1 entry":      sure,
		"timeout -s INT 1d entry":       sure,
		"setpriv --nnp entry":           sure,
		"./by-bash sh -c cat":           doubted,
		"bash -ec exec /bin/entry":      doubted,
		"bash -c cat;'entry'":           doubted,
		"npm start":                     doubted,
		"bash -e /bin/entry":            doubted,
		"bash -euo pipefail /bin/entry": doubted,
		"cat /bin/entry":                doubted,
		"gosu cat entry":                doubted,
		"tini /data/server sh":          doubted,
		"./by-cat sh":                   doubted,
		"./by-bash cat":                 {},
		"bash -euo pipefail ./by-bash":  {},
		"missing /bin/zsh /dev/tty":     {},
	} {
		release := app.Release{OwnRoot: true, WorkDir: "/srv", ImageEnv: map[string]string{"PATH": "/bin"}, Web: strings.Fields(line)}
		dropper, err := h.ShellThatDropsNames(t.Context(), app.NewID("test"), release, root)
		require.NoError(t, err, line)
		require.Equal(t, want, dropper, line)
	}
}

func TestOnlyAShellThatAnswersIsSureToDropNames(t *testing.T) {
	t.Parallel()
	h, root := newHost(t, Options{}), imageWith(t, "/bin/bash")
	libraries, err := filepath.Glob(root + "/lib/*/libtinfo.so*")
	require.NoError(t, err)
	require.Len(t, libraries, 1)
	require.NoError(t, os.Mkdir(root+"/opt", 0o755))
	require.NoError(t, os.Rename(libraries[0], root+"/opt/"+filepath.Base(libraries[0])))
	putFile(t, root+"/bin/zsh", "no program")
	path := map[string]string{"LD_LIBRARY_PATH": "/opt"}
	for name, c := range map[string]struct {
		release app.Release
		want    Dropper
	}{
		"the image finds its libraries": {release: app.Release{Web: []string{"/bin/bash"}, ImageEnv: path}},
		"the user finds them":           {release: app.Release{Web: []string{"/bin/bash"}, Env: path}},
		"nothing finds them":            {app.Release{Web: []string{"/bin/bash"}}, Dropper{Shell: "/bin/bash"}},
		"it cannot be started":          {app.Release{Web: []string{"serve", "/bin/zsh"}}, Dropper{Shell: "/bin/zsh"}},
	} {
		c.release.OwnRoot = true
		dropper, err := h.ShellThatDropsNames(t.Context(), app.NewID("test"), c.release, root)
		require.NoError(t, err, name)
		require.Equal(t, c.want, dropper, name)
	}
}
