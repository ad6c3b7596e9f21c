package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReadThatStandsStillIsHung(t *testing.T) {
	for readTime, hung := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTwoSlots()
			read := func(class Class, stack string) {
				go func() {
					if done, err := s.IO(t.Context(), class, stack, 1<<20); err == nil {
						time.AfterFunc(readTime, done)
					}
				}()
				synctest.Wait()
			}
			for range 20 {
				read(Fault, "first")
			}
			read(Fault, "behind")
			read(Background, "unawaited")
			time.Sleep(6 * time.Second)
			for stack, want := range map[string]bool{"first": hung, "behind": hung, "unawaited": false, "other": false} {
				require.Equal(t, want, s.Demand(stack).Stalled > 5*time.Second, stack)
			}
		})
	}
}
