package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// bankSource changes a random row at each request.
const bankSource = `const db = new (require("pg").Pool)({ connectionString: process.env.DATABASE_URL });
require("http").createServer((_, response) =>
  db.query("UPDATE accounts SET balance = balance + 1 WHERE id = $1", [Math.ceil(Math.random() * process.env.ROWS)])
    .then(() => response.end(), (error) => response.writeHead(error.code == "42P01" ? 404 : 500).end()),
).listen(process.env.PORT);`

// BenchmarkRewind times both verbs under eight writers, who go on for 5 s before each. The rewind includes the app's boot and an answer.
func BenchmarkRewind(b *testing.B) {
	for _, nodes := range []int{1, 3} {
		for _, megabytes := range []int{200, 2000} {
			b.Run(fmt.Sprintf("nodes=%d/MB=%d", nodes, megabytes), func(b *testing.B) { timeRewinds(b, nodes, megabytes*1000) })
		}
	}
}

func busyBank(b *testing.B, nodes, rows int) (_ *harness.Cluster, stopWriters func() (writes int64)) {
	c := harness.Start(b, harness.Options{Nodes: nodes})
	c.Deploy("bank", harness.NodeApp(b, map[string]string{"server.js": bankSource}), "-e", fmt.Sprint("ROWS=", rows))
	c.SQL("bank", "CREATE TABLE accounts (id serial PRIMARY KEY, balance int DEFAULT 0, filler text)")
	for range rows / 100_000 {
		c.SQL("bank", "INSERT INTO accounts (filler) SELECT repeat(md5(n::text), 30) FROM generate_series(1, 100000) n")
	}
	var writers sync.WaitGroup
	var writes atomic.Int64
	ctx, stop := context.WithCancel(b.Context())
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if reply, err := harness.Send(ctx, c.Nodes[0], http.MethodPost, "bank", "/", ""); reply.Status != http.StatusOK && ctx.Err() == nil {
					b.Errorf("a write failed: %v %v", reply, err)
					return
				}
				writes.Add(1)
			}
		})
	}
	return c, func() int64 { stop(); writers.Wait(); return writes.Load() }
}

func timeRewinds(b *testing.B, nodes, rows int) {
	c, stopWriters := busyBank(b, nodes, rows)
	defer stopWriters()
	ctx := b.Context()
	api, took := c.API(c.Nodes[0]), map[string][]time.Duration{}
	timed := func(name string, do func()) {
		time.Sleep(5 * time.Second)
		began := time.Now()
		do()
		took[name] = append(took[name], time.Since(began))
	}
	for b.Loop() {
		var point client.Point
		var err error
		timed("mark", func() { point, err = api.Mark(ctx, "bank", "timed") })
		require.NoError(b, err)
		timed("rewind", func() {
			_, err = api.Rewind(ctx, "bank", client.Rewind{To: point.ID}, io.Discard)
			require.NoError(b, err)
			require.Equal(b, http.StatusOK, c.Get(c.Nodes[0], "bank", "/").Status)
		})
	}
	b.ReportMetric(float64(stopWriters())/b.Elapsed().Seconds(), "writes/s")
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
	}
}
