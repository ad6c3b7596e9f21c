package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
)

func TestACommandSharesTheAppsTmp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`require("fs").writeFileSync("/tmp/lock", "")`)
	require.Contains(t, s.mustRun("ls /tmp"), "lock")

	s.mustRun(`echo left > /tmp/note; touch "$NPM_CONFIG_CACHE/package"`)
	s.sleep()
	require.Equal(t, "left", s.mustRun("cat /tmp/note"))
	require.Equal(t, FromImage, s.Parts()[app.Web].Origin)
	require.Equal(t, "false", s.eval(`require("fs").existsSync("/tmp/.npm/package")`))
}

func scratchStack(t *testing.T) *testStack {
	s := puppetStack(t, Options{})
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(s.spec.BundleDir)))
	require.NoError(t, errors.Join(os.Mkdir(dir+"/cache", 0o755), os.WriteFile(dir+"/cache/shipped", nil, 0o644), os.Chmod(dir, 0o755)))
	s.spec.BundleDir, s.spec.Release.Scratch = dir, []string{"/app/cache"}
	s.restart()
	return s
}

func TestACommandClearsTheAppsScratchFolder(t *testing.T) {
	t.Parallel()
	s := scratchStack(t)
	s.eval(`require("fs").writeFileSync("cache/page", "old")`)
	s.mustRun("rm cache/page cache/shipped; chmod 700 cache")
	require.Equal(t, "0", s.eval(`require("fs").readdirSync("cache").length`))
	require.Equal(t, "700", s.mustRun("ls cache; stat -c %a cache"), "a later command does not fill it again")

	next := s.spec.Release
	next.Version++
	status, err := s.Run(s.context(), RunSpec{Release: next, BundleDir: s.spec.BundleDir, Argv: shell("rm cache/shipped && touch cache/next /tmp/next")})
	require.NoError(t, err)
	require.Zero(t, status)
	require.Empty(t, s.mustRun("ls cache; ls /tmp"), "a release that is not live yet has its own")
}

// holdLock returns once a command has the lock, which it keeps until it or the test is ended.
func (s *testStack) holdLock(path string) (end func()) {
	input, keeper := io.Pipe()
	said, output := io.Pipe()
	spec := RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell("flock -n " + path + " sh -c 'echo; cat'"), Stdin: input, Stdout: output}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, err := s.Run(s.context(), spec)
		_ = output.CloseWithError(err)
	}()
	end = func() { _ = keeper.Close(); <-ended }
	s.t.Cleanup(end)
	_, err := said.Read(make([]byte, 1))
	require.NoError(s.t, err)
	return end
}

func TestALockInTmpKeepsCommandsApartWhateverTheAppDoes(t *testing.T) {
	t.Parallel()
	s := scratchStack(t)
	requireHeld := func(path, when string) {
		status, output := s.run("flock -n -E 9 " + path + " true")
		assert.Equal(t, 9, status, "%s %s: %s", path, when, output)
	}
	s.holdLock("/tmp/job.lock")
	s.holdLock("cache/job.lock")
	requireHeld("/tmp/job.lock", "before the app has booted")
	requireHeld("cache/job.lock", "before the app has booted")

	s.eval(`require("fs").writeFileSync("cache/page", "")`)
	requireHeld("/tmp/job.lock", "after a boot")
	require.Equal(t, "page\nshipped", s.mustRun("ls cache"))

	s.spec.Release.Version++
	s.SetRelease(s.spec.Release, s.spec.BundleDir)
	requireHeld("/tmp/job.lock", "after a deploy")
	require.Equal(t, "shipped", s.mustRun("ls cache"))
}

func TestWhatCommandsLeaveInTmpCostsNeitherLaterOnesNorTheWokenApp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Limits.MemoryBytes = 128 << 20
	s.restart()
	s.eval(`globalThis.held = Buffer.alloc(50 << 20, 1); 0`)
	s.mustRun("head -c 100M /dev/zero > /tmp/a")
	s.mustRun("head -c 100M /dev/zero > /tmp/b; rm /tmp/b")
	for range 2 {
		s.sleep()
		require.Equal(t, "-1", s.eval("held.fill(2).indexOf(1)"))
	}
}

func TestCommandsKeepTheFoldersOfFewVersions(t *testing.T) {
	t.Parallel()
	s := scratchStack(t)
	writePage := func() { s.eval(`require("fs").writeFileSync("cache/page", "")`) }
	var endCommand func()
	for version := range mostPinned {
		writePage()
		endCommand = s.holdLock(fmt.Sprint("/tmp/lock", version))
		require.Contains(t, s.mustRun("ls cache"), "page")
		s.spec.Release.Version++
		s.SetRelease(s.spec.Release, s.spec.BundleDir)
	}
	writePage()
	_, err := s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell("true")})
	require.ErrorIs(t, err, errTooManyPinned)

	endCommand()
	require.Contains(t, s.mustRun("ls cache"), "page")
}

func TestAnAppWithoutScratchFoldersRunsCommandsBesideThoseOfAnyVersions(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for version := range mostPinned + 1 {
		s.eval("1")
		s.holdLock(fmt.Sprint("/tmp/lock", version))
		require.Contains(t, s.mustRun("ls /tmp"), "lock0")
		s.spec.Release.Version++
		s.SetRelease(s.spec.Release, s.spec.BundleDir)
	}
}

func TestALockInTmpOutlastsTheDeployOfAnImageWithFilesThere(t *testing.T) {
	t.Parallel()
	image := func() string {
		root := imageWith(t, "/bin/sh", "/usr/bin/cat", "/usr/bin/flock")
		require.NoError(t, os.MkdirAll(root+"/tmp", 0o755))
		replaceFile(t, root+"/tmp/seed", "")
		return root
	}
	s := newStack(t, newHost(t, Options{}), image()).withDatabase()
	s.spec.Release.OwnRoot, s.spec.Release.SeedsTmp = true, true
	s.holdLock("/tmp/job.lock")
	const try = "flock -n -E 9 /tmp/job.lock sh -c :"
	status, output := s.run(try)
	require.Equal(t, 9, status, output)

	s.spec.Release.Version++
	s.spec.Release.Bundle, s.spec.BundleDir = "next", image()
	s.SetRelease(s.spec.Release, s.spec.BundleDir)
	status, output = s.run(try)
	require.Contains(t, []int{0, 9}, status, output)
	known.Bug(t, "image-deploy-breaks-lock", func(t known.T) { require.Equal(t, 9, status) })
}

func TestWhatEndedCommandsLeftInTmpKillsNoneWhileALongOneRuns(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Limits.MemoryBytes = 128 << 20
	s.restart()
	s.eval("1")
	s.holdLock("/tmp/job.lock")
	s.mustRun("head -c 80M /dev/zero > /tmp/a")
	status, err := s.Run(s.context(), RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell("head -c 80M /dev/zero > /tmp/b")})
	known.Bug(t, "leftovers-kill-long-command", func(t known.T) {
		require.NoError(t, err)
		require.Zero(t, status)
	})
}
