package stack

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewell/internal/app"
	"tidewell/internal/stack/life"
)

// A runtime has chores in the first minute after its boot, as V8 compacts its heap. If it is saved before
// them, they fall into its next wake, on cold pages. See journal/design/after-a-boot.md.

// restingShare keeps the stacks that rest to one part in so many of the node's memory, and one stack more.
const restingShare = 8

// restRoom is the memory that resting stacks may hold.
type restRoom struct {
	*semaphore.Weighted
	bytes int64
}

func newRestRoom(nodeBytes int64) restRoom {
	bytes := int64(math.MaxInt64)
	if nodeBytes > 0 {
		bytes = nodeBytes / restingShare
	}
	return restRoom{semaphore.NewWeighted(bytes), bytes}
}

// SleepOnceRested follows Leave, after a boot that no visitor has asked for. The stack sleeps after
// Options.BootRest, or when it is idle if a visitor has come. It returns as soon as there is room for another such boot.
func (v Visit) SleepOnceRested(ctx context.Context) {
	s, m := v.user.session, v.user.manager
	instance := s.Running()
	if instance == nil {
		return
	}
	bytes, over := min(instance.ResidentBytes(), m.restRoom.bytes), make(chan struct{})
	s.restOver.Store(&over)
	rested := time.NewTimer(m.BootRest)
	go func() {
		defer close(over)
		select {
		case <-s.done: // its idle time is shorter, memory is short, or it has left
			return
		case <-rested.C:
		}
		if !v.HasAnswered() && !v.InUse() {
			_ = s.sleep(m.ctx, life.Order{Unasked: true}) // or else it sleeps when it is idle
		}
	}()
	if m.restRoom.Acquire(ctx, bytes) == nil {
		go func() {
			<-over
			m.restRoom.Release(bytes)
		}()
	}
}

// AfterRest calls then once the stack does not wait for SleepOnceRested any more. It does not block.
func (m *Manager) AfterRest(id app.ID, then func()) {
	if s := m.session(id); s != nil && s.restOver.Load() != nil {
		go func() {
			<-*s.restOver.Load()
			then()
		}()
	} else {
		then()
	}
}
