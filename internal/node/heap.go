package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

const (
	// heapSlackBytes is the garbage that may pile up before a collection. A node's live
	// heap is so small that Go would otherwise collect several times in one wake.
	heapSlackBytes = 96 << 20
	// The slack goes back to the system once trimBytes of it is used and a whole quietTime has
	// passed with less than quietBytes allocated. Without wakes, up to choresBytes still counts as
	// quiet: checking a few thousand replicas makes garbage too, and nobody waits for that.
	trimBytes   = 1 << 20
	quietBytes  = 4 << 20
	choresBytes = 48 << 20
	quietTime   = 10 * time.Second
)

// trimDue decides from the bytes allocated since the last trim and in the last quietTime.
func trimDue(sinceTrim, lately uint64, woke bool) bool {
	if woke {
		return lately < quietBytes && sinceTrim > heapSlackBytes/8
	}
	return lately < choresBytes && sinceTrim > trimBytes
}

// tendHeap keeps the collector off the wake path, and an idle node small, until ctx ends.
// Each wake sets woke.
func tendHeap(ctx context.Context, woke *atomic.Bool) {
	ballast := make([]byte, heapSlackBytes)
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // Go may have zeroed it; from here on it takes no memory
	defer runtime.KeepAlive(ballast)
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	for trimmed, last := allocated(), allocated(); wait.For(ctx, quietTime); last = allocated() {
		if now := allocated(); trimDue(now-trimmed, now-last, woke.Swap(false)) {
			debug.FreeOSMemory()
			trimmed = now
		}
	}
}
