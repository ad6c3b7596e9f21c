package local

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// killInTransaction kills a stack's home while its cache takes large transactions, and its next home after a few small ones.
// What the first kill tears shows only at the second boot.
func (s *strike) killInTransaction() error {
	const writers, largeBytes, smallOnes = 3, 2 << 20, 3
	stack := chaos.Pick(s.random, s.load.Busy())
	settle := func() {
		for done := 0; done < smallOnes && wait.For(s.ctx, 100*time.Millisecond); {
			if s.load.Transact(s.random, stack, 1) {
				done++
			}
		}
		s.aim([]string{stack})
	}
	s.second, s.sudden = nil, true
	settle()
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	for range writers {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		writing.Go(func() {
			for ctx.Err() == nil && s.load.Transact(random, stack, largeBytes) {
			}
		})
	}
	time.Sleep(chaos.Between(s.random, 50*time.Millisecond, 250*time.Millisecond))
	stop()
	if err := s.takeDown(history.Kill, func() error { return nil }, s.victim); err != nil {
		return err
	}
	settle()
	err := s.takeDown(history.Kill, func() error { return nil }, s.victim)
	if err == nil {
		settle()
	}
	return err
}
