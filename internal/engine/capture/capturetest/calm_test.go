package capturetest

import (
	"context"
	"math"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/stub"
)

func TestOnlyCalmTimeCountsAgainstAFreeze(t *testing.T) {
	for busy, want := range map[time.Duration]time.Duration{0: 2 * time.Second, 5 * time.Second: 6900 * time.Millisecond, time.Hour: answerTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := withCalmTimeout(t.Context(), 2*time.Second, capture.ErrBusy, func() float64 { return min(time.Since(began), busy).Seconds() / 32 },
				func() time.Duration { return 0 })
			defer cancel()
			<-ctx.Done()
			require.Equal(t, want, time.Since(began))
			require.ErrorIs(t, context.Cause(ctx), capture.ErrBusy)
		})
	}
}

func TestAFreezesOwnPausesAndWorkCountHoweverBusyTheMachineIs(t *testing.T) {
	for name, dawdle := range map[string]func(){"pauses": func() { _ = unix.Nanosleep(&unix.Timespec{Nsec: 5e7}, nil) }, "work": func() {}} {
		program := exec.Command("sleep", "1000")
		require.NoError(t, program.Start())
		watch, began := &freezeWatch{initPID: program.Process.Pid, ran: map[int]time.Duration{}}, time.Now()
		ctx, cancel := withCalmTimeout(t.Context(), 3*calmStep, capture.ErrBusy, math.NaN, watch.ownPartOfStep)
		err := stub.OnOwnThread(func() error {
			err := unix.PtraceSeize(program.Process.Pid)
			for err == nil && ctx.Err() == nil {
				dawdle()
			}
			return err
		})
		cancel()
		_, _ = program.Process.Kill(), program.Wait()
		require.NoError(t, err)
		require.Less(t, time.Since(began), answerTimeout, name)
	}
}
