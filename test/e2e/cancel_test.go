package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestRequestDuringASleep(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	owner := c.Owner("probe")
	entry := c.Others(owner)[0]

	// Until the seal is proposed the processes thaw; from then on they come from the new image.
	for _, step := range []struct{ name, wake string }{{"sleep.frozen", ""}, {"sleep.saved", ""}, {"sleep.proposed", "image"}} {
		trap, epoch := c.Arm(owner, step.name, "wait"), c.Status("probe").Epoch
		api, ctx, slept := c.API(owner), c.Context(), make(chan error, 1)
		go func() { slept <- api.Sleep(ctx, "probe") }()
		trap.Await()
		require.Equal(t, app.Saving, c.Status("probe").State)

		arrived, replies := c.Arm(owner, "request.meets-sleep", "none"), make(chan harness.Reply, 1)
		go func() {
			reply, _ := harness.Send(ctx, entry, http.MethodGet, "probe", "/visit", "")
			replies <- reply
		}()
		arrived.Await()
		trap.Release()

		reply := <-replies
		last = last.next()
		require.Equal(t, last, readVisit(t, reply), step.name)
		require.Equal(t, step.wake, reply.Wake(), step.name)
		if step.wake == "" {
			require.ErrorContains(t, <-slept, "cancel")
			require.Equal(t, epoch, c.Status("probe").Epoch)
		} else {
			require.NoError(t, <-slept)
		}
	}
	wakeAndVisit(t, c, "probe", 0, last)
	require.Equal(t, probeRecords, c.Get(entry, "probe", "/heap").Body)
}
