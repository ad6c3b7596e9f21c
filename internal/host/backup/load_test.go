package backup

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledInputEndsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, feed := io.Pipe()
		defer feed.Close()
		go func() {
			for range 3 {
				time.Sleep(stallLimit - time.Second)
				_, _ = feed.Write([]byte("slow "))
			}
		}()
		got, err := io.ReadAll(interruptible(t.Context(), input))
		require.ErrorIs(t, err, errStalled)
		require.Equal(t, "slow slow slow ", string(got))
	})
}
