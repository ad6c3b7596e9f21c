package volume

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/wait"
)

const (
	// mostChurnBytes is what a database may change between checkpoints. Its recovery reads and writes
	// that again, and at most its buffers besides.
	mostChurnBytes = 128 << 20
	// After someChurnBytes, a checkpoint is due once the writing has all but stopped, when it is in nobody's way.
	someChurnBytes     = 8 << 20
	lullBytesPerSecond = 1 << 20
	churnLook          = 500 * time.Millisecond
)

// Churn counts the blocks that a database has changed, which is what its recovery takes time for.
// The length of its log is no measure: a record of 60 bytes can stand for a page. The zero value is ready.
type Churn struct {
	mu           sync.Mutex // guards all below
	blocks       map[[2]uint64]struct{}
	writtenBytes int           // also to the same blocks again
	grown        chan struct{} // gets a token at someChurnBytes, and is closed at mostChurnBytes
}

// add does nothing for nil, or before the first AwaitDue.
func (c *Churn) add(inode, offset uint64, length int) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writtenBytes += length
	for block := offset / blockBytes; c.blocks != nil && block < blocksFor(offset+uint64(length)); block++ {
		before := len(c.blocks)
		c.blocks[[2]uint64{inode, block}] = struct{}{}
		switch count := len(c.blocks) * blockBytes; {
		case len(c.blocks) == before:
		case count == someChurnBytes:
			c.grown <- struct{}{}
		case count == mostChurnBytes:
			c.blocks = nil
			close(c.grown)
		}
	}
}

// AwaitDue begins a new count, and reports once a checkpoint is due, or false if ctx has ended.
func (c *Churn) AwaitDue(ctx context.Context) bool {
	grown := make(chan struct{}, 1)
	c.mu.Lock()
	// What was written during the last checkpoint may be its own, or changes that it has missed.
	owed := c.grown != nil && c.writtenBytes >= someChurnBytes
	c.blocks, c.grown = map[[2]uint64]struct{}{}, grown
	c.mu.Unlock()
	if !owed && wait.On(ctx, grown) != nil {
		return false
	}
	for {
		c.takeWritten()
		select {
		case <-ctx.Done():
			return false
		case _, open := <-grown:
			if !open {
				return true
			}
		case <-time.After(churnLook):
			if float64(c.takeWritten()) < lullBytesPerSecond*churnLook.Seconds() {
				return true
			}
		}
	}
}

func (c *Churn) takeWritten() (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	bytes, c.writtenBytes = c.writtenBytes, 0
	return bytes
}
