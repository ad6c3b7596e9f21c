package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/report"
	"tidewell/internal/user/dev"
)

func TestManyMachinesGoOnAtOneMoment(t *testing.T) {
	t.Parallel()
	addrs, err := dev.FreeAddrs(48)
	require.NoError(t, err)
	var meetings []*meeting
	for _, addr := range addrs {
		m, err := openMeeting(addr, addrs)
		require.NoError(t, err)
		t.Cleanup(m.close)
		meetings = append(meetings, m)
	}
	for range 2 {
		starts, came := make([]time.Time, len(addrs)), make([]time.Time, len(addrs))
		require.NoError(t, each(t.Context(), indexes(len(addrs)), len(addrs), func(ctx context.Context, i int) (err error) {
			time.Sleep(time.Duration(i) * 5 * time.Millisecond)
			came[i] = time.Now()
			starts[i], err = meetings[i].meet(ctx)
			return err
		}))
		for i, start := range starts {
			require.WithinDuration(t, starts[0], start, 0)
			require.GreaterOrEqual(t, start.Sub(came[i]), meetingLead)
		}
	}
}

func TestAWakesNodeIsTheFirstThatAnswered(t *testing.T) {
	due := time.Unix(1e9, 0)
	at := func(seconds time.Duration, node, failure string) client.Wake {
		return client.Wake{Node: node, Began: due.Add(seconds * time.Second), Failure: failure}
	}
	waited := report.Span{From: due, To: due.Add(2 * time.Second)}
	wakes := []client.Wake{at(9, "moved", ""), at(2, "later", ""), at(1, "ran", ""), at(0, "tried", "no answer so far"), at(-300, "earlier", "")}
	require.Equal(t, "ran", wakeWithin(wakes, waited).Node)
	require.Equal(t, "tried", wakeWithin(wakes[3:], waited).Node)
	require.Empty(t, wakeWithin(wakes[4:], waited).Node)
}
