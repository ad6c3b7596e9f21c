package compat

import (
	"fmt"
	goruntime "runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// counter answers with the processors that each runtime counts.
const counter = `const os = require("os"), { execSync } = require("child_process");
require("fs").openSync("/sys/devices/system/cpu/online"); // which must not keep it from waking
const others = ["nproc", "getconf _NPROCESSORS_ONLN", "python -c 'import os; print(os.cpu_count())'", "ruby -e 'require %(etc); p Etc.nprocessors'"];
const counts = () => [os.cpus().length, os.availableParallelism(), ...others.map((line) => Number(execSync(line)))];
require("http").createServer((request, response) => response.end(counts().join(" ") + " ")).listen(process.env.PORT);
`

func TestEachRuntimeCountsTheProcessorsThatTheAppMayUse(t *testing.T) {
	t.Parallel()
	dir := harness.Folder(t, map[string]string{"Procfile": "web: node server.js\n", "server.js": counter})
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "modest", dir, "--cpus", "0.9")
	require.Equal(t, strings.Repeat("1 ", 6), d.get("/").Body)
	d.sleep()
	require.Equal(t, strings.Repeat("1 ", 6), d.wake("/").Body)
	d.Deploy("small", dir, "--memory", "512M")
	require.Equal(t, strings.Repeat(fmt.Sprint(min(2, goruntime.NumCPU()), " "), 6), d.GetPatiently(d.Live(), "small", "/").Body)
}

func TestPrintedLinesReachTheLogAtOnce(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("shop", harness.Folder(t, map[string]string{
		"Procfile":  "web: ruby -e 'puts %(from Ruby); sleep' & python server.py\n",
		"server.py": `import http.server as h, os; print("from Python"); h.HTTPServer(("", int(os.environ["PORT"])), h.BaseHTTPRequestHandler).serve_forever()`,
	}))
	c.Eventually("both lines are logged", func() bool {
		log := c.Tidewell("logs", "shop")
		return strings.Contains(log, "from Ruby") && strings.Contains(log, "from Python")
	})
}
