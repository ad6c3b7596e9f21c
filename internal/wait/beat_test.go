package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChoresOnTheBeatComeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, time.Second, Beat(time.Second), "one that has just run waits a whole gap")
		due := time.Now().Add(time.Second)
		for range 3 {
			time.Sleep(300 * time.Millisecond)
			require.Equal(t, due, time.Now().Add(Beat(time.Second)))
		}
	})
}
