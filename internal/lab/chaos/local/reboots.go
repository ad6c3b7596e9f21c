package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// healTime outlasts the takeover's limit, so that the checker sees a stack which waits for a dead node.
const healTime = 15 * time.Second

func atOnce() error { return nil }

// beside returns a strike on another node, while the victim is away.
func (s *strike) beside() *strike {
	second := *s
	second.victim, second.others, second.second, second.depth = s.others[0], s.others[1:], nil, 1
	return &second
}

// rebootBesideDead reboots a node in good order once it has listed the victim as down for long enough to demote it.
func (s *strike) rebootBesideDead() error {
	s.sudden = true
	err := s.takeDown(history.Kill, func() error {
		wait.For(s.ctx, chaos.Between(s.random, 0, s.hold))
		if err := s.await("word of the death", s.isListedDown); err != nil {
			return err
		}
		const untilDemotion = 14 * time.Second
		wait.For(s.ctx, untilDemotion)
		b := s.beside()
		defer wait.For(s.ctx, healTime)
		return b.takeDown(history.Restart, b.beforeReboot(b.victim), b.victim)
	}, s.victim)
	if err != nil {
		return err
	}
	return s.await("the promotion", s.repaired)
}

// rebootAfterDeath reboots a node in good order before a death is known, or about as it becomes so. Stacks may wait until the victim is back.
func (s *strike) rebootAfterDeath() error {
	s.sudden = true
	err := s.takeDown(history.Kill, func() error {
		wait.For(s.ctx, chaos.Between(s.random, 0, s.hold))
		b := s.beside()
		b.besideVoter = true
		defer wait.For(s.ctx, s.hold)
		return b.takeDown(history.Restart, b.beforeReboot(b.victim), b.victim)
	}, s.victim)
	if err != nil {
		return err
	}
	return s.await("the promotion", s.repaired)
}

func (s *strike) isListedDown(ctx context.Context) error {
	api := client.New(s.others[0].API, s.dev.Token)
	defer api.Close()
	nodes, err := api.Nodes(ctx, client.NodeQuery{})
	if err == nil && !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Name == s.victim.Name && n.State == "down" }) {
		return fmt.Errorf("%s is not listed as down", s.victim.Name)
	}
	return err
}

func (s *strike) killInReboot() error { return s.killInStop("in a reboot", s.beforeReboot(s.victim)) }

// killInStop ends the victim in its orderly stop, or soon after, and again in its start. It calls whileOff after each.
func (s *strike) killInStop(note string, whileOff func() error) error {
	const stopTime, startTime = 2 * time.Second, time.Second
	n := s.victim
	return s.during(history.Kill, note, []*node{n}, func() error {
		n.Signal(syscall.SIGTERM)
		select {
		case <-n.Exited():
		case <-time.After(chaos.Between(s.random, 0, stopTime)):
			n.Kill()
		}
		if err := errors.Join(whileOff(), n.Start()); err != nil {
			return err
		}
		time.Sleep(chaos.Between(s.random, 0, startTime))
		n.Kill()
		return errors.Join(whileOff(), n.Start())
	})
}

// demote keeps the victim away until it has lost its votes, and then crashes another machine. That one is also killed around the demotion, and around the promotion.
func (s *strike) demote() error {
	const noticeTime = 12 * time.Second
	s.sudden = true
	b := s.beside()
	err := s.takeDown(history.Kill, func() error {
		wait.For(s.ctx, chaos.Between(s.random, 0, noticeTime))
		if err := errors.Join(b.takeDown(history.Kill, atOnce, b.victim), s.await("the demotion", s.hasNoVotes)); err != nil {
			return err
		}
		defer wait.For(s.ctx, healTime)
		return b.takeDown(history.Kill, b.beforeReboot(b.victim), b.victim)
	}, s.victim)
	if err != nil {
		return err
	}
	time.Sleep(chaos.Between(s.random, 0, time.Second))
	return errors.Join(s.rejoin(b.takeDown(history.Kill, atOnce, b.victim)), s.await("the promotion", s.repaired))
}

func (s *strike) hasNoVotes(ctx context.Context) error {
	api := client.New(s.others[1].API, s.dev.Token)
	defer api.Close()
	apps, err := api.Apps(ctx, client.AppQuery{})
	if i := slices.IndexFunc(apps, func(a client.App) bool { return slices.Contains(a.Replicas, s.victim.Name) }); i >= 0 {
		return fmt.Errorf("%s has its replicas on %v", apps[i].Name, apps[i].Replicas)
	}
	return err
}

// await returns once done has no objection.
func (s *strike) await(what string, done func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	for {
		err := done(ctx)
		if err == nil {
			return nil
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
	}
}
