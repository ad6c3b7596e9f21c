package ops

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestRestartingWholeZonesLosesNoRequestAndNoImage(t *testing.T) {
	t.Parallel()
	const zoneCount = 3
	c := harness.Start(t, harness.Options{Nodes: 2 * zoneCount})
	zones := make([][]*dev.Node, zoneCount)
	for i, n := range c.Nodes {
		zones[i%zoneCount] = append(zones[i%zoneCount], n)
		n.Argv = append(n.Argv, "--zone", fmt.Sprint(i%zoneCount))
		c.Restart(n)
	}
	folder := harness.NodeApp(t, nil)
	for _, n := range c.Nodes {
		c.Deploy(n.Name, folder, "--node", n.Name)
	}
	visits := 0
	visitAll := func(entry *dev.Node) {
		visits++
		for _, n := range c.Nodes {
			reply := c.Get(entry, n.Name, "/")
			require.Equal(t, http.StatusOK, reply.Status, reply.Body)
			var got counters
			reply.JSON(t, &got)
			require.Equal(t, counters{visits, visits, visits}, got)
		}
	}
	for i, zone := range zones {
		entry, ctx := zones[(i+1)%zoneCount][0], c.Context()
		visitAll(entry)
		var stopping sync.WaitGroup
		stopped := make(chan struct{}, len(zone))
		for _, n := range zone {
			stopping.Go(func() {
				n.Stop(ctx)
				stopped <- struct{}{}
			})
		}
		t.Cleanup(stopping.Wait)
		for len(stopped) < len(zone) {
			visitAll(entry)
		}
		visitAll(entry)
		for _, n := range zone {
			c.Restart(n)
		}
	}
}
