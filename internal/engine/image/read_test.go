package image

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAReadThatFailsOnceIsNoDamage(t *testing.T) {
	img := newHeap(t, 300).open(Options{})
	defer img.Close()
	layer, buf := img.layers[0], borrowBuffer(blockBytes)
	defer buf.release()
	good, err := unix.Dup(int(layer.Fd()))
	require.NoError(t, err)
	defer unix.Close(good)
	failing, err := os.Open("/proc/self/mem") // its first page gives EIO
	require.NoError(t, err)
	defer failing.Close()
	require.NoError(t, unix.Dup2(int(failing.Fd()), int(layer.Fd())))

	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, img.readInto(t.Context(), buf, layer, 0, blockBytes, nil), "a fault that lasts")
		time.AfterFunc(time.Millisecond, func() { assert.NoError(t, unix.Dup2(good, int(layer.Fd()))) })
		require.Len(t, img.readInto(t.Context(), buf, layer, 0, blockBytes, nil), blockBytes)
	})
}
