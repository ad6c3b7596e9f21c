package host

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

func TestTimersRunWhileRequestsWaitForTheCalledDatabase(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	awake := s.volume[app.Web] + "/awake"
	s.eval(`new Promise(done => require("net").connect(5432, "127.0.0.1", done).on("error", () => {}))
		.then(() => { setInterval(() => require("fs").writeFileSync("/data/awake", ""), 20); kept.n = 7 })`)
	s.seal()
	require.NoError(t, os.RemoveAll(awake))
	spend, verdict := s.spec.Spend, make(chan error)
	s.spec.Spend = func(ctx context.Context, part app.Part) error {
		if part != app.DB {
			return spend(ctx, part)
		}
		select {
		case err := <-verdict:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	wake := func() (ready chan struct{}) {
		s.restart()
		in, ctx, ready := s.Instance, s.context(), make(chan struct{})
		go func() { _ = in.Ensure(ctx, app.Web); close(ready) }()
		eventually(t, "the timer has run", func() bool { _, err := os.Stat(awake); return err == nil })
		require.False(t, wait.Closed(ready))
		return ready
	}
	wake()
	verdict <- nil
	require.Equal(t, "7", s.eval("kept.n"))

	s.seal()
	require.NoError(t, os.RemoveAll(awake))
	ready := wake()
	verdict <- errors.New("the database does not start")
	close(verdict)
	<-ready
	require.Equal(t, "undefined", s.eval("typeof kept.n"), "an app with dead connections gets no request")
}
