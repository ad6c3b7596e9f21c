package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADiskThatOneStackHasLeftNeedsLessProofForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, queue := &Manager{}, backlog{knownChokedSamples}
		require.False(t, queue.isChoked(m))
		m.outrunAt.Store(new(time.Now()))
		require.True(t, queue.isChoked(m))
		require.False(t, new(backlog).isChoked(m))
		time.Sleep(slowDiskMemory)
		require.False(t, queue.isChoked(m))
	})
}
