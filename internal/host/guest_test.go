package host

import (
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestGuestMeetsTheLocksOfASleepingApp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = shell("exec flock /data/lock node server.js")
	s.restart()
	s.eval("1")
	s.sleep()
	require.Equal(t, "held", s.mustRun("flock --nonblock /data/lock echo free || echo held"))

	s.sleep()
	next := s.nextRelease("green")
	next.Web = shell("flock --nonblock /data/lock echo free >/data/saw; exec node server.js")
	s.deploy(next)
	require.Empty(t, s.mustRun("cat /data/saw"))
}

// stalledClient takes no output until the test ends.
type stalledClient struct {
	reached chan struct{}
	once    sync.Once
	left    <-chan struct{}
}

func (c *stalledClient) Write([]byte) (int, error) {
	c.once.Do(func() { close(c.reached) })
	<-c.left
	return 0, io.ErrClosedPipe
}

func TestKillDoesNotWaitForAStalledClient(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*testStack, app.Release, io.Writer) error{
		"run": func(s *testStack, release app.Release, out io.Writer) error {
			_, err := s.Run(s.context(), RunSpec{Release: release, BundleDir: s.spec.BundleDir, Argv: release.Web, Stdout: out})
			return err
		},
		"deploy": func(s *testStack, release app.Release, out io.Writer) error {
			_, err := s.Replace(s.context(), release, s.spec.BundleDir, out, nil)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := puppetStack(t, Options{})
			left := make(chan struct{})
			client := &stalledClient{reached: make(chan struct{}), left: left}
			leave := sync.OnceFunc(func() { close(left) })
			defer leave()
			ended, killed := make(chan error, 1), make(chan struct{})
			go func() { ended <- call(s, app.Release{Version: 2, Web: []string{"yes"}}, client) }()
			<-client.reached
			go func() { s.Kill(); close(killed) }()
			select {
			case <-killed:
			case <-s.context().Done():
				t.Fatal("Kill waits for the client")
			}
			leave()
			require.ErrorIs(t, <-ended, ErrKilled)
		})
	}
}

func TestNotesAreTextWhateverTheFileNames(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = shell(`name=$(printf '/data/caf\351'); mkdir $name; (cd $name; rmdir $name; exec sleep 1000) & exec node server.js`)
	s.restart()
	s.eval("1")
	require.Contains(t, s.seal().Parts[app.Web].Note, "/data/caf")
}
