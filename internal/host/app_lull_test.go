package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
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
