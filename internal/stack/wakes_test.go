package stack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

var at = time.UnixMilli

// traceOf is that of a session which began at 0, with an app whose latest start has these times.
func traceOf(cause string, state app.State, asked, ready int64) Wake {
	return Wake{Cause: cause, Began: at(0), Parts: map[app.Part]host.PartStatus{app.Web: {State: state, Asked: at(asked), Ready: at(ready)}}}
}

func TestAWakeCountsOnlyTimeThatSomeoneWaited(t *testing.T) {
	for name, c := range map[string]struct {
		cause                          string
		retried                        bool
		partAsked, ready, asked, ended int64
		tookMS                         int64
		failure                        string
	}{
		"held during the wake":        {"request", false, 10, 50, 0, 80, 80, ""},
		"held at another node":        {"request", false, 10, 50, 52, 80, 80, ""},
		"the first visitor gave up":   {"request", false, 10, 50, 30_000, 30_005, 50, callerLeft},
		"claimed earlier, for a move": {string(ToMove), false, 30_001, 30_050, 30_000, 30_081, 80, ""},
		"after a failed start":        {"request", true, 30_001, 30_050, 30_000, 30_081, 80, ""},
	} {
		var wakes sessionWakes
		if c.retried {
			wakes.waited(traceOf(c.cause, app.Stopped, 10, 0), app.Web, "request", at(9), at(20), "it exited")
		}
		trace := traceOf(c.cause, app.Awake, c.partAsked, c.ready)
		wakes.waited(trace, app.Web, "request", at(c.partAsked-1), at(c.ready), "")
		wake, ok := wakes.end(func() Wake { return trace }, app.Web, at(c.asked), at(c.ended), "")
		require.True(t, ok, name)
		require.Equal(t, c.tookMS, wake.Took.Milliseconds(), name)
		require.Equal(t, "request", wake.Cause, name)
		require.Equal(t, c.failure, wake.Failure, name)
	}
}

func TestEachStartIsOneWake(t *testing.T) {
	var wakes sessionWakes
	waited := func(state app.State, partAsked, since int64, failure string) string {
		wake, ok := wakes.waited(traceOf("request", state, partAsked, 0), app.Web, "request", at(since), at(since+5), failure)
		if !ok {
			return "no news"
		}
		return wake.Failure
	}
	require.Equal(t, "no news", waited(app.Awake, 10, 20, ""), "a deploy or a neighbour has started it")
	require.Equal(t, noAnswerYet, waited(app.Waking, 31, 30, ""), "its caller gives up")
	require.Equal(t, "it exited", waited(app.Stopped, 31, 40, "it exited"), "a later caller sees it fail")
	require.Equal(t, "no news", waited(app.Stopped, 31, 30, "it exited"), "and so does another")
	require.Equal(t, "no news", waited(app.Stopped, 31, 50, "it exited"), "it is not tried during the pause")
	require.Equal(t, noAnswerYet, waited(app.Waking, 61, 30, "it exited"), "the next start has begun")
}
