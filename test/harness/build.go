package harness

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// buildDir holds what is made once for all the tests of a package.
var buildDir string

func scratchRoot() string { return cmp.Or(os.Getenv("TMPDIR"), "/var/tmp") }

// Main runs a package's tests, and removes what was built for them.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp(scratchRoot(), "tidewell-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDir)
	m.Run() // its result becomes the exit status when TestMain returns
}

var builds = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return build("", buildDir, "") }),
	true:  sync.OnceValues(func() (string, error) { return build("", buildDir, "faults") }),
}

// Binary returns the path of tidewell, built once. TIDEWELL_RACE=1 builds it with the
// race detector, and a race in a node then fails the test.
func Binary(t testing.TB, faults bool) string {
	t.Helper()
	require.NotEmpty(t, buildDir, "call harness.Main from TestMain")
	path, err := builds[faults]()
	require.NoError(t, err)
	return path
}

// BinaryAt returns the path of tidewell as an earlier commit built it. It needs the repository's history.
func BinaryAt(t testing.TB, commit string) string {
	t.Helper()
	once, _ := earlierBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildAt(commit) }))
	path, err := once.(func() (string, error))()
	require.NoError(t, err)
	return path
}

var earlierBuilds sync.Map // by commit

// Precompile fills Go's cache for Binary, and for BinaryAt with these commits.
func Precompile(commits []string) (err error) {
	if buildDir, err = os.MkdirTemp(scratchRoot(), "tidewell-build-"); err != nil {
		return err
	}
	defer os.RemoveAll(buildDir)
	if _, err := builds[false](); err != nil { // first, since the others share its libraries
		return err
	}
	var others errgroup.Group
	others.Go(func() error { _, err := builds[true](); return err })
	for _, commit := range commits {
		others.Go(func() error { _, err := buildAt(commit); return err })
	}
	return others.Wait()
}

func buildAt(commit string) (string, error) {
	source := filepath.Join(buildDir, commit)
	if err := os.Mkdir(source, 0o755); err != nil {
		return "", err
	}
	export := exec.Command("bash", "-o", "pipefail", "-c", `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1"`, commit, source)
	if output, err := export.CombinedOutput(); err != nil {
		return "", fmt.Errorf("export %s: %w\n%s", commit, err, output)
	}
	return build(source, source, "")
}

// build compiles the module that holds the folder source, or this one if that is empty.
// With -trimpath, Go's cache serves the same source in any folder, so each commit is compiled only once on a machine.
func build(source, into, tags string) (string, error) {
	path := filepath.Join(into, "tidewell"+tags)
	race := os.Getenv("TIDEWELL_RACE") != ""
	cmd := exec.Command("go", "build", "-trimpath", "-tags="+tags, fmt.Sprint("-race=", race), "-o", path, "tidewell/cmd/tidewell")
	cmd.Dir = source
	if !race {
		cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tidewell: %w\n%s", err, output)
	}
	return path, nil
}
