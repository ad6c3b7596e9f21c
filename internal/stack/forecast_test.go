package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/image"
	"tidewell/internal/wait"
)

func TestADraftThatCannotEndInTimeIsCalledOffAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := func(needs time.Duration) (took time.Duration, done bool) {
			began := time.Now()
			ctx, cancel := unlessLate(t.Context(), began.Add(20*time.Second))
			defer cancel()
			const pages = 1000
			image.ProgressOf(ctx).Expect(pages)
			wait.For(ctx, time.Second) // a hitch
			for i := 0; i < pages && wait.For(ctx, needs/pages); i++ {
				image.ProgressOf(ctx).Did(1)
			}
			return time.Since(began), ctx.Err() == nil
		}
		_, done := run(4 * time.Second)
		require.True(t, done)
		took, done := run(24 * time.Second)
		require.False(t, done)
		require.Less(t, took, 2*time.Second)
	})
}
