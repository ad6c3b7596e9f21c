package node

import (
	"context"
	"runtime"
)

// Go starts a goroutine with a stack of the average size that its last collection saw, and copies it whenever it is outgrown.
// An idle node's average is small, so each of a wake's hundreds of goroutines was copied twice or more. One deep stack
// raises the average. It counts for less the more goroutines there are, so a crowd of connections gets small stacks again.
const deepFrames, deepFrameBytes = 12, 64 << 10

// holdDeepStack blocks until ctx ends, that many large frames down.
func holdDeepStack(ctx context.Context, frames int) {
	var frame [deepFrameBytes]byte
	if frames > 1 {
		holdDeepStack(ctx, frames-1)
	} else {
		<-ctx.Done()
	}
	runtime.KeepAlive(&frame)
}
