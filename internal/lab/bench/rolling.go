package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

// noticeTime outlasts a node's look at the files that its awake stacks hold.
const noticeTime = 12 * time.Second

// Rolling is the flags that the scenario rolling adds to those of fleet-share.
type Rolling struct {
	Reboot time.Duration `group:"Fleet share" default:"20s" help:"For rolling: how long a machine is off."`
}

func (c *Config) isRolling() bool { return slices.Contains(c.Scenarios, report.Rolling) }

// rollingRun is fleet-share's crowd under upkeep. It has no rounds, since each of their pauses would spare a node's turn.
type rollingRun struct {
	*shareRun
	phase atomic.Pointer[string] // its tag
}

func (r *run) rolling(ctx context.Context) error {
	f := &rollingRun{shareRun: &shareRun{run: r, homes: indexes(len(r.nodes))}}
	r.headline(report.Rolling)
	r.report.Terms.Shortened = r.departures(report.Rolling, map[string]any{"reboot": r.Reboot, "idle": r.Idle, "window": r.Window, "follow": r.Follow})
	if err := f.populate(ctx); err != nil {
		return err
	}
	unready, err := f.awaitSleepers(ctx)
	for _, failure := range unready {
		err = errors.Join(err, failure)
	}
	if err != nil {
		return err
	}
	f.phase.Store(new(report.KernelPatch))
	defer f.startTraffic(ctx, f.visitBusy)()
	if err := f.during(ctx, report.KernelPatch, f.patchKernels); err != nil {
		return err
	}
	before := f.boots()
	if err := f.during(ctx, report.LibcUpdate, f.updateLibcs); err != nil {
		return err
	}
	renewed := slices.DeleteFunc(f.boots(), func(boot string) bool { return slices.Contains(before, boot) })
	r.report.AddFigure("apps that the libc update renewed", "apps", float64(len(renewed)))
	return nil
}

// departures lists the flags that are not as a scenario has them. given has those that it sets otherwise than fleet-share.
func (c *Config) departures(scenario string, given map[string]any) (flags []string) {
	flags = c.shortenedBy()
	for flag, value := range given {
		text := fmt.Sprintf("--%s=%v", flag, value)
		if flags = slices.DeleteFunc(flags, func(other string) bool { return other == text }); fmt.Sprint(value) != Preset([]string{scenario}, false, flag) {
			flags = append(flags, text)
		}
	}
	slices.Sort(flags)
	return flags
}

func (f *rollingRun) boots() (all []string) {
	for _, s := range slices.Concat(f.sleepers, f.awake) {
		s.mu.Lock()
		all = append(all, s.boot)
		s.mu.Unlock()
	}
	return all
}

// during wakes each sleeper again and again while upkeep runs, and once more after it.
func (f *rollingRun) during(ctx context.Context, phase string, upkeep func(context.Context) error) error {
	f.say("%s: begins", phase)
	f.phase.Store(&phase)
	all, ctx := errgroup.WithContext(ctx)
	began, ended := time.Now(), make(chan struct{})
	all.Go(func() error {
		defer close(ended)
		err := upkeep(ctx)
		f.report.AddFigure("the "+phase, "s", time.Since(began).Seconds())
		f.say("%s: has ended", phase)
		return err
	})
	for i, s := range f.sleepers {
		own := newDice(f.dice.Uint64())
		all.Go(func() (err error) {
			for isLast := false; !isLast && err == nil; {
				a := arrival{stack: s, due: time.Duration(own.Int64N(int64(f.Window))), requests: 1, followShare: zipfShare(i%f.Stacks, f.Stacks), seed: own.Uint64()}
				if own.IntN(100) < pageLoadPercent {
					a.requests = pageLoadRequests
				}
				isLast, err = f.wakeOnce(ctx, a, ended)
			}
			return err
		})
	}
	return all.Wait()
}

// wakeOnce also counts a sleeper that the upkeep has woken or read, since a visitor could meet it so. That has a tag.
func (f *rollingRun) wakeOnce(ctx context.Context, a arrival, upkeepEnded <-chan struct{}) (isLast bool, _ error) {
	if err := errors.Join(f.refill(ctx, a.stack), f.awaitOwnSleep(ctx, a.stack, statusPoll)); err != nil {
		return false, err
	}
	due, visits := time.Now().Add(f.Rest+a.due), a.firstVisits()
	if err := sleepUntil(ctx, due.Add(-f.Rest/2)); err != nil {
		return false, err
	}
	pages, err := machine.Evict(f.local.Paths(a.id))
	isCold := err == nil && pages == 0 && len(machine.Processes()[a.id.UID()]) == 0
	if err := sleepUntil(ctx, due); err != nil {
		return false, err
	}
	isLast = wait.Closed(upkeepEnded)
	how, phase := f.how(due)
	sample := f.wake(ctx, a.stack, how, visits...)
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	if sample.Miss == report.NotAWake {
		sample.Miss, sample.Detail, isCold = "", "", false
	}
	if sample.Tags = append(sample.Tags, phase); !isCold {
		sample.Tags = append(sample.Tags, "not cold")
	}
	return isLast, f.recordAndFollow(ctx, a, how, report.Rolling, sample, false)
}

func (f *rollingRun) how(due time.Time) (_ request, phase string) {
	phase = *f.phase.Load()
	return request{due: due, mayBeRenewed: phase == report.LibcUpdate}, phase
}

func (f *rollingRun) visitBusy(ctx context.Context, s *stack, v visit, due time.Time) {
	how, phase := f.how(due)
	sample := f.visit(ctx, s, v, how)
	if f.traffic.sent.Add(1); !sample.IsSlow() {
		sample = report.Sample{WaitMS: sample.WaitMS} // there are many
	}
	if sample.PhasesMS, sample.Tags = nil, append(sample.Tags, phase); ctx.Err() == nil {
		f.record(report.RollingAwake, s, sample)
	}
}

// updateLibcs takes the nodes in turn, which run on, and returns once they have renewed their stacks.
func (f *rollingRun) updateLibcs(ctx context.Context) error {
	for _, n := range f.own.Nodes {
		if err := errors.Join(sleepUntil(ctx, time.Now().Add(f.Window/time.Duration(len(f.nodes)))), updateLibc(n)); err != nil {
			return err
		}
	}
	if err := sleepUntil(ctx, time.Now().Add(noticeTime+f.RenewWithin/50)); err != nil {
		return err
	}
	stacks := slices.Concat(f.sleepers, f.awake)
	return forAll(stacks, len(stacks), func(s *stack) error { return f.awaitRenewal(ctx, s, 0) })
}
