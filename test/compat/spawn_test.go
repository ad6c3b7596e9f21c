package compat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestPythonsPoolsWakeFromTheirImagesHoweverTheyWereStarted(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for _, method := range []string{"spawn", "forkserver"} {
		dir := source(t, "spawn")
		harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: /usr/bin/python3 server.py " + method + "\n"})
		d := deploy(t, c, method, dir)
		require.Equal(t, "1", d.get("/count").Body)
		for _, visits := range []string{"2", "3"} {
			d.sleep()
			require.Equal(t, visits, d.wake("/count").Body)
		}
	}
}
