package pace

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestStacksThatHaveWaitedLongForMemoryDoNotAllGoOnAtOnce(t *testing.T) {
	var goOn atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{FreeMemory: func() (free, total int64) { return 30 << 20, 1 << 30 }})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range 8 {
			go func() {
				if s.TakeMemory(ctx, Fault, fmt.Sprint(i), 2*usualSpurtBytes); ctx.Err() == nil {
					goOn.Add(1)
				}
			}()
		}
		time.Sleep(longestTurnWait - time.Second)
		require.Zero(t, goOn.Load())
		time.Sleep(2 * time.Second)
	})
	known.Bug(t, "deep-storm-stalls-node", func(t known.T) { require.LessOrEqual(t, goOn.Load(), int32(1)) })
}
