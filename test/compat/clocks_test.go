package compat

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// Each server answers with the time in milliseconds, as its runtime counts it from another clock.
func TestDerivedClocksTellTheTimeAfterAWake(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for name, command := range map[string]string{"erlang": "escript server.escript", "node": "node server.js"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const asleep, roundingMs = 500 * time.Millisecond, 10
			dir := source(t, "clocks")
			harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: " + command + "\n"})
			d := deploy(t, c, name, dir)
			for range 2 {
				d.sleep()
				time.Sleep(asleep)
				before := time.Now().UnixMilli()
				told, err := strconv.ParseInt(d.wake("/").Body, 10, 64)
				require.NoError(t, err)
				require.GreaterOrEqual(t, told, before-roundingMs)
				require.LessOrEqual(t, told, time.Now().UnixMilli()+roundingMs)
			}
		})
	}
}

// timerServers answer with a reading. Their timers run every 50 s and every second, at a fixed rate if the runtime offers that.
var timerServers = map[string]string{
	"node": "node server.js", "go": "./server", "erlang": "escript server.escript", "java": "java Server.java",
	"gunicorn": "/usr/bin/gunicorn --bind 0.0.0.0:$PORT server:app", "watchdog": "python3 watchdog.py", "puma": "puma --workers 1 --port $PORT",
}

func timerServer(t *testing.T, name string) (dir string) {
	dir = source(t, "timers")
	if name == "go" {
		run(t, ".", "env", "CGO_ENABLED=0", "go", "build", "-o", dir+"/server", "./testdata/timers")
	}
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: " + timerServers[name] + "\n"})
	return dir
}
