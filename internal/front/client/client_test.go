package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func wholeStream(t testing.TB) []byte {
	var stream bytes.Buffer
	events := NewEventWriter(&stream)
	_, err := io.WriteString(events.Stdout(), "caf\xe9")
	require.NoError(t, err)
	require.NoError(t, events.End(End{Exit: 3}))
	return stream.Bytes()
}

func TestOnlyAWholeStreamSucceeds(t *testing.T) {
	stream := wholeStream(t)
	for length := range stream {
		_, err := ReadEvents(bytes.NewReader(stream[:length]), nil, nil)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	var stdout bytes.Buffer
	end, err := ReadEvents(bytes.NewReader(stream), &stdout, nil)
	require.NoError(t, err)
	require.Equal(t, []any{3, "caf\xe9"}, []any{end.Exit, stdout.String()})
}

func TestBytesThatJSONWouldChangeAreRefused(t *testing.T) {
	api := New("", "")
	_, err := api.Deploy(t.Context(), "shop", Change{SetEnv: map[string]string{"A": "caf\xe9"}}, nil)
	require.ErrorContains(t, err, "A is not UTF-8")
	_, err = api.Run(t.Context(), "shop", Command{Argv: []string{"cat", "caf\xe9"}}, nil, nil, nil)
	require.ErrorContains(t, err, "is not UTF-8")
}

func FuzzReadEvents(f *testing.F) {
	f.Add(wholeStream(f))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var output bytes.Buffer
		_, _ = ReadEvents(bytes.NewReader(stream), &output, &output)
		require.LessOrEqual(t, output.Len(), len(stream))
	})
}

func FuzzChange(f *testing.F) {
	f.Add([]byte(`{"set_env":{"A":"1"},"idle_ns":1,"schedules":[{"cron":"*/5 1-3 * jan mon","path":"/x"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var change Change
		if json.Unmarshal(body, &change) != nil || change.Check() != nil {
			return
		}
		if release, err := change.Apply(app.Release{Bundle: "earlier"}); err == nil {
			require.Positive(t, min(int64(release.Idle), release.Limits.MemoryBytes, release.Limits.DiskBytes))
		}
	})
}

func TestANodeThatIsJoiningIsNotCalledAWrongAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "not yet", http.StatusServiceUnavailable)
	}))
	defer server.Close()
	_, err := New(server.Listener.Addr().String(), "token").Releases(t.Context(), "shop")
	require.ErrorContains(t, err, "still joining")
}

func TestDeployComesBackOnlyAfterARefusalThatChangedNothing(t *testing.T) {
	statuses := make(chan int, 4)
	for _, status := range []int{http.StatusTooManyRequests, http.StatusTooManyRequests, http.StatusOK, http.StatusServiceUnavailable} {
		statuses <- status
	}
	close(statuses)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(cmp.Or(<-statuses, http.StatusOK))
		_ = NewEventWriter(w).End(End{Version: 7})
	}))
	defer server.Close()
	api := New(server.Listener.Addr().String(), "token")
	var out bytes.Buffer
	end, err := api.Deploy(t.Context(), "shop", Change{}, &out)
	require.NoError(t, err)
	require.Equal(t, 7, end.Version)
	require.Equal(t, "The cluster is busy; waiting for a turn.\n", out.String())
	_, err = api.Deploy(t.Context(), "shop", Change{}, nil)
	require.ErrorContains(t, err, "503")
}
