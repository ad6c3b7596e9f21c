package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

const (
	// A rush lasts three windows. A renewal begins with the second, and a node is silent in the third.
	rushWindows = 3
	// entryGrace lets the requests end that have entered through the node that is about to be paused.
	entryGrace = 2 * time.Second

	foundAwake   = "found awake"
	besideSilent = "a replica is silent"
)

var rushStages = [rushWindows]string{"", ", in a renewal", ", in a renewal with a node silent"}

// playRush wakes each sleeper so many times a window, whether or not the node has kept up.
func (f *shareRun) playRush(ctx context.Context, times int) error {
	if _, err := f.awaitSleepers(ctx); err != nil {
		return err
	}
	start, err := f.shareSetting.meet(ctx)
	if err != nil {
		return err
	}
	f.say("a rush at %d times the rate begins", times)
	f.logged = append(f.logged, report.Span{From: start, To: start.Add(rushWindows * f.Window)})
	f.traffic.timed.Store(&report.Span{})
	all, rushing := errgroup.WithContext(ctx)
	all.Go(func() error { return f.troubleRush(rushing, start, times) })
	for i, s := range f.sleepers {
		own := newDice(f.dice.Uint64())
		all.Go(func() error { return f.rushSleeper(rushing, s, zipfShare(i%f.Stacks, f.Stacks), own, start, times) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	defer f.traffic.upset.Store(nil)
	stacks := slices.Concat(f.sleepers, f.awake)
	if err := forAll(stacks, len(stacks), func(s *stack) error { return f.awaitCurrent(ctx, s) }); err != nil {
		f.report.AddNote(err.Error())
	}
	return each(ctx, stacks, setupParallel, f.seed) // which learns of their boots
}

// troubleRush brings each stage about, and has the awake stacks' requests reported by it.
func (f *shareRun) troubleRush(ctx context.Context, start time.Time, times int) error {
	for stage, name := range rushStages {
		if err := sleepUntil(ctx, start.Add(time.Duration(stage)*f.Window)); err != nil {
			return err
		}
		now := &upset{series: fmt.Sprintf("awake stacks beside rush %d%s, the slow only", times, name), sparesOthers: true}
		if stage == rushWindows-1 {
			now.avoid = f.silentNode()
		}
		f.traffic.upset.Store(now)
		for _, n := range f.own.Nodes {
			if stage != 1 {
				break
			} else if err := updateLibc(n); err != nil {
				return err
			}
		}
	}
	if err := sleepUntil(ctx, time.Now().Add(entryGrace)); err != nil {
		return err
	}
	defer f.pauseSilentNode()()
	return sleepUntil(ctx, start.Add(rushWindows*f.Window))
}

func (f *shareRun) rushSleeper(ctx context.Context, s *stack, followShare float64, own dice, start time.Time, times int) error {
	var waking sync.WaitGroup
	defer waking.Wait()
	period := f.Window / time.Duration(times)
	first := start.Add(time.Duration(own.Int64N(int64(period))))
	for turn := range rushWindows * times {
		a := arrival{stack: s, requests: 1, followShare: followShare, seed: own.Uint64()}
		if own.IntN(100) < pageLoadPercent {
			a.requests = pageLoadRequests
		}
		stage, due := turn/times, first.Add(time.Duration(turn)*period)
		if err := sleepUntil(ctx, due.Add(-lastEviction)); err != nil {
			return err
		}
		how, visits := request{due: due, mayBeRenewed: stage > 0}, a.firstVisits()
		if !due.Add(f.Follow).Before(start.Add((rushWindows - 1) * f.Window)) {
			how.avoid, how.mayBoot = f.silentNode(), slices.Contains(s.replicas, f.silentNode())
		}
		waking.Go(func() { f.rushOnce(ctx, a, how, visits, fmt.Sprintf("rush %d%s", times, rushStages[stage])) })
	}
	return nil
}

// rushOnce drops the stack's files from this machine's page cache only, so a wake on another holder may be warm.
func (f *shareRun) rushOnce(ctx context.Context, a arrival, how request, visits []visit, series string) {
	_, _ = machine.Evict(f.local.Paths(a.id))
	if sleepUntil(ctx, how.due) != nil {
		return
	}
	sample := f.wake(ctx, a.stack, how, visits...)
	if sample.Miss == report.NotAWake {
		sample.Miss, sample.Detail, sample.Tags = "", "", append(sample.Tags, foundAwake)
	}
	if how.mayBoot {
		sample.Tags = append(sample.Tags, besideSilent)
	}
	if ctx.Err() == nil {
		_ = f.recordAndFollow(ctx, a, how, series, sample, false) // it fails only with ctx
	}
}

// awaitCurrent returns once the stack's app is renewed. The servers of one that stays in use wait for a sleep.
func (f *shareRun) awaitCurrent(ctx context.Context, s *stack) error {
	ctx, cancel := context.WithTimeout(ctx, f.RenewWithin+renewTimeout)
	defer cancel()
	for {
		status, err := f.api.Status(ctx, s.name)
		if err == nil && !status.HomeSilent && (!status.Outdated || slices.Contains(f.awake, s) && onlyServers(status.OutdatedParts)) {
			return nil
		}
		if sleepUntil(ctx, time.Now().Add(time.Second)) != nil {
			return errors.Join(fmt.Errorf("%s was not renewed: %w", s.name, ctx.Err()), err)
		}
	}
}
