package image

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheSlabRunsOutAndGivesItsMemoryBackOnlyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := slab{bytes: slabBytes, bufferPages: MaxReadPages}
		var lent []*buffer
		for b := s.borrow(); b != nil; b = s.borrow() {
			b.bytes[0] = 1
			lent = append(lent, b)
		}
		require.Len(t, lent, slabBytes/s.bufferBytes())
		for _, b := range lent[1:] {
			b.release()
		}
		time.Sleep(2 * slabIdleTime)
		require.EqualValues(t, 1, lent[0].bytes[0])
		lent[0].release()
		time.Sleep(2 * slabIdleTime)
		require.Zero(t, s.borrow().bytes[0])
	})
}
