package pace

import (
	"slices"
	"sync"
	"sync/atomic"
)

// postedMutex is a mutex with which a caller that must not wait can leave its work.
type postedMutex struct {
	mu     sync.Mutex
	posted atomic.Pointer[posting] // the latest
}

type posting struct {
	work    func()
	earlier *posting
}

// Lock also does what was posted before it.
func (m *postedMutex) Lock() {
	m.mu.Lock()
	m.catchUp()
}

// Unlock also does what was posted meanwhile.
func (m *postedMutex) Unlock() {
	m.mu.Unlock()
	m.tryCatchUp()
}

// Post has work done under the lock, in the order of the calls: now if it is free, or else by its holder.
func (m *postedMutex) Post(work func()) {
	p := &posting{work: work}
	for p.earlier = m.posted.Load(); !m.posted.CompareAndSwap(p.earlier, p); {
		p.earlier = m.posted.Load()
	}
	m.tryCatchUp()
}

func (m *postedMutex) tryCatchUp() {
	for m.posted.Load() != nil && m.mu.TryLock() {
		m.catchUp()
		m.mu.Unlock()
	}
}

func (m *postedMutex) catchUp() {
	latestFirst := make([]*posting, 0, 8)
	for p := m.posted.Swap(nil); p != nil; p = p.earlier {
		latestFirst = append(latestFirst, p)
	}
	for _, p := range slices.Backward(latestFirst) {
		p.work()
	}
}
