package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// draftTime is about how long a small stack takes from its first draft to the end of its copy.
const draftTime = 150 * time.Millisecond

// killInDraft kills a node that is stopping, while it stores and sends what its stacks have in memory.
func (s *strike) killInDraft() error {
	s.second = nil
	return s.during(history.Kill, "in its stop", []*node{s.victim}, func() error {
		since := time.Now()
		s.victim.Signal(syscall.SIGTERM)
		s.awaitDraft(s.victim.Exited(), since, s.victim)
		s.victim.Kill()
		return errors.Join(s.sleep(), s.victim.Start())
	})
}

// killTakerOfDraft drains a node, and kills the first other that is sent a draft.
func (s *strike) killTakerOfDraft() error {
	var drain sync.WaitGroup
	defer drain.Wait()
	since, drained := time.Now(), make(chan struct{})
	drain.Go(func() {
		defer close(drained)
		s.load.Drain(s.ctx, s.victim.Name)
	})
	taker := s.awaitDraft(drained, since, s.others...)
	if taker == nil {
		return nil
	}
	s.second, s.sudden = nil, true
	return s.takeDown(history.Kill, s.sleep, taker)
}

// awaitDraft returns at some moment after one of the nodes has begun a draft, or nil if over is closed first.
func (s *strike) awaitDraft(over <-chan struct{}, since time.Time, nodes ...*node) *node {
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	isNew := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && !info.ModTime().Before(since.Add(-10*time.Millisecond)) // files go by a coarse clock
	}
	for !wait.Closed(over) && wait.For(ctx, 2*time.Millisecond) {
		for _, n := range nodes {
			if marks, _ := filepath.Glob(filepath.Join(n.Dir, "images", "*", "*", "*.draft")); slices.ContainsFunc(marks, isNew) {
				time.Sleep(chaos.Between(s.random, 0, draftTime))
				return n
			}
		}
	}
	return nil
}
