package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

const (
	// heapSlackBytes is the garbage that may pile up before a collection. A node's live
	// heap is so small that Go would otherwise collect several times in one wake.
	heapSlackBytes = 96 << 20
	// The slack goes back to the system once trimBytes of it is used and a whole
	// quietTime has passed with less than quietBytes allocated.
	trimBytes  = 12 << 20
	quietBytes = 4 << 20
	quietTime  = 10 * time.Second
)

// tendHeap keeps the collector off the wake path, and an idle node small, until ctx ends.
func tendHeap(ctx context.Context) {
	ballast := make([]byte, heapSlackBytes)
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // Go may have zeroed it; from here on it takes no memory
	defer runtime.KeepAlive(ballast)
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	for trimmed, last := allocated(), allocated(); wait.For(ctx, quietTime); last = allocated() {
		if now := allocated(); now-last < quietBytes && now-trimmed > trimBytes {
			debug.FreeOSMemory()
			trimmed = now
		}
	}
}
