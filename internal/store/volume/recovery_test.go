package volume

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRewritingAFileSendsOnlyWhatDiffers(t *testing.T) {
	eachKind(t, MountOptions{}, func(t *testing.T, f *fixture) {
		content := randomBytes(8 << 20)
		f.write("table", content)
		f.sleep()
		content[5<<20]++
		file, err := open(f.path("table"), os.O_WRONLY)
		require.NoError(t, err)
		defer file.Close()
		before := f.log.appendedBytes()
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.Less(t, f.log.appendedBytes()-before, 2*maxRequestBytes)

		// The stored bytes, written again over a change that is still on its way.
		f.log.hold(true)
		for _, block := range [][]byte{randomBytes(blockBytes), randomBytes(blockBytes), content[:blockBytes]} {
			_, err = file.WriteAt(block, 0)
			require.NoError(t, err)
		}
		f.log.hold(false)
		require.NoError(t, file.Sync())
		f.sleep()
		f.requireContent("table", content)
	})
}

func TestOnlyRunsOfReadsAreReadAhead(t *testing.T) {
	var run readRun
	for page := range uint64(1000) {
		first := page * 7919 % 1000 * 100
		from, to := run.next(first, first+2)
		require.Equal(t, from, to, "scattered reads")
	}
	run = readRun{}
	var asked uint64
	for first := uint64(0); first < 20000; first += 4 { // every other page
		if first > 4*leastRunBlocks {
			require.Greater(t, asked, first+2, "the disk is ahead")
		}
		if from, to := run.next(first, first+2); from < to {
			require.GreaterOrEqual(t, from, asked, "nothing is asked for twice")
			require.LessOrEqual(t, to, first+2+mostAheadBlocks)
			asked = to
		}
	}
}

func TestWhenACheckpointIsDue(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		offsets   func(step int) int // of 1 MB that is written every 100 ms
		steps     int
		wantAfter time.Duration // 0 is never
	}{
		"a little":                 {func(step int) int { return step * mb }, 7, 0},
		"a burst, once it is over": {func(step int) int { return step * mb }, 30, 3700 * time.Millisecond},
		"a load, while it goes on": {func(step int) int { return step * mb }, 600, 12700 * time.Millisecond},
		"the same blocks, all day": {func(step int) int { return step % 100 * mb }, 600, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var churn Churn
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				go func() {
					synctest.Wait()
					for step := 0; step < c.steps && ctx.Err() == nil; step++ {
						churn.add(1, uint64(c.offsets(step)), mb)
						select {
						case <-ctx.Done():
						case <-time.After(100 * time.Millisecond):
						}
					}
				}()
				began := time.Now()
				require.Equal(t, c.wantAfter > 0, churn.AwaitDue(ctx))
				if c.wantAfter > 0 {
					require.InDelta(t, c.wantAfter, time.Since(began), float64(churnLook))
				}
			})
		})
	}
}

func TestABurstDuringACheckpointGetsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var churn Churn
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(time.Second, func() { churn.add(1, 0, someChurnBytes) })
		require.True(t, churn.AwaitDue(ctx))
		churn.add(1, 0, someChurnBytes)
		require.True(t, churn.AwaitDue(ctx))
		require.False(t, churn.AwaitDue(ctx), "that one wrote nothing")
	})
}
