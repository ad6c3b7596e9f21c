package pager

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// Most faults come in chains: one thread takes one after the other, and does little in between. Served from another
// processor, each rouses that one and then its own again, which takes longer than all else but the disk. So the
// worker goes to the thread's processor. The thread itself is left as it is.

// A thread has a chain after leastChain faults in a row. Where it runs is looked up once in lookEvery.
const leastChain, lookEvery = 3, 8

// chain follows the thread of a space's latest faults.
type chain struct {
	mu     sync.Mutex
	thread uint32 // as its tree numbers it
	faults int
	ranOn  int
	stat   int // its file in /proc, if above 0
	statOf uint32
	closed bool
}

// follow notes a fault of a thread of the tree whose first process is root.
func (c *chain) follow(root int, thread uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if thread != c.thread {
		c.thread, c.faults = thread, 0
	}
	if c.faults++; c.faults%lookEvery != leastChain || c.closed {
		return
	}
	if c.statOf != thread {
		c.forget()
		c.stat, _ = unix.Open(proc.Path(root, fmt.Sprintf("root/proc/%d/task/%[1]d/stat", thread)), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		c.statOf = thread
	}
	c.ranOn = lastProcessor(c.stat)
}

// processor returns where the thread runs, or anyProcessor if there is no chain.
func (c *chain) processor() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.faults < leastChain {
		return anyProcessor
	}
	return c.ranOn
}

func (c *chain) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget()
	c.closed = true
}

func (c *chain) forget() {
	if c.stat > 0 {
		unix.Close(c.stat)
	}
	c.stat = -1
}

func lastProcessor(stat int) int {
	const field = 36 // counted from the one after the name
	var room [1024]byte
	n, _ := unix.Pread(stat, room[:], 0)
	text := room[:max(n, 0)]
	if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); len(fields) > field {
		if processor, err := strconv.Atoi(string(fields[field])); err == nil {
			return processor
		}
	}
	return anyProcessor // it has ended
}
