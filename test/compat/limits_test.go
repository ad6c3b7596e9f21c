package compat

import (
	"fmt"
	"os"
	goruntime "runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

const glutton = `const kept = [];
require("http").createServer((request, response) => {
  while (request.url === "/eat" && kept.length < 100) kept.push(Buffer.alloc(1e7, 1));
  response.end(String(kept.length));
}).listen(process.env.PORT);
`

func deployGlutton(t *testing.T, nodeFlags ...string) deployed {
	dir := harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: node server.js\n", "server.js": glutton})
	return deploy(t, harness.Start(t, harness.Options{Nodes: 1, NodeFlags: nodeFlags}), "glutton", dir, "--memory", "128M")
}

func cgroupsOf(t *testing.T, pid int) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	require.NoError(t, err)
	return strings.TrimSpace(string(text))
}

func TestTheMemoryLimitHoldsAfterAWake(t *testing.T) {
	t.Parallel()
	d := deployGlutton(t)
	d.sleep()
	d.wake("/")
	require.GreaterOrEqual(t, d.Get(d.Live(), d.name, "/eat").Status, 500)
	d.Eventually("status names the limit", func() bool {
		return strings.Contains(d.Status(d.name).Details[app.Web].Note, "memory limit of 128 MiB")
	})
	require.Equal(t, "0", d.GetPatiently(d.Live(), d.name, "/").Body)
}

func TestWithoutCgroupsAnAppStaysInThoseOfItsNode(t *testing.T) {
	t.Parallel()
	d := deployGlutton(t, "--no-cgroups")
	d.sleep()
	d.wake("/")
	pids := harness.Processes(d.Status(d.name).ID)
	require.NotEmpty(t, pids)
	// Another test's node may move all that shares its cgroup, one process at a time.
	d.Eventually("the cgroups are the same", func() bool { return cgroupsOf(t, pids[0]) == cgroupsOf(t, d.Live().PID) })
}

// crew is a server whose four workers share 64 MB with their parent, and read all of it for each request.
const crew = `import http.server, os
shared = b"tide" * (16 << 20)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        kept = b"x" * (140 << 20) if self.path == "/eat" else None
        self.send_response(200 if shared.count(b"tide") == 16 << 20 else 500)
        self.end_headers()
        self.wfile.write(b"%d" % os.getpid())
server = http.server.HTTPServer(("", int(os.environ["PORT"])), Handler)
for _ in range(4):
    if os.fork() == 0:
        server.serve_forever()
os.wait()
`

func deployCrew(t *testing.T, c *harness.Cluster, program, memory string) deployed {
	dir := harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: /usr/bin/python3 server.py\n", "server.py": program})
	return deploy(t, c, "crew", dir, "--memory", memory)
}

// crew returns the server's processes.
func (d deployed) crew() []int {
	return slices.DeleteFunc(harness.Processes(d.Status(d.name).ID), func(pid int) bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
		return string(name) != "python3\n"
	})
}

func TestWorkersThatFitByTheirSharingStillFitAfterAWake(t *testing.T) {
	t.Parallel()
	bothWays(t, 1, workersStillFit)
}

func workersStillFit(t *testing.T, c *harness.Cluster) {
	d := deployCrew(t, c, crew, "160M")
	for range 2 {
		d.sleep()
		workers := map[string]bool{d.wake("/").Body: true}
		d.Eventually("every worker has answered", func() bool {
			reply := d.get("/")
			require.Empty(t, reply.Wake(), "%+v", d.Status(d.name).Details)
			workers[reply.Body] = true
			return len(workers) == 4
		})
		require.Len(t, d.crew(), 5)
	}
	require.GreaterOrEqual(t, d.Get(d.Live(), d.name, "/eat").Status, 500, "the limit still holds for what is the app's own")
}

func TestWorkersWhoseCopiesWouldFillTheNodeSleepByACleanStop(t *testing.T) {
	t.Parallel()
	d := deployCrew(t, harness.Start(t, harness.Options{Nodes: 1}), strings.Replace(crew, "range(4)", "range(16)", 1), "160M")
	d.Eventually("all workers are forked", func() bool { return len(d.crew()) == 17 }) // the first one ends the deploy
	d.Tidewell("sleep", d.name)
	require.Contains(t, d.Status(d.name).Details[app.Web].Note, "a copy each")
	require.Equal(t, 200, d.GetPatiently(d.Live(), d.name, "/").Status)
}

func TestNodeReadsItsMemoryLimitBeforeAndAfterAWake(t *testing.T) {
	t.Parallel()
	dir := harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{
		"Procfile":  "web: node server.js\n",
		"server.js": `require("http").createServer((_, r) => r.end(String(process.constrainedMemory() / 2 ** 20))).listen(process.env.PORT);`,
	})
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "modest", dir, "--memory", "300M")
	require.Equal(t, "300", d.get("/").Body)
	d.sleep()
	require.Equal(t, "300", d.wake("/").Body)
}

// Go keeps the files of its CPU limit open, and reads them again every second.
func TestGoReadsItsCPULimitBeforeAndAfterAWake(t *testing.T) {
	t.Parallel()
	dir := harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: ./server\n"})
	run(t, ".", "env", "CGO_ENABLED=0", "go", "build", "-o", dir+"/server", "./testdata/slots")
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "modest", dir, "--cpus", "2")
	want := fmt.Sprint(min(2, goruntime.NumCPU()))
	require.Equal(t, want, d.get("/").Body)
	d.sleep()
	require.Equal(t, want, d.wake("/").Body)
}
