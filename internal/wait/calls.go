package wait

import (
	"container/list"
	"sync"
	"time"
)

// Calls times calls that nothing can interrupt, such as reads of a disk, so that someone else can
// notice one that hangs. The zero value is ready to use, and a nil one times nothing.
type Calls struct {
	mu    sync.Mutex
	began list.List // of time.Time, oldest first
}

// Time runs call.
func (c *Calls) Time(call func()) {
	if c == nil {
		call()
		return
	}
	c.mu.Lock()
	own := c.began.PushBack(time.Now())
	c.mu.Unlock()
	call()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.began.Remove(own)
}

// Longest returns the age of the oldest call in progress, or zero.
func (c *Calls) Longest() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if oldest := c.began.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
