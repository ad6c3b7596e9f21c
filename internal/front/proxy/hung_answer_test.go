package proxy_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerThatHasBegunIsCutOnlyIfItStandsStillInAHungApp(t *testing.T) {
	const pieces, pieceBytes = 4, 1 << 20
	for name, c := range map[string]struct {
		hung                  bool
		kind                  string
		appPause, clientPause time.Duration
		isCut                 bool
	}{
		"it hangs":             {hung: true, appPause: 5 * time.Minute, isCut: true},
		"the app is only slow": {appPause: time.Minute},
		"it moves":             {hung: true, appPause: 20 * time.Second},
		"its client is slow":   {hung: true, clientPause: 2 * time.Minute},
		"it is a stream":       {hung: true, kind: "text/event-stream", appPause: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, "local", func(t *testing.T, start func(http.HandlerFunc) *rig) {
				r := start(func(w http.ResponseWriter, _ *http.Request) {
					w.Header().Set("Content-Type", c.kind)
					for range pieces {
						_, _ = w.Write(make([]byte, pieceBytes))
						select {
						case <-time.After(c.appPause):
						case <-t.Context().Done():
						}
					}
				})
				r.hung.Store(c.hung)
				resp := r.open(r.request(http.MethodGet, "/", nil))
				time.Sleep(c.clientPause)
				got, err := io.Copy(io.Discard, resp.Body)
				require.Equal(t, []bool{c.isCut, c.isCut}, []bool{err != nil, got < pieces*pieceBytes})
			})
		})
	}
}
