package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func TestASaveMakesWayWhileWakesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := pace.New(pace.Options{CPUs: 1})
		s := &session{ctx: t.Context(), manager: &Manager{Options: Options{Pace: scheduler}}}
		waited := func() time.Duration {
			began := time.Now()
			s.makeWayForWakes()
			return time.Since(began)
		}
		require.Zero(t, waited())

		const rebuild = 300 * time.Millisecond
		crowd := func(stacks string) {
			for _, stack := range stacks {
				go func() {
					if release, err := scheduler.Admit(t.Context(), pace.WorkingSet, string(stack), pace.Cost{}); err == nil {
						time.AfterFunc(rebuild, release)
					}
				}()
			}
			synctest.Wait()
		}
		crowd("ab")
		require.InDelta(t, rebuild, waited(), float64(minRecheck))
		crowd("cdefghijklmnopqrstuvwxyz")
		require.Equal(t, longestPostponement, waited())
	})
}
