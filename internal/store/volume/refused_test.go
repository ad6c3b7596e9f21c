package volume

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADropThatIsOnlySlowIsWaitedFor(t *testing.T) {
	t.Parallel()
	var dropped atomic.Bool
	awaitUnlessBlocked(lockedPagePatience, func() {
		time.Sleep(4 * lockedPagePatience)
		dropped.Store(true)
	})
	require.True(t, dropped.Load())
}
