package host

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func (s *testStack) onPort(color, port string) app.Release {
	release := s.nextRelease(color)
	release.Env["PORT"] = port
	return release
}

// evalOn runs JavaScript in the version of the puppet that conn leads to, and closes conn.
func (s *testStack) evalOn(conn net.Conn, script string) string {
	s.t.Helper()
	defer conn.Close()
	request, err := http.NewRequest(http.MethodPost, "http://app/", strings.NewReader(script))
	require.NoError(s.t, err)
	require.NoError(s.t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return string(text)
}

func (s *testStack) replaceAside(release app.Release) <-chan error {
	replaced := make(chan error, 1)
	go func() {
		candidate, err := s.Replace(s.context(), release, s.spec.BundleDir, nil, nil)
		if err == nil {
			candidate.Promote()
		}
		replaced <- err
	}()
	return replaced
}

func TestAnothersListenerDoesNotAnswerForARelease(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.onPort("blue", "3000"))
	open, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	s.deploy(s.onPort("green", "4000"))
	boot := s.eval("kept.boot = Math.random()")

	deaf := s.onPort("red", "3000")
	deaf.Web = shell("sleep 1; exit 1")
	replaced := s.replaceAside(deaf)
	require.Equal(t, "blue", s.evalOn(open, `new Promise((done) => setTimeout(done, 500, process.env.COLOR))`))
	require.ErrorContains(t, <-replaced, "before it listened")
	require.Equal(t, boot, s.eval("kept.boot"), "the current version was not in the way")

	deaf.Env["PORT"] = "5432"
	require.ErrorContains(t, <-s.replaceAside(deaf), "something else listens on port 5432")
	eventually(t, "the evicted version boots unasked", func() bool { return s.Parts()[app.Web].State == app.Awake })
}

func TestAVersionThatBootsDuringADeployDoesNotAnswerForTheNewOne(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.onPort("blue", "3000"))
	s.crash(app.Web)
	deaf := s.onPort("red", "3000")
	deaf.Web = shell("echo deaf has begun; sleep 3; exit 1")
	replaced := s.replaceAside(deaf)
	eventually(t, "the new version boots", func() bool { return strings.Contains(s.logText(), "deaf has begun") })
	require.Equal(t, "blue", s.eval("process.env.COLOR"))
	require.ErrorContains(t, <-replaced, "before it listened")
}

func TestADeployOnAFixedPortWaitsForOpenRequests(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.onPort("blue", "3000"))
	open, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	replaced := s.replaceAside(s.onPort("green", "3000"))
	time.Sleep(streamsDrainLimit + time.Second)
	require.Equal(t, "blue", s.eval("process.env.COLOR"), "it serves meanwhile")
	require.Equal(t, "blue", s.evalOn(open, "process.env.COLOR"))
	require.NoError(t, <-replaced)
	require.Equal(t, "green", s.eval("process.env.COLOR"))
}

func TestASlowRequestThatBeginsDuringADeployKeepsNoOtherWaiting(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.onPort("blue", "3000"))
	looked := make(chan struct{}, 16) // at the open connections
	s.Instance.spec.CloseIdle = func() { looked <- struct{}{} }
	early, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	replaced := s.replaceAside(s.onPort("green", "3000"))
	<-looked
	slow, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	require.NoError(t, early.Close())
	<-looked
	require.Equal(t, "blue", s.eval("process.env.COLOR"), "it serves on")
	require.Equal(t, "blue", s.evalOn(slow, "process.env.COLOR"))
	require.NoError(t, <-replaced)
	require.Equal(t, "green", s.eval("process.env.COLOR"))
}

func TestASlowRequestThatWakesTheAppAsADeployBeginsKeepsNoOtherWaiting(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.deploy(s.nextRelease("blue"))

	// The app's start is too far on to be called off.
	web, calledOff := &s.web, make(chan struct{})
	late := &start{cancel: func(error) { close(calledOff) }, done: make(chan struct{})}
	s.mu.Lock()
	proc := web.process
	web.vacate(SealedPart{})
	web.begin(late)
	s.mu.Unlock()
	looked, evicted := make(chan struct{}, 16), make(chan error, 1)
	s.Instance.spec.CloseIdle = func() { looked <- struct{}{} }
	go func() {
		letBoot, err := web.Evict(s.context())
		letBoot()
		evicted <- err
	}()
	<-calledOff
	s.mu.Lock()
	web.finish(late)
	web.serve(proc)
	s.mu.Unlock()
	slow, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	close(late.done)

	<-looked
	require.Same(t, proc, web.current(), "it serves on")
	require.Equal(t, "blue", s.eval("process.env.COLOR"))
	require.Equal(t, "blue", s.evalOn(slow, "process.env.COLOR"))
	require.NoError(t, <-evicted)
}
