package standstill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/marks"
)

func hearAndSettle(t *testing.T, w *Watch, from peer.ID, other *Watch) (doubtedAtOnce bool) {
	synctest.Test(t, func(*testing.T) {
		w.HearPreface(from, other.Preface(), 0)
		doubtedAtOnce = w.Doubts(from)
		synctest.Wait()
	})
	return doubtedAtOnce
}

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
		w.HearPreface(2, other.Preface(), 0)
		_, err := w.Begin(marks.New, func() (map[peer.ID][]byte, bool, error) { return nil, false, nil }, func(error) { stopped = true })
		require.NoError(t, err)
		for _, s := range tc.steps {
			own, theirs, theirBoot = own+s.own, theirs+s.theirs, theirBoot+s.reboots
			if doubtedAtOnce := hearAndSettle(t, w, 2, other); stopped {
				require.True(t, doubtedAtOnce, name)
			}
		}
		require.Equal(t, tc.stops, stopped, name)
	}
}

func TestOnlyThisMachinesStandstillStopsTheNode(t *testing.T) {
	var up [4]time.Duration // by node, of which 1 is watched
	var w *Watch
	of := func(node peer.ID) *Watch {
		return New(func() (uint64, time.Duration) { return uint64(node), up[node] })
	}
	hear := func(node peer.ID) { hearAndSettle(t, w, node, of(node)) }
	pass := func(d time.Duration, nodes ...peer.ID) {
		for _, node := range nodes {
			up[node] += d
		}
	}
	hearLate := func() {
		preface := of(2).Preface()
		pass(time.Minute, 1, 2, 3)
		w.HearPreface(2, preface, time.Minute)
	}
	for name, tc := range map[string]struct {
		before func()
		stops  bool
	}{
		"the first preface was read late": {hearLate, false},
		"one was read late after a day":   {func() { hear(2); pass(24*time.Hour, 1, 2, 3); hearLate() }, false},
		"one other's clock leapt":         {func() { hear(2); hear(3); pass(time.Minute, 2) }, false},
		"this machine stood still":        {func() { hear(2); hear(3); pass(time.Minute, 2, 3) }, true},
		"and met the third only then":     {func() { hear(2); pass(time.Minute, 1, 2, 3); pass(time.Minute, 2, 3); hear(3) }, true},
	} {
		w = of(1)
		stopped := false
		poll := func() (map[peer.ID][]byte, bool, error) {
			return map[peer.ID][]byte{2: of(2).Preface(), 3: of(3).Preface()}, false, nil
		}
		_, err := w.Begin(marks.New, poll, func(error) { stopped = true })
		require.NoError(t, err)
		tc.before()
		hear(2)
		assert.Equal(t, tc.stops, stopped, name)
	}
}
