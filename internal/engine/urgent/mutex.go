package urgent

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/exp"
)

// Mutex is a sync.Mutex for short turns that urgent threads share. As with Sections, a waiter lends the holder its
// priority, and does not park in Go's runtime. The goroutine that locks it must unlock it.
type Mutex struct {
	order lender
	mu    sync.Mutex
	held  *lender // nil if the holder has given up on order
}

// Lock keeps the goroutine on its thread until Unlock.
func (m *Mutex) Lock() {
	runtime.LockOSThread()
	ordered := !exp.NoMutex.Load() && m.order.lock(uint32(unix.Gettid()))
	if m.mu.Lock(); ordered {
		m.held = &m.order
	}
}

// Unlock ends the turn.
func (m *Mutex) Unlock() {
	held := m.held
	m.held = nil
	m.mu.Unlock()
	held.unlock()
	runtime.UnlockOSThread()
}
