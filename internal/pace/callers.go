package pace

import (
	"slices"
	"sync"
	"time"
)

// streamAfter is how long a request stays open before it is taken for a stream, which nobody times.
const streamAfter = 8 * time.Second

// callers knows since when someone has been waiting for each stack. The disk serves the longest
// wait first: putting wakes ahead of all else left requests that were already forwarded to starve.
type callers struct {
	mu    sync.Mutex
	began map[string][]time.Time // of the open requests, oldest first
}

func (c *callers) add(stack string) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	c.began[stack] = append(c.began[stack], began)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		open := c.began[stack]
		i := slices.Index(open, began)
		if c.began[stack] = slices.Delete(open, i, i+1); len(open) == 1 {
			delete(c.began, stack)
		}
	}
}

// since returns when the stack's oldest open request began. If it has none, that is later than any other's.
func (c *callers) since(stack string, now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := c.began[stack]
	if i, _ := slices.BinarySearchFunc(open, now.Add(-streamAfter), time.Time.Compare); i < len(open) {
		return open[i]
	}
	return now.Add(streamAfter)
}
