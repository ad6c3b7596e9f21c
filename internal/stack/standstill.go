package stack

import (
	"context"
	"sync/atomic"

	"tidewell/internal/wait"
)

// standstill holds new requests while a stack may have to leave a disk that has stopped.
// One that has reached the app would be lost with it. One that is held can be refused, or served by the next home.
type standstill struct {
	over atomic.Pointer[chan struct{}] // nil unless it holds
}

// hold is only called by watchDisk.
func (s *standstill) hold(holds bool) {
	if holds {
		s.over.CompareAndSwap(nil, new(make(chan struct{})))
	} else if over := s.over.Swap(nil); over != nil {
		close(*over)
	}
}

func (s *standstill) holds() bool { return s.over.Load() != nil }

// await returns at the latest with watchDisk, and so with the epoch.
func (s *standstill) await(ctx context.Context) error {
	if over := s.over.Load(); over != nil {
		return wait.On(ctx, *over)
	}
	return nil
}
