package proxy

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStarvedNodeRefusesSoonerForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node lateness
		held := func() time.Duration {
			x := &exchange{r: httptest.NewRequest(http.MethodGet, "/", nil), began: time.Now()}
			hold, cancel := x.hold(holdTime, node.recent())
			defer cancel()
			deadline, _ := hold.Deadline()
			return time.Until(deadline)
		}
		node.note(100 * time.Millisecond)
		require.Equal(t, holdTime, held(), "a busy node is not a starved one")
		node.note(175 * time.Millisecond)
		require.Equal(t, 4425*time.Millisecond, held(), "nor is one that has stalled once")
		for range 2 * stallsPerRefusal {
			node.note(175 * time.Millisecond)
		}
		require.Equal(t, 3300*time.Millisecond, held())
		node.note(time.Minute)
		require.Equal(t, holdTime/2, held())
		time.Sleep(latenessMemory)
		require.Equal(t, holdTime, held())
	})
}
