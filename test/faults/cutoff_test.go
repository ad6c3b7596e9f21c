package faults

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// slowReader answers when a request's body has ended, on /sync after a write that needs a quorum.
const slowReader = `require("http").createServer((request, response) => {
  console.log("began", request.url);
  request.resume().on("end", () => {
    if (request.url === "/sync") require("fs").writeFileSync("/data/note", "x", { flush: true });
    response.end("done");
  });
}).listen(process.env.PORT)`

func TestAHomeThatIsCutOffAnswersItsOpenRequestsInTime(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/read", "/sync"} {
		t.Run(path[1:], func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.Deploy("slow", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": slowReader}))
			home := c.Owner("slow")
			body, rest := io.Pipe()
			request, err := harness.NewRequest(c.Context(), home, http.MethodPost, "slow", path, body)
			require.NoError(t, err)
			status := inBackground(func() int {
				response, err := harness.HTTP.Do(request)
				if err != nil {
					return 0
				}
				defer response.Body.Close()
				return response.StatusCode
			})
			_, _ = rest.Write([]byte("begun"))
			c.Eventually("the app has the request", func() bool { return strings.Contains(c.Tidewell("logs", "slow"), "began") })

			for _, n := range c.Others(home) {
				n.Signal(syscall.SIGSTOP)
				c.Eventually(n.Name+" has stopped", func() bool {
					status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
					return strings.Contains(string(status), "\nState:\tT")
				})
			}
			cut := time.Now()
			_ = rest.Close()
			require.Equal(t, http.StatusBadGateway, status())
			require.Less(t, time.Since(cut), refusalDeadline)

			for _, n := range c.Others(home) {
				n.Signal(syscall.SIGCONT)
			}
			reply := c.GetPatiently(home, "slow", path)
			require.Equal(t, "done", reply.Body)
			require.Empty(t, reply.Wake(), "a short cut costs the stack nothing")
		})
	}
}
