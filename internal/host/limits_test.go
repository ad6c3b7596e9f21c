package host

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

func TestThePartsShareOneQuotaOfProcessors(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Limits.CPUs = 0.2
	s.restart()
	db, cache := s.database(), s.redis("PING")
	require.NoError(t, cache.Err())
	used := func() time.Duration { return s.running()[app.DB].cell.CPU() + s.running()[app.Cache].cell.CPU() }
	before, began := used(), time.Now()
	spun := make(chan error)
	go func() {
		spun <- s.redis("EVAL", "local ends = redis.call('TIME')[1] + 2; while redis.call('TIME')[1] + 0 < ends do end; return 1", 0).Err()
	}()
	_, err := db.Exec(s.context(), "DO $$ BEGIN WHILE clock_timestamp() < now() + '2 s' LOOP END LOOP; END $$")
	require.NoError(t, err)
	require.NoError(t, <-spun)
	require.Less(t, (used()-before).Seconds()/time.Since(began).Seconds(), 0.35)
}

func TestADeployChangesTheQuotaOfProcessorsEitherWay(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for _, cpus := range []float64{1, 2, 1, 0, 1} {
		release := s.nextRelease("blue")
		release.Limits.CPUs = cpus
		s.deploy(release)
		require.Equal(t, "1", s.eval("1"))
	}
}

// hold runs a script that prints once and then waits, and returns when it has printed or ended.
func (s *testStack) hold(script string) (ended <-chan error) {
	r, w := io.Pipe()
	result := make(chan error, 1)
	spec := RunSpec{Release: s.spec.Release, BundleDir: s.spec.BundleDir, Argv: shell(script), Stdout: w}
	go func() {
		defer w.Close()
		_, err := s.Run(s.t.Context(), spec)
		result <- err
	}()
	_, _ = r.Read(make([]byte, 64))
	return result
}

func TestCommandsShareOneLimit(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Limits = app.Limits{MemoryBytes: 128 << 20, Processes: 20}
	const script = `exec perl -e 'vec($held, 80 << 20, 8) = 1; syswrite STDOUT, "held"; sleep'`
	first := s.hold(script)
	require.Empty(t, first)
	second := s.hold(script)
	var err error
	select {
	case err = <-first:
	case err = <-second:
	case <-time.After(patience):
	}
	require.ErrorContains(t, err, "memory limit")

	const forks = `exec perl -e 'for ($n = 0; $n < %d && defined($pid = fork); $n++) { sleep unless $pid } syswrite STDOUT, $n; %s'`
	s.hold(fmt.Sprintf(forks, 10, "sleep"))
	require.Equal(t, "4", s.mustRun(fmt.Sprintf(forks, 50, "")), "of 20, the three have two each and the second ten more")
}

func TestAnAppsBuildsTakeTurns(t *testing.T) {
	t.Parallel()
	h := newHost(t, Options{})
	build := func(ctx context.Context, name, script string, output io.Writer) error {
		return h.Build(ctx, BuildSpec{ID: app.NewID(name), Dir: t.TempDir(), Argv: shell(script), Output: output})
	}
	ctx, endFirst := context.WithCancel(t.Context())
	defer endFirst()
	r, w := io.Pipe()
	ended := make(chan error)
	go func() { ended <- build(ctx, "one", "echo; sleep 1000", w) }()
	_, err := r.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, build(t.Context(), "other", "true", nil))
	impatient, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, build(impatient, "one", "true", nil), context.DeadlineExceeded)
	endFirst()
	require.Error(t, <-ended)
	require.NoError(t, build(t.Context(), "one", "true", nil))
}

func TestAChildThatPassesTheMemoryLimitEndsTheApp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Limits.MemoryBytes = 256 << 20
	s.restart()
	noteAfter := func(script string) string {
		s.eval("0")
		server := s.running()[app.Web]
		defer s.beginBody(script).Close()
		eventually(t, "the app has ended", func() bool { return wait.Closed(server.gone) })
		return s.Parts()[app.Web].Note
	}
	require.Contains(t, noteAfter(`require("child_process").exec("perl -e 'vec($held, 1 << 30, 8) = 1'")`), "memory limit of 256 MiB")
	require.Equal(t, "it exited with status 3", noteAfter("process.exit(3)"))
}

func TestTheKernelKillsATenantBeforeTheNode(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.Contains(t, s.mustRun("cat /proc/self/oom_score_adj"), "500")
}

func TestTheFirstSealAfterABootExpectsMemoryOfTheWake(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("(globalThis.heap = Buffer.alloc(128 << 20, 1)).length")
	require.Greater(t, s.sleep().WakeBytes, int64(64<<20))
}

func TestABusyCrowdUnderASmallQuotaSleepsAsAnImage(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), t.TempDir()).withDatabase()
	s.spec.Release.Limits.CPUs = 0.2
	s.spec.Release.Web = []string{"/usr/bin/python3", "-Sc", `
import os, socket
gate, opener = os.pipe()
for _ in range(80):
    if os.fork() == 0:
        os.read(gate, 1)
        while True: pass
listener = socket.create_server(("", int(os.environ["PORT"])))
while not (client := listener.accept()[0]).recv(999): pass
client.send(b"HTTP/1.1 204 \r\n\r\n")
os.write(opener, bytes(80))
os.wait()`}
	s.restart()
	status, _ := s.request("/", "")
	require.Equal(t, http.StatusNoContent, status)
	cell := s.running()[app.Web].cell
	before := cell.CPU()
	eventually(t, "the crowd is busy", func() bool { return cell.CPU() > before+100*time.Millisecond })
	before = cell.CPU()
	require.NoError(t, s.Freeze(s.context()))
	require.Less(t, cell.CPU()-before, 2*time.Second, "the crowd ran on while its members were waited for")
	sealed, err := s.Save(s.context())
	require.NoError(t, err)
	require.Empty(t, sealed.Parts[app.Web].Note)
}
