package local

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// killInTransaction kills a stack's home once a follower has part of a large transaction, and its next home after a few small ones.
// What the first kill tears shows only at the second boot.
func (s *strike) killInTransaction() error {
	const smallOnes = 3
	const largeBytes = 12 << 20 // a volume commits each MiB by itself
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
	before, answered := s.others[0].bytesRead(), make(chan struct{})
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	writing.Go(func() {
		defer close(answered)
		s.load.Transact(random, stack, largeBytes)
	})
	for s.others[0].bytesRead() < before+largeBytes/3 && !wait.Closed(answered) {
		time.Sleep(100 * time.Microsecond)
	}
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

// bytesRead is zero for a node that has ended.
func (n *node) bytesRead() uint64 {
	process, err := procfs.NewProc(n.PID)
	if err != nil {
		return 0
	}
	counts, _ := process.IO()
	return counts.RChar
}
