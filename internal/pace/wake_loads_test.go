package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWakesLoadKeepsSeveralReadsAtTheDiskBesideAChain(t *testing.T) {
	const speed, oneRead = 4000 * megabyte, time.Second / 8000
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		require.NoError(t, d.scheduler.AdmitWake(ctx, "waking"))
		defer d.load(ctx, WorkingSet, "waking")()
		defer d.load(ctx, WorkingSet, "waking")()
		time.Sleep(200 * time.Millisecond) // until the disk's speed is known
		for range 10 {
			d.do(ctx, Fault, "another", 4096)
		}
		began := time.Now()
		d.do(ctx, Fault, "another", 4096)
		require.Greater(t, time.Since(began), 3*oneRead)
		require.Less(t, time.Since(began), 5*oneRead)
	})
}
