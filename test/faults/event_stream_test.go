package faults

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/wait"
	"tidewell/test/harness"
)

func TestAnOrderlyStopLetsShortEventStreamsEnd(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("chat", harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": `require("http").createServer((q, r) => {
		if (q.url != "/answer") return r.end()
		r.writeHead(200, {"Content-Type": "text/event-stream"}).write("data: first\n\n"); setTimeout(() => r.end("data: last\n\n"), 2000)
	}).listen(process.env.PORT)`}), "--idle", "1h")
	home := c.Owner("chat")
	entry, answered := c.Others(home)[0], make(chan struct{}, 1)
	asking, stop := context.WithCancel(t.Context())
	var streams sync.WaitGroup
	streams.Go(func() {
		for wait.For(asking, 200*time.Millisecond) {
			streams.Go(func() {
				reply, err := harness.Send(c.Context(), entry, http.MethodGet, "chat", "/answer", "")
				assert.NoError(t, err)
				assert.Contains(t, reply.Body, "last")
				wait.Notify(answered)
			})
		}
	})
	<-answered
	home.Stop(c.Context())
	stop()
	streams.Wait()
}
