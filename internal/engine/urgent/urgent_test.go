package urgent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

func isUrgent() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err == nil && attr.Policy == unix.SCHED_FIFO
}

// kernelsRefusal returns what any thread here gets that asks for real time, which some cgroups do not allow.
func kernelsRefusal() error {
	return stub.OnOwnThread(func() error {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0); err != nil {
			return err
		}
		return unix.SchedSetAttr(0, &unix.SchedAttr{}, 0)
	})
}

func TestAJobThatSpinsGoesOnAsAnOrdinaryOne(t *testing.T) {
	err := stub.OnOwnThread(func() error {
		thread, err := urgent.Begin()
		if err != nil {
			return err
		}
		defer thread.End()
		class, _, _ := unix.RawSyscall(unix.SYS_IOPRIO_GET, 1, 0, 0)
		assert.EqualValues(t, 2, class>>13, "its reads are of the best-effort class")
		for range 3 {
			time.Sleep(20 * time.Millisecond) // which takes no processor time
			assert.True(t, isUrgent())
			for deadline := time.Now().Add(time.Second); isUrgent() && time.Now().Before(deadline); {
			}
			assert.False(t, isUrgent())
			assert.Positive(t, thread.NextJob())
		}
		return nil
	})
	require.ErrorIs(t, err, kernelsRefusal())
}

func TestABudgetAllowsItsBurstAndThenItsRate(t *testing.T) {
	const job = time.Millisecond
	budget, now := urgent.Budget{Cores: 0.1, Burst: 200 * job}, time.Now()
	spendFor := func(long time.Duration) (spent time.Duration) {
		for end := now.Add(long); now.Before(end); now = now.Add(job) {
			for ; budget.Lasts(now); spent += job {
				budget.Spend(now, job)
			}
		}
		return spent
	}
	require.InDelta(t, 200*job, spendFor(job), float64(job))
	require.InDelta(t, 1000*job, spendFor(10*time.Second), float64(2*job))
	now = now.Add(time.Hour)
	require.InDelta(t, 200*job, spendFor(job), float64(job), "it saves up no more than its burst")
}
