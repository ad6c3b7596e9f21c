package local

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// pauseInSleep invites two live copies: a node stands still for 20 s in the middle of a sleep, while the stack is wanted.
func (s *strike) pauseInSleep() error {
	s.hold = max(s.hold, 20*time.Second)
	return s.inSleep(history.Pause, func() error {
		defer s.victim.pause()()
		return s.sleep()
	})
}

func (s *strike) killInSleep() error {
	return s.inSleep(history.Kill, func() error {
		s.victim.Kill()
		return errors.Join(s.sleep(), s.victim.Start())
	})
}

// inSleep strikes the next node that is saving a stack, and calls that stack until a little after the fault.
func (s *strike) inSleep(kind history.Kind, do func() error) error {
	const saveTime, afterwards = 30 * time.Millisecond, 2 * time.Second
	saving, found := s.awaitSave()
	if !found {
		return nil
	}
	s.victim, s.second, s.sudden = s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.Name == saving.Owner })], nil, true
	time.Sleep(chaos.Between(s.random, 0, saveTime))
	var visitors sync.WaitGroup
	defer visitors.Wait()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	visitors.Go(func() { s.load.Press(ctx, random, saving.Name) })
	defer wait.For(ctx, afterwards)
	return s.during(kind, "in a sleep of "+saving.Name, []*node{s.victim}, do)
}

func (s *strike) awaitSave() (saving client.App, found bool) {
	api := client.New(s.victim.API, s.dev.Token)
	defer api.Close()
	for wait.For(s.ctx, 5*time.Millisecond) {
		if status, err := api.Status(s.ctx, chaos.Pick(s.random, s.load.Stacks())); err == nil && status.State == app.Saving {
			return status.App, true
		}
	}
	return saving, false
}
