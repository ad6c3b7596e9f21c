package image

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheSlabRunsOutAndGivesItsMemoryBackOnlyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := slab{bytes: slabBytes}
		var lent []*buffer
		for b := s.borrow(maxPieceBytes); b != nil; b = s.borrow(maxPieceBytes) {
			b.bytes[0] = 1
			lent = append(lent, b)
		}
		require.Len(t, lent, slabBytes/unitBytes/unitsFor(maxPieceBytes))
		last := lent[len(lent)-1]
		for _, b := range lent[:len(lent)-1] {
			b.release()
		}
		time.Sleep(2 * slabIdleTime)
		require.EqualValues(t, 1, last.bytes[0])
		last.release()
		time.Sleep(2 * slabIdleTime)
		require.Zero(t, last.bytes[0])
		require.EqualValues(t, 1, lent[0].bytes[0], "the start is kept")
	})
}

func TestTheSlabLendsItsFirstBytesAgain(t *testing.T) {
	s := slab{bytes: slabBytes}
	first, second := s.borrow(40*PageSize), s.borrow(20*PageSize)
	require.Same(t, &s.memory[len(first.bytes)], &second.bytes[0])
	first.release()
	require.Same(t, &s.memory[len(first.bytes)+len(second.bytes)], &s.borrow(50 * PageSize).bytes[0])
	require.Same(t, &s.memory[0], &s.borrow(30 * PageSize).bytes[0])
}
