package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANodeNeedNotWaitForTheReaderOfALog(t *testing.T) {
	const lines = 4000 // more than the sockets hold
	var sent atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		events := NewEventWriter(w)
		for range lines {
			_ = json.NewEncoder(events.Stdout()).Encode(LogLine{Text: strings.Repeat("x", 4000)})
		}
		sent.Store(events.End(End{}) == nil)
	}))
	defer server.Close()
	read := 0
	require.NoError(t, New(server.Listener.Addr().String(), "token").Logs(t.Context(), "shop", lines, false, func(LogLine) {
		if read++; read == 1 {
			assert.Eventually(t, sent.Load, time.Minute, 10*time.Millisecond)
		}
	}))
	require.Equal(t, lines, read)
}
