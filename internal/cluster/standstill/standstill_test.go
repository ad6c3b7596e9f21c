package standstill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/group/marks"
)

func TestOnlyALeadThatLeapsStopsTheNode(t *testing.T) {
	const day = 24 * time.Hour
	type step struct {
		own, theirs time.Duration // that pass
		reboots     uint64
	}
	for name, tc := range map[string]struct {
		steps []step
		stops bool
	}{
		"this machine stood still": {[]step{{time.Second, time.Minute, 0}}, true},
		"after the other's reboot": {[]step{{day, -time.Hour, 1}, {0, time.Minute, 0}}, true},
		"this process was paused":  {[]step{{day, day, 0}}, false},
		"the other stood still":    {[]step{{day, 0, 0}}, false},
		"a preface was delayed":    {[]step{{time.Hour, 0, 0}, {0, time.Hour, 0}}, false},
		"the clocks drift":         {[]step{{day, day + time.Minute, 0}, {day, day + time.Minute, 0}}, false},
		"its disk changed machine": {[]step{{0, day, 1}}, false},
	} {
		own, theirs, theirBoot, stopped := time.Minute, 2*time.Hour, uint64(2), false
		w := New(func() (uint64, time.Duration) { return 1, own })
		other := New(func() (uint64, time.Duration) { return theirBoot, theirs })
		w.HearPreface(2, other.Preface())
		_, err := w.Begin(marks.New, func(error) { stopped = true })
		require.NoError(t, err)
		for _, s := range tc.steps {
			own, theirs, theirBoot = own+s.own, theirs+s.theirs, theirBoot+s.reboots
			w.HearPreface(2, other.Preface())
		}
		require.Equal(t, tc.stops, stopped, name)
	}
}
