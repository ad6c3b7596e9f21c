package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
	"tidewell/internal/known"
	"tidewell/internal/wait"
)

func TestARequestBesideAnEndlessStreamGetsItsOwnGrace(t *testing.T) {
	t.Parallel()
	const grace = 4 * time.Second
	s := puppetStack(t, Options{})
	s.eval("1")
	dial := func() *dialledConn {
		conn, err := s.Dial(s.context(), app.Web)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn.(*dialledConn)
	}
	dial()
	looked, goOn, over := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s.Instance.spec.CloseIdle = func() { looked <- struct{}{}; <-goOn }
	go func() {
		defer close(over)
		_, release := s.running()[app.Web].awaitLull(s.context(), grace)
		release()
	}()
	<-looked
	request := dial()
	upstream.AppConn(dial()).NoteUpgrade()
	goOn <- struct{}{}
	select {
	case <-looked:
	case <-over:
		require.FailNow(t, "the stream's grace has ended the request's")
	}
	s.Instance.spec.CloseIdle = func() {}
	close(goOn)
	time.Sleep(grace / 20)
	require.False(t, wait.Closed(over))
	require.NoError(t, request.Close())
	<-over
}

// stopBesideAPoll returns a stack whose stop waits for a poll that came beside a stream, and what ends both the poll and the wait.
func stopBesideAPoll(t *testing.T, route string) (_ *testStack, end func()) {
	s := puppetStack(t, Options{})
	s.eval("1")
	stream, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	looked, goOn, lulled := make(chan struct{}), make(chan struct{}), make(chan func())
	s.Instance.spec.CloseIdle = func() { looked <- struct{}{}; <-goOn }
	go func() {
		_, release := s.running()[app.Web].awaitLull(s.context(), 2*time.Second)
		lulled <- release
	}()
	<-looked
	leavePoll, err := s.EnterRoute(s.context(), route)
	require.NoError(t, err)
	poll, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	for range 2 { // the stream has its grace, and the poll outlasts the hold
		goOn <- struct{}{}
		select {
		case <-looked:
		case <-lulled:
			require.FailNow(t, "all have waited for the poll")
		}
	}
	return s, func() {
		require.NoError(t, poll.Close())
		leavePoll()
		s.Instance.spec.CloseIdle = func() {}
		close(goOn)
		(<-lulled)()
	}
}

func TestALongPollBesideAStreamHoldsOnlyItsOwnRoute(t *testing.T) {
	t.Parallel()
	s, end := stopBesideAPoll(t, "GET /rooms/1/poll")
	leave, err := s.EnterRoute(s.context(), "GET /")
	require.NoError(t, err)
	require.Equal(t, "2", s.eval("2"))
	leave()
	briefly, cancel := context.WithTimeout(s.context(), 10*time.Millisecond)
	defer cancel()
	_, err = s.EnterRoute(briefly, "GET /rooms/2/poll")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	end()
	_, err = s.EnterRoute(s.context(), "GET /rooms/2/poll")
	require.NoError(t, err)
}

func TestAQuickRequestOnALongPollsRouteIsServedDuringADeploy(t *testing.T) {
	t.Parallel()
	s, end := stopBesideAPoll(t, "POST /graphql")
	defer end()
	ctx, cancel := context.WithTimeout(s.context(), time.Second)
	defer cancel()
	known.Bug(t, "long-poll-holds-stop-first-deploy", func(t known.T) {
		leave, err := s.EnterRoute(ctx, "POST /graphql")
		require.NoError(t, err)
		leave()
	})
}
