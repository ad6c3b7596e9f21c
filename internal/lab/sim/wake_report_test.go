package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// The first try wakes the stack, but its answer is lost. The next goes around the cut, and comes after the wake.
func TestAWakeIsReportedAfterATryThatSeemedToFail(t *testing.T) {
	reported := func(cut bool) (origin string) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			_, via := l.standbyAndThird()
			var starts []host.Origin
			l.images.onStart = func(_ peer.ID, _ app.Part, from host.Origin) {
				if starts = append(starts, from); cut {
					l.CutLink(1, via)
				}
			}
			entry := l.Node(via).Process()
			answer, err := managerOf(entry).Locate(entry.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err != nil || !answer.Ready || len(starts) != 1 || starts[0] != host.FromImage {
				l.Failf("wanted one wake from an image, and got %v, %+v, %v", starts, answer, err)
			}
			origin = answer.Wake
		})
		return origin
	}
	require.Equal(t, "image", reported(false), "with no cut")
	require.Equal(t, "image", reported(true))
}

func TestAWakeThatItsHeraldBeganIsReportedToARequestThatComesLate(t *testing.T) {
	var origins []string
	asleepOnNode1(t, func(l *lifeCycleRun) {
		_, via := l.standbyAndThird()
		entry := l.Node(via).Process()
		for _, request := range []uint64{7, 7, 8} { // the herald, its request, and a stranger
			answer, err := managerOf(entry).Locate(entry.Ctx, stack.Ask{ID: stackID, Wake: app.Cache, Request: request})
			if err != nil {
				l.Failf("locate: %v", err)
			}
			origins = append(origins, answer.Wake)
			time.Sleep(100 * time.Millisecond)
		}
	})
	require.Equal(t, []string{"image", "image", ""}, origins)
}
