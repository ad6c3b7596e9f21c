//go:build long

package compat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAJVMFitsItsLimitsAndWakesWithAnyCollector(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for name, flag := range map[string]string{"serial": "Serial", "parallel": "Parallel", "g1": "G1", "z": "Z", "shenandoah": "Shenandoah"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := source(t, "collector")
			run(t, dir, "javac", "Server.java")
			harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: java -XX:+Use" + flag + "GC Server\n"})
			d := deploy(t, c, name, dir, "--memory", "2G", "--cpus", "1")
			defer showLogsOnFailure(t, d.Cluster, name)
			var first, got struct{ Visits, Damage, HeapMB, CPUs int }
			d.get("/").JSON(t, &first)
			for wakes := 1; wakes <= 4; wakes++ {
				d.sleep()
				reply := d.wake("/")
				reply.JSON(t, &got)
				t.Log(reply.Header.Values("Server-Timing"))
				require.Equal(t, first.Visits+wakes, got.Visits)
				require.Zero(t, got.Damage)
				require.LessOrEqual(t, got.HeapMB, 512, "a quarter of the limit")
				require.Equal(t, 1, got.CPUs)
			}
		})
	}
}
