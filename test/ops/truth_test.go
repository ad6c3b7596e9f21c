package ops

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/test/harness"
)

func testApp(t *testing.T) string {
	return harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": `
const fs = require("fs");
if (fs.existsSync("/data/broken")) process.exit(3);
require("http").createServer((request, response) => {
  const [path, query] = request.url.split("?");
  if (path === "/say") console.log(query.split(",").filter(Boolean).join("\n")); // one write, so the lines share a time
  if (path === "/slow") return setTimeout(() => response.end(), 1000);
  if (path === "/events") return response.writeHead(200, {"Content-Type": "text/event-stream"}).write("data: 1\n\n");
  if (path === "/break") fs.writeFileSync("/data/broken", ""), process.exit(3);
  if (path === "/health") response.statusCode = fs.existsSync("/data/sick") ? 500 : 200;
  response.end();
}).listen(process.env.PORT);`})
}

// wakesOf returns the app's wakes, newest first.
func wakesOf(t *testing.T, c *harness.Cluster, name string) (wakes []stack.Wake) {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+c.Nodes[0].API+"/v1/wakes?app="+name, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&wakes))
	return wakes
}

func TestAWakeIsTimedToItsFirstAnswer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: harness.Paged}) // so that there are faults to show
	c.Deploy("timed", testApp(t))
	c.Tidewell("run", "timed", "--", "sh", "-c", `psql -c "" "$DATABASE_URL"`)

	c.Sleep("timed")
	request, err := harness.NewRequest(c.Context(), c.Nodes[1], http.MethodGet, "timed", "/events", nil)
	require.NoError(t, err)
	stream, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.Len(t, wakesOf(t, c, "timed"), 1, "while the stream is open")
	require.NoError(t, stream.Body.Close())

	c.Sleep("timed")
	c.Tidewell("run", "timed", "--", "sleep", "2")
	ran := time.Now()
	c.GetPatiently(c.Nodes[1], "timed", "/")
	wakes := wakesOf(t, c, "timed")
	require.Len(t, wakes, 2, "the command woke the app for the visitor")
	run := wakes[0]
	require.Equal(t, "run", run.Cause)
	require.EqualValues(t, "image", run.Parts[app.DB].Origin)
	require.GreaterOrEqual(t, ran.Sub(run.Began.Add(run.Took)), 2*time.Second, "the command's time is not the wake's")

	c.Sleep("timed")
	c.GetPatiently(c.Nodes[1], "timed", "/slow")
	b := openDashboard(t, c, c.Nodes[0])
	b.signIn(c.Token)
	b.shows("#waterfalls figure", `handler\s*\d+\.\d\d s.*app faults\s*\d+ in \d`)
	covered, err := strconv.ParseFloat(b.evaluate(`((bars) => {
		const [left, right] = [Math.min(...bars.map((b) => b.x)), Math.max(...bars.map((b) => b.x + b.width))];
		return Array.from({length: 100}, (_, i) => left + (right - left) * i / 100).filter((x) => bars.some((b) => b.x <= x && x <= b.x + b.width)).length;
	})($$("#waterfalls figure:first-child rect").map((bar) => bar.getBBox()))`), 64)
	require.NoError(t, err)
	require.Greater(t, covered, 90.0, "percent of the slow wake that has a bar")
	b.screenshot("wakes")
}

func TestAnAppThatCannotStartIsFailing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	dir := testApp(t)
	c.Deploy("broken", dir, "--health-path", "/health")
	c.Deploy("fine", dir, "--no-start")
	requireFailing := func(reason string) {
		t.Helper()
		c.Eventually(reason, func() bool { return strings.Contains(c.Status("broken").Failure, reason) })
		require.Regexp(t, `(?s)state +failing.*because +[^\n]*`+reason, c.Tidewell("status", "broken"))
		require.Regexp(t, `^NAME.*\nbroken +failing .*`+reason+`.*\n?$`, c.Tidewell("ls", "--state", "failing"))
	}

	c.Tidewell("run", "broken", "--", "touch", "/data/sick")
	require.Equal(t, http.StatusInternalServerError, c.GetPatiently(c.Nodes[0], "broken", "/health").Status)
	requireFailing("health check")
	c.Tidewell("run", "broken", "--", "rm", "/data/sick")
	c.GetPatiently(c.Nodes[0], "broken", "/health")
	require.Equal(t, app.Awake, c.Status("broken").State)

	c.Get(c.Nodes[0], "broken", "/break")
	requireFailing("has ended: it exited with status 3")
	require.Equal(t, http.StatusServiceUnavailable, c.Get(c.Nodes[1], "broken", "/").Status)
	requireFailing("start app")
	c.Sleep("broken")
	c.Restart(c.Owner("broken"))
	requireFailing("start app")

	b := openDashboard(t, c, c.Nodes[0])
	b.signIn(c.Token)
	b.shows("#apps", `broken\s+failing.*fine\s+stopped`)
	b.click("#apps a")
	b.shows("#app", `broken\s+failing.*Failing because\s+start app`)
	b.screenshot("failing")

	c.Tidewell("run", "broken", "--", "rm", "/data/broken")
	requireFailing("start app")
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[2], "broken", "/").Status)
	require.Equal(t, app.Awake, c.Status("broken").State)
	c.Sleep("broken")
	require.Equal(t, app.Asleep, c.Status("broken").State)

	c.Owner("broken").Kill()
	c.Eventually("ls says that the home is silent", func() bool {
		listing, _ := c.Command("ls", "--prefix", "broken").Output() // the directory may be electing a leader
		return strings.Contains(string(listing), "its home does not answer")
	})
}
