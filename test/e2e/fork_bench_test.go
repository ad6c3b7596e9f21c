package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/machine"
)

// BenchmarkFork times it under eight writers, apart from the fork's boot and first answer. A fork's disk is that of its sleep after this,
// as a share of its parent's database, without the history. The last fork is made once the writers have stopped.
func BenchmarkFork(b *testing.B) {
	for _, nodes := range []int{1, 3} {
		for _, megabytes := range []int{200, 2000} {
			b.Run(fmt.Sprintf("nodes=%d/MB=%d", nodes, megabytes), func(b *testing.B) { timeForks(b, nodes, megabytes*1000) })
		}
	}
}

func timeForks(b *testing.B, nodes, rows int) {
	c, stopWriters := busyBank(b, nodes, rows)
	defer stopWriters()
	var dirs machine.Nodes
	for _, n := range c.Nodes {
		dirs = append(dirs, n.Dir)
	}
	api, figures := c.API(c.Nodes[0]), map[string][]float64{}
	measure := func(kind string) {
		time.Sleep(5 * time.Second)
		began := time.Now()
		forked, err := api.Fork(c.Context(), "copy", client.ForkRequest{From: "bank"})
		require.NoError(b, err)
		took := time.Since(began)
		require.Equal(b, http.StatusOK, c.Get(c.Nodes[0], "copy", "/").Status)
		answered := time.Since(began)
		c.Sleep("copy")
		time.Sleep(5 * time.Second) // for the standby's copy, and the replicas' checkpoints
		parentBytes := int64(nodes) * c.Status("bank").DiskUsedBytes[app.DB]
		var ownBytes int64
		require.NoError(b, machine.EachFile(dirs.Paths(c.Status("copy").ID), func(file *os.File) (err error) {
			bytes, err := machine.DiskBytes(file.Name())
			if !machine.IsBorrowed(file) {
				ownBytes += bytes
			}
			return err
		}))
		require.NoError(b, api.Destroy(c.Context(), "copy"))
		for name, value := range map[string]float64{
			"fork-ms": (took - forked.Boot).Seconds() * 1000, "boot-ms": forked.Boot.Seconds() * 1000, "answer-ms": answered.Seconds() * 1000,
			"disk-MiB": float64(ownBytes >> 20), "disk-%": 100 * float64(ownBytes) / float64(parentBytes),
		} {
			figures[kind+name] = append(figures[kind+name], value)
		}
	}
	for b.Loop() {
		measure("")
	}
	b.ReportMetric(float64(stopWriters())/b.Elapsed().Seconds(), "writes/s")
	measure("quiet-")
	for name, values := range figures {
		b.Logf("%s: %.1f", name, values)
		b.ReportMetric(slices.Max(values), "worst-"+name)
	}
}
