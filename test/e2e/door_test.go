package e2e

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// wakeOntoSlowDisk leaves most of a probe's heap of 35 MB on the disk. It starts over if a collection has brought that in.
func wakeOntoSlowDisk(t *testing.T, c *harness.Cluster, home *dev.Node, name string) (visit, *harness.Trap) {
	for try := 1; ; try++ {
		c.GetPatiently(home, name, "/visit")
		c.Sleep(name)
		first := readVisit(t, c.Get(home, name, "/visit"))
		trap := c.Arm(home, "image.read", "delay 200ms")
		read := c.Status(name).Details[app.Web].BytesRead
		if read < 10<<20 {
			return first, trap
		}
		require.Less(t, try, 5, "each wake reads the heap: %d MB", read>>20)
		trap.Release()
		c.Tidewell("restart", name)
	}
}

func TestASlowDiskRefusesOnlyWhatNeedsItAndBeforeTheApp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: harness.Paged})
	home := c.Nodes[0]
	deployProbe(t, c, "paging", "--node", home.Name)
	deployProbe(t, c, "resident", "--node", home.Name)
	resident := readVisit(t, c.GetPatiently(home, "resident", "/visit"))
	before, trap := wakeOntoSlowDisk(t, c, home, "paging")
	var sending sync.WaitGroup
	var answered, refused atomic.Int64
	sending.Go(func() { _, _ = harness.Send(c.Context(), home, http.MethodGet, "paging", "/heap", "") })
	clicks := time.NewTicker(100 * time.Millisecond)
	defer clicks.Stop()
	for range 30 { // too few for any other limit
		<-clicks.C
		sending.Go(func() {
			began := time.Now()
			reply, err := harness.Send(c.Context(), c.Nodes[1], http.MethodGet, "paging", "/visit", "")
			if assert.NoError(t, err) && reply.Status == http.StatusServiceUnavailable {
				assert.Less(t, time.Since(began), 5*time.Second)
				refused.Add(1)
			} else if assert.Equal(t, http.StatusOK, reply.Status) {
				answered.Add(1)
			}
		})
	}
	c.Eventually("a request is refused", func() bool { return refused.Load() > 0 })
	require.Equal(t, resident.next(), readVisit(t, c.Get(home, "resident", "/visit")))

	trap.Release()
	sending.Wait()
	after := readVisit(t, c.Get(home, "paging", "/visit"))
	require.Equal(t, before.Boot, after.Boot)
	require.EqualValues(t, answered.Load()+1, after.Memory-before.Memory, "no refused request reached the app")
}
