package stack

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/standby"
)

func TestRoundsGoOnOnlyWhileTheyShrink(t *testing.T) {
	const mb = 1 << 20
	require.False(t, isWorthARound(0, 30*mb, 50*time.Millisecond), "little changes in a quick round")
	require.True(t, isWorthARound(0, mb, 5*time.Second), "the standby may have lacked the last image")
	require.True(t, isWorthARound(1000*mb, 200*mb, time.Second))
	require.False(t, isWorthARound(200*mb, 180*mb, time.Second), "the program keeps up")
	require.False(t, isWorthARound(200*mb, 2*mb, time.Second))
}

func TestLargeStacksLeaveInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience, large = time.Minute, leavingBytes * 2 / 3
		m := &Manager{ctx: t.Context(), leaving: semaphore.NewWeighted(leavingBytes), Keeper: &standby.Keeper{}}
		newSession := func() *session {
			s := m.newSession("shop.1", epoch.Bid{})
			t.Cleanup(func() { close(s.done) })
			return s
		}
		waitOf := func(attempt context.Context, s *session, bytes int64) time.Duration {
			began := time.Now()
			s.awaitTurnToLeave(attempt, bytes, patience)
			return time.Since(began)
		}
		first, second := newSession(), m.newSession("shop.2", epoch.Bid{})
		attempt, callOff := context.WithCancel(first.Context())
		require.Zero(t, waitOf(attempt, first, large))
		require.Zero(t, waitOf(attempt, first, large), "a second draft has the turn of the first")
		require.Zero(t, waitOf(t.Context(), newSession(), leavingBytes/10), "a small one goes beside it")
		require.Equal(t, patience, waitOf(t.Context(), newSession(), large))

		time.AfterFunc(time.Second, callOff)
		require.Equal(t, time.Second, waitOf(second.Context(), second, large))
		second.cancel(nil)
		time.AfterFunc(time.Second, func() { close(second.done) })
		require.Equal(t, time.Second, waitOf(t.Context(), newSession(), large), "the turn outlasts the seal")
	})
}

func TestSmallStacksLeaveAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Manager{ctx: t.Context(), leaving: semaphore.NewWeighted(leavingBytes), Keeper: &standby.Keeper{}}
		began := time.Now()
		for range 3 * leavingAtOnce() {
			s := m.newSession("shop.1", epoch.Bid{})
			s.awaitTurnToLeave(s.Context(), 1<<20, time.Minute)
			time.AfterFunc(time.Second, func() { s.cancel(nil); close(s.done) })
		}
		require.Equal(t, 2*time.Second, time.Since(began))
		time.Sleep(2 * time.Second)
	})
}
