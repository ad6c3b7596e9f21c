package pace

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFaultNeedsNoLockWhileItsLaneHasRoom(t *testing.T) {
	s := New(Options{})
	s.disk.mu.Lock()
	for range 100 {
		done, err := s.IO(t.Context(), Fault, "a", 4096)
		require.NoError(t, err)
		done()
	}
	s.disk.mu.Unlock()
	require.Equal(t, tagOf("a"), tag(s.disk.board.Load().urgent[0].Load()), "it is counted all the same")
	require.Zero(t, s.disk.faults.inFlightCost.Load())
	require.Empty(t, s.disk.faults.running)
}

func TestPostedWorkIsDoneOnceAndInOrder(t *testing.T) {
	const callers, posts = 8, 2000
	var m postedMutex
	var all sync.WaitGroup
	var inOrder [callers]int
	for caller := range callers {
		all.Go(func() {
			for i := range posts {
				work := func() {
					if inOrder[caller] == i {
						inOrder[caller]++
					}
				}
				if i%16 == 0 {
					m.Lock()
					work()
					m.Unlock()
				} else {
					m.Post(work)
				}
			}
		})
	}
	all.Wait()
	for _, count := range inOrder {
		require.Equal(t, posts, count)
	}
}
