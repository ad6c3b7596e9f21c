package host

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/damage/damagetest"
)

func (s *testStack) wishWake(at time.Time) {
	s.eval(fmt.Sprintf(`var fs = require("fs"); fs.mkdirSync("/tmp/tidewell", {recursive: true}); fs.writeFileSync("/tmp/tidewell/wake-at", "%d"); 0`, at.Unix()))
}

// watchedContext tells when a step with a time limit begins.
type watchedContext struct {
	context.Context
	onLimit func()
}

func (c watchedContext) Deadline() (time.Time, bool) {
	c.onLimit()
	return c.Context.Deadline()
}

func TestAWakeIsKeptIfTheAppComesUpWhileItsQueuesAreRead(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	due := time.Now().Add(time.Hour)
	s.wishWake(due)
	s.sleep()
	require.NoError(t, s.Ensure(s.context(), app.Cache))
	ctx := watchedContext{s.context(), sync.OnceFunc(func() {
		s.eval("1")
		s.setUptime(time.Hour)
	})}
	require.WithinDuration(t, due, s.NextWake(ctx, due), time.Second)
}

func TestAWakeIsKeptIfABootedAppIsWokenOnlyToSleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	due := time.Now().Add(time.Hour)
	s.eval("1")
	s.sleep()
	s.eval("1")
	require.Equal(t, due, s.NextWake(s.context(), due), "it has had no time to write its wish again")
	s.setUptime(time.Hour)
	s.Instance.spec.Renewing = func() bool { return true }
	require.Equal(t, due, s.NextWake(s.context(), due), "however slow the renewal is")
}

func TestAWakeThatHasComeIsKeptUntilTheAppHasHadTimeForIt(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("1")
	s.setUptime(0)
	require.NotZero(t, s.NextWake(s.context(), time.Now().Add(-time.Minute)), "it came during the boot")
	s.setUptime(time.Hour)
	require.NotZero(t, s.NextWake(s.context(), time.Now()), "it came just before the sleep")
	s.wishWake(time.Now())
	require.NotEmpty(t, s.work(), "no seal had it")
	s.wishWake(time.Now().Add(-time.Minute))
	require.Empty(t, s.work())
}

func TestWishesThatCannotBeReadAreNotTakenForNone(t *testing.T) {
	s := puppetStack(t, Options{})
	s.wishWake(time.Now().Add(time.Hour))
	for left := range 6 {
		end := damagetest.LeaveDescriptors(t, left)
		wake := s.NextWake(s.context(), time.Time{})
		end()
		require.NotZero(t, wake, "with %d descriptors", left)
	}
}

func TestAWakeIsTakenBackAsSoonAsItsFileIsRemoved(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	due := time.Now().Add(time.Hour).Truncate(time.Second)
	s.wishWake(due)
	for range 2 { // the app does not run between the two sleeps
		require.WithinDuration(t, due, s.NextWake(s.context(), due), 0)
		s.sleep()
	}
	s.eval(`require("fs").unlinkSync("/tmp/tidewell/wake-at"); 0`)
	s.setUptime(0)
	require.Zero(t, s.NextWake(s.context(), due))
}
