package pager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

// Each line fills the next 16 MiB of an arena, and gives back those, or the ones before. One page is written to again.
const arenaUser = `
import mmap, os, sys
size, lag = 16 << 20, int(sys.argv[1])
arena = mmap.mmap(-1, 16 * size, flags=mmap.MAP_PRIVATE)
arena.madvise(mmap.MADV_NOHUGEPAGE)
print("ready")
for n, _ in enumerate(sys.stdin, 1):
    for at in range(n * size, (n + 1) * size, 1 << 16): arena[at:at + (1 << 16)] = os.urandom(1 << 16)
    arena.madvise(mmap.MADV_FREE, (n - lag) * size, size)
    arena[(n - lag) * size] = n
    print(all(arena[(i - lag) * size] == i for i in range(1, n + 1)))
`

func TestLazilyFreedMemoryDoesNotPileUpOverSleeps(t *testing.T) {
	t.Parallel()
	for name, lag := range map[string]string{"freed before the sleep": "0", "freed before it came in": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			part := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", arenaUser, lag)
			require.Equal(t, "ready", part.Line())
			part.MemoryBytes = 80 * megabyte
			for range 7 {
				require.Equal(t, "True", part.Ask(""))
				part.Cycle()
			}
		})
	}
}
