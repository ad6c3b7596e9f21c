package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/format"
)

func TestADueTimeThatWasForgottenIsNotCalledAgain(t *testing.T) {
	var s State
	minute := func(n int) time.Time { return time.Unix(1_800_000_000+60*int64(n), 0) }
	for n := range keptFires + 5 {
		require.False(t, s.MayHaveFired(minute(n), minute(n+10)), "a late call is made")
		s.FiredUnix = appendKeeping(s.FiredUnix, minute(n).Unix(), keptFires)
		for earlier := range n + 1 {
			require.True(t, s.MayHaveFired(minute(earlier), minute(n)))
		}
	}
	require.False(t, s.MayHaveFired(minute(-100), minute(-100)), "a clock that ran ahead has been put right")
}

func TestAClockThatIsSetBackRepeatsNoTimeAndSkipsNone(t *testing.T) {
	s, claimed := State{Level: format.Eight}, map[int64]bool{}
	pass := func(from, to, step int64) {
		for minute := from; minute < to; minute += step {
			due := time.Unix(1_800_000_000+60*minute, 0)
			if require.Equal(t, claimed[minute], s.MayHaveFired(due, due), minute); !claimed[minute] {
				claimed[minute] = true
				s.noteFired(due.Unix())
			}
		}
	}
	pass(0, 90, 3)
	pass(510, 900, 1) // eight hours ahead
	pass(1, 20, 3)
	pass(420, 1000, 1)
	require.LessOrEqual(t, len(s.FiredRuns), keptFires)
}

func TestOnlyATimeUnderTheCurrentReleaseWithNoClaimIsMissed(t *testing.T) {
	s := State{Releases: []app.Release{{Version: 2}}}
	require.False(t, s.Missed(time.Unix(200, 0)), "it is not known when the release was committed")
	s.Watch = Watch{Version: 1, SinceUnix: 100}
	require.False(t, s.Missed(time.Unix(200, 0)), "that was another release")
	require.True(t, s.MayHaveMissed(time.Unix(200, 0)), "the next record may be its watch")
	s.Watch.Version = 2
	require.False(t, s.Missed(time.Unix(100, 0)))
	require.True(t, s.Missed(time.Unix(200, 0)))

	s.noteFired(200)
	s.noteFired(150)
	for later := range int64(2 * keptFires) {
		require.False(t, s.Missed(time.Unix(200, 0)) || s.Missed(time.Unix(150, 0)), later)
		s.noteFired(300 + later)
	}
	require.True(t, s.Missed(time.Unix(400, 0)))
}

func TestNoCallIsMadeUpAfterARecovery(t *testing.T) {
	survivor := openMachine(t, t.TempDir())
	survivor.setState(State{Releases: []app.Release{{Version: 1}}, Watch: Watch{Version: 1, SinceUnix: 100}})
	require.True(t, survivor.State().Missed(time.Unix(200, 0)))
	survivor.Salvage(1)
	require.False(t, survivor.State().Missed(time.Unix(200, 0)), "a lost record may have claimed it")
}
