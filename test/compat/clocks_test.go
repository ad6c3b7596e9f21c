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
