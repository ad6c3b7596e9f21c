package host

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
)

func (s *testStack) nextRelease(color string) app.Release {
	release := s.spec.Release
	release.Version++
	release.Env = map[string]string{"COLOR": color}
	return release
}

func (s *testStack) deploy(release app.Release) {
	s.t.Helper()
	candidate, err := s.Replace(s.context(), release, s.spec.BundleDir, nil, nil)
	require.NoError(s.t, err)
	candidate.Promote()
	s.spec.Release = release
}

func TestReplaceDrainsTheOldVersion(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.nextRelease("blue"))
	old, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)

	var output bytes.Buffer
	broken := s.nextRelease("red")
	broken.Web = shell("echo bad config >/dev/stderr; exit 1")
	_, err = s.Replace(s.context(), broken, s.spec.BundleDir, &output, nil)
	require.ErrorContains(t, err, "exited with status 1")
	require.Equal(t, "bad config\n", output.String())

	green := s.nextRelease("green")
	candidate, err := s.Replace(s.context(), green, s.spec.BundleDir, nil, nil)
	require.NoError(t, err)
	require.Equal(t, "blue", s.eval("process.env.COLOR"))
	require.ErrorIs(t, s.Freeze(s.context()), ErrBusy)
	candidate.Promote()
	candidate.Abandon()
	s.spec.Release = green
	require.Equal(t, "green", s.eval("process.env.COLOR"))

	request, err := http.NewRequest(http.MethodPost, "http://app/", strings.NewReader("process.env.COLOR"))
	require.NoError(t, err)
	require.NoError(t, request.Write(old))
	response, err := http.ReadResponse(bufio.NewReader(old), request)
	require.NoError(t, err)
	color, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, old.Close()))
	require.Equal(t, "blue", string(color))
	eventually(t, "the old version is gone", func() bool { return len(s.pids("server.js")) == 1 })

	s.sleep()
	require.Equal(t, "green", s.eval("process.env.COLOR"))
	require.Equal(t, FromImage, s.Parts()[app.Web].Origin)

	s.sleep()
	s.deploy(s.nextRelease("white")) // over an image
	s.sleep()
	require.Equal(t, "white", s.eval("process.env.COLOR"))
}

func TestAHurriedOldVersionIsStoppedDespiteItsStream(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.nextRelease("blue"))
	for color, c := range map[string]struct{ drain, goneWithin time.Duration }{"green": {0, time.Hour}, "red": {time.Hour, 0}} {
		stream, err := s.Dial(s.context(), app.Web)
		require.NoError(t, err)
		defer stream.Close()
		s.deploy(s.nextRelease(color))

		gone := s.HurryOldVersions(c.drain, c.goneWithin)
		require.Len(t, gone, 1)
		select {
		case <-gone[0]:
		case <-time.After(drainLimit - 5*time.Second):
			t.Fatal("it kept its whole time")
		}
		require.Empty(t, s.HurryOldVersions(0, 0))
		require.Equal(t, color, s.eval("process.env.COLOR"))
	}
}

func TestReplaceAVersionThatNeverListens(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	fixed := s.nextRelease("green")
	s.spec.Release.Web = shell("sleep 1000")
	s.restart()
	waiting := make(chan error)
	go func() { waiting <- s.Ensure(t.Context(), app.Web) }()
	eventually(t, "it runs", func() bool { return len(s.pids("sleep")) > 0 })
	s.deploy(fixed)
	require.NoError(t, <-waiting)
	require.Equal(t, "green", s.eval("process.env.COLOR"))
	require.Empty(t, s.pids("sleep"))
}

func TestHeldRequestsDoNotStartTheOldVersionAgain(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	fixed := s.nextRelease("green")
	s.spec.Release.Web = shell("sleep 1000")
	var starts atomic.Int64
	volume := s.spec.Volume
	s.spec.Volume = func(ctx context.Context, part app.Part, uid int) (string, error) {
		starts.Add(1)
		return volume(ctx, part, uid)
	}
	s.restart()
	var held errgroup.Group
	for range 300 {
		held.Go(func() error { return s.Ensure(t.Context(), app.Web) })
	}
	eventually(t, "it runs", func() bool { return len(s.pids("sleep")) > 0 })
	candidate, err := s.Replace(s.context(), fixed, s.spec.BundleDir, nil, nil)
	require.NoError(t, err)
	before := starts.Load()
	candidate.Promote()
	require.NoError(t, held.Wait())
	require.Equal(t, before, starts.Load())
}

func TestReplaceOnAFixedPort(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	onPort80 := func(color string) app.Release {
		release := s.nextRelease(color)
		release.Env["PORT"] = "80"
		return release
	}
	s.deploy(onPort80("blue"))
	s.deploy(onPort80("green"))
	require.Equal(t, "green 80", s.eval("process.env.COLOR + ' ' + request.socket.localPort"))

	broken := onPort80("red")
	broken.Web = shell("exit 1")
	_, err := s.Replace(s.context(), broken, s.spec.BundleDir, nil, nil)
	require.Error(t, err)
	require.Equal(t, "green", s.eval("process.env.COLOR"))

	// So it goes for a second port, also when an image holds it.
	const listen = `new Promise((done) => require("net").createServer().listen(9000, done).on("error", (e) => done(e.code)))`
	s.deploy(s.nextRelease("white"))
	require.Equal(t, "undefined", s.eval(listen))
	s.sleep()
	var output bytes.Buffer
	candidate, err := s.Replace(s.context(), s.nextRelease("black"), s.spec.BundleDir, &output, nil)
	require.NoError(t, err)
	require.Contains(t, output.String(), "holds port 9000")
	candidate.Promote()
	require.Equal(t, "undefined", s.eval(listen))
}

func TestRun(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	var stdout, stderr bytes.Buffer
	spec := RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Stdout: &stdout, Stderr: &stderr}
	spec.Argv, spec.Stdin = shell("tr a-z A-Z </dev/stdin | tee /data/note; pwd >&2; exit 4"), strings.NewReader("quiet")
	status, err := s.Run(s.context(), spec)
	require.NoError(t, err)
	require.Equal(t, []any{4, "QUIET", "/app\n"}, []any{status, stdout.String(), stderr.String()})
	require.Equal(t, "QUIET", s.eval(`require("fs").readFileSync("/data/note")`))

	spec.Argv, spec.Stdin = shell("cat && touch /data/complete"), iotest.ErrReader(io.ErrUnexpectedEOF)
	_, err = s.Run(s.context(), spec)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoFileExists(t, filepath.Join(s.volume[app.Web], "complete"))

	ctx, cancel := context.WithCancel(t.Context())
	spec.Argv, spec.Stdin = []string{"sleep", "1000"}, nil
	ended := make(chan error)
	go func() { _, err := s.Run(ctx, spec); ended <- err }()
	eventually(t, "it runs", func() bool { return len(s.pids("sleep")) > 0 })
	require.Contains(t, s.Busy(s.context()), "one-off command")
	cancel()
	require.ErrorIs(t, <-ended, context.Canceled)
	require.Empty(t, s.pids("sleep"))
}

func TestBuild(t *testing.T) {
	t.Parallel()
	h := newHost(t, Options{})
	world := newWorld(t, h)
	var output bytes.Buffer
	spec := BuildSpec{ID: app.NewID("built"), Dir: t.TempDir(), Output: &output}
	require.NoError(t, os.WriteFile(filepath.Join(spec.Dir, "source"), []byte("a"), 0o644))
	spec.Argv = shell(`echo b >>source && node -e 'net.connect(443, "registry.example.test").end("x").pipe(fs.createWriteStream("fetched"))'`)
	require.NoError(t, h.Build(t.Context(), spec), output.String())
	require.FileExists(t, filepath.Join(spec.Dir, "fetched"))
	require.Equal(t, []string{publicAddr + ":443"}, world.connections())

	offline := spec
	offline.Release, offline.Output = spec.Release.WithOff(app.CallingOut), nil
	offline.Argv = shell(`node -e 'net.connect(443, "` + publicAddr + `").end("x").pipe(process.stdout)'`)
	require.ErrorIs(t, h.Build(t.Context(), offline), ErrBuildExited)
	require.Len(t, world.connections(), 1)

	spec.Argv = shell("echo one; echo two >&2; exit 2")
	require.ErrorContains(t, h.Build(t.Context(), spec), "status 2")
	require.Equal(t, "one\ntwo\n", output.String())

	spec.Argv, spec.Release.Limits.DiskBytes = shell("head -c 2M /dev/urandom >big; sleep 1000"), 1<<20
	require.ErrorContains(t, h.Build(t.Context(), spec), "disk limit of 1 MiB")
}

// The seal's links outlive the app's image, which a crash leaves spent.
func TestTheListenerOfASpentImageContestsNoPort(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.nextRelease("blue"))
	s.seal()
	delete(s.spec.Sealed.Parts, app.Web)
	s.restart()
	var output bytes.Buffer
	candidate, err := s.Replace(s.context(), s.nextRelease("green"), s.spec.BundleDir, &output, nil)
	require.NoError(t, err)
	defer candidate.Abandon()
	require.NotContains(t, output.String(), "holds port")
	require.Equal(t, "blue", s.eval("process.env.COLOR"), "requests do not wait for the deploy")
}

func TestADeployAndTheDatabaseNeedNoFilesOfTheCurrentRelease(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("globalThis.mark = 7")
	dir, lost := s.spec.BundleDir, errors.New("the files are lost")
	s.spec.BundleDir, s.spec.FindBundle = "", func(context.Context) (string, error) { return dir, nil }
	s.sleep()
	require.Equal(t, "7", s.eval("mark"))

	s.spec.FindBundle = func(context.Context) (string, error) { return "", lost }
	s.sleep()
	require.NoError(t, s.database().Ping(s.context()))
	next := s.spec.Release
	next.Version++
	candidate, err := s.Replace(s.context(), next, dir, nil, nil)
	require.NoError(t, err)
	require.ErrorContains(t, s.Ensure(s.context(), app.Web), lost.Error())
	candidate.Promote()
	require.Equal(t, "2", s.eval("2"))
}
