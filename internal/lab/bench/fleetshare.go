package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

const (
	shareHotPercent = 10 // of the nodes, rounded up
	hotWindowShare  = 3  // a hot node's wakes come in a third of the window
	// Two of the standardRounds follow a boot, so fewer are harder.
	standardRounds, bootedRounds = 8, 2
	// newStackIdle gives a new stack its 75 s before the first sleep, where the timer is shorter than that.
	newStackIdle = 15 * time.Second
)

// FleetShare is the flags of the scenario fleet-share. Its --stacks are each node's sleepers.
type FleetShare struct {
	Rounds      int           `group:"Fleet share" default:"8" help:"How often all sleepers wake. The first round follows the deploy, and the middle one a renewal."`
	Awake       int           `group:"Fleet share" default:"7" help:"Each node's stacks that get --rate all the time. They have half the heap, and light data."`
	Registered  int           `group:"Fleet share" default:"120" help:"Each node's apps that never start."`
	RenewWithin time.Duration `group:"Fleet share" default:"3m" help:"The nodes' flag."`
	CutOff      bool          `group:"Fleet share" negatable:"" help:"End with one more round, reported apart, in which a node is paused."`
	Rush        []int         `group:"Fleet share" placeholder:"TIMES" help:"After the rounds, wake each sleeper so many times a --window: for one window, then in a renewal, and then with a node paused too. It needs a short --idle."`
	Machines    []string      `group:"Fleet share" placeholder:"HOST" help:"Run one node on each of these, by giving each the same command and token. The first three are the seeds."`
	Host        string        `group:"Fleet share" help:"Which of them this is."`
	Port        int           `group:"Fleet share" default:"4000" help:"The first of five ports that each of them uses."`
}

func (c *Config) isFleetShare() bool {
	return slices.Contains(c.Scenarios, report.FleetShare) || c.isRolling()
}

func (c *FleetShare) pausesANode() bool { return c.CutOff || len(c.Rush) > 0 }

func (c *Config) validateFleetShare() error {
	switch several := len(c.Machines) > 0 || c.Host != ""; {
	case several && (!c.isFleetShare() || c.isRolling()):
		return errors.New("--machines and --host are for fleet-share")
	case !c.isFleetShare():
		return nil
	case c.API != "" || c.Keep || !c.OwnTimer:
		return errors.New("fleet-share makes a new cluster, whose stacks sleep by themselves: leave out --api, --keep and --no-own-timer")
	case c.Rounds < 1 || c.Awake < 0 || c.Registered < 0 || c.RenewWithin < time.Second:
		return errors.New("use 1 or more for --rounds, 0 or more for --awake and --registered, and 1s or more for --renew-within")
	case c.isRolling() && (c.Nodes < seedCount || c.Reboot < 0 || c.pausesANode()):
		return errors.New("rolling needs three --nodes or more, 0s or more for --reboot, and no --cut-off or --rush")
	case !several && c.pausesANode() && c.Nodes < seedCount:
		return errors.New("--cut-off and --rush need three --nodes or more")
	case slices.ContainsFunc(c.Rush, func(times int) bool { return times < 1 || c.Idle+c.Follow >= c.Window/time.Duration(times) }):
		return errors.New("--rush: use 1 or more, and so few that --follow and --idle end between two wakes")
	case !several:
		return nil
	case !slices.Contains(c.Machines, c.Host):
		return fmt.Errorf("--host %q: it is not among --machines", c.Host)
	case len(c.Machines) < seedCount || len(slices.Compact(slices.Sorted(slices.Values(c.Machines)))) < len(c.Machines):
		return errors.New("--machines: name three or more, each once")
	case len(c.Token) < leastTokenBytes:
		return fmt.Errorf("--machines need one secret of %d characters or more: set --token or TIDEWELL_TOKEN", leastTokenBytes)
	case c.TimeLimit > 0:
		return errors.New("--machines would not agree on --time-limit: use fewer --rounds")
	}
	return nil
}

// shortenedBy lists the flags that depart from the scenario's shape.
func (c *Config) shortenedBy() (flags []string) {
	for flag, values := range map[string][2]any{
		"heap-mb": {c.HeapMB, 1024}, "db-mb": {c.DBMB, 200}, "cache-mb": {c.CacheMB, 100}, "lighter": {c.Lighter, 16},
		"stacks": {c.Stacks, 5}, "awake": {c.Awake, 7}, "registered": {c.Registered, 120}, "rate": {c.Rate, 4.0},
		"idle": {c.Idle, 5 * time.Minute}, "window": {c.Window, time.Minute}, "follow": {c.Follow, 10 * time.Second},
		"runtimes": {strings.Join(c.Runtimes, ","), "node,python,go"}, "node-flag": {strings.Join(c.NodeFlags, ","), ""},
	} {
		if values[0] != values[1] {
			flags = append(flags, fmt.Sprintf("--%s=%v", flag, values[0]))
		}
	}
	if c.Rounds < bootedRounds || c.Rounds > standardRounds {
		flags = append(flags, fmt.Sprint("--rounds=", c.Rounds))
	}
	slices.Sort(flags)
	return flags
}

// shareRun is fleet-share for the nodes of this machine.
type shareRun struct {
	*run
	homes    []int    // those nodes' places in nodes
	sleepers []*stack // Stacks of them for each of homes, in that order
	awake    []*stack
	traffic  steadyTraffic
}

func (r *run) fleetShare(ctx context.Context) (err error) {
	f := &shareRun{run: r, homes: indexes(len(r.nodes))}
	r.headline(report.FleetShare)
	if len(r.Machines) > 0 {
		f.homes = []int{slices.IndexFunc(r.nodes, func(n client.Node) bool { return n.Name == r.Host })}
		r.Seed += uint64(f.homes[0]) << 32
		r.dice.reseed(^r.Seed)
		if r.pausesANode() && r.Host == f.silentNode() {
			r.api = client.New(r.addr(r.nodes[1].Name, apiPort), r.Token)
		}
		r.say("seed %d, which is --seed and this machine's place", r.Seed)
	}
	began, err := r.shareSetting.meet(ctx)
	if err != nil {
		return err
	}
	f.noteTerms(began)
	if err := f.populate(ctx); err != nil {
		return err
	}
	stop := f.startTraffic(ctx, f.visitAwake)
	for round, timeIsUp := 0, r.timeIsUp(); round < r.Rounds && err == nil && !timeIsUp(); round++ {
		err = f.playRound(ctx, round)
	}
	for _, times := range r.Rush {
		if err == nil {
			err = f.playRush(ctx, times)
		}
	}
	if err == nil && r.CutOff {
		err = f.playSilentRound(ctx)
	}
	if stop(); err == nil {
		err = r.audit(ctx, r.stacks)
	}
	if err != nil {
		return err
	}
	end, err := r.shareSetting.meet(ctx) // the others need this node until their audits end
	return errors.Join(err, sleepUntil(ctx, end))
}

func (f *shareRun) noteTerms(began time.Time) {
	terms, facts := &f.report.Terms, f.report.Machine
	terms.Planned = map[string]int{began.UTC().Format(time.RFC3339Nano): f.Rounds * f.Stacks * len(f.nodes)}
	if terms.Shortened = f.shortenedBy(); !f.onSeparateMachines() {
		terms.Unfit = append(terms.Unfit, "on one machine")
	}
	if f.Rounds >= bootedRounds && f.Rounds < standardRounds {
		terms.Harder = []string{fmt.Sprintf("%d of %d rounds follow a boot, and not %[1]d of %[3]d", bootedRounds, f.Rounds, standardRounds)}
	}
	f.report.AddNote(fmt.Sprintf("each node has %d sleepers, %d awake stacks at %v requests/s and %d registered apps, all in its costs; HTTPS with a wildcard certificate",
		f.Stacks, f.Awake, f.Rate, f.Registered))
	if len(f.Machines) > 0 {
		f.report.AddFigure(report.DiskRead, "MB/s", facts.ReadMBs)
		f.report.AddFigure(report.PageRead, "µs", float64(facts.PageRead.Microseconds()))
		f.report.AddFigure("each machine: sync", "µs", float64(facts.PageSync.Microseconds()))
	}
}

// probeNetwork times the way to the next machine while all sleepers sleep. At the start all machines are busy, and probe one node.
func (f *shareRun) probeNetwork() {
	if len(f.Machines) == 0 {
		return
	}
	next := f.Machines[(slices.Index(f.Machines, f.Host)+1)%len(f.Machines)]
	if trip, err := machine.RoundTrip(f.addr(next, meetingPort)); err != nil {
		f.say("time the way to %s: %v", next, err)
	} else {
		f.report.Machine.NetworkTrip = trip
		f.report.AddFigure(report.RoundTrip, "µs", float64(trip.Microseconds()))
	}
}

func (f *shareRun) specs() (sleepers, awake []spec) {
	for _, home := range f.homes {
		for i := range f.Stacks {
			sleepers = append(sleepers, f.sized(home*f.Stacks+i, f.nodes[home].Name))
		}
		for i := range f.Awake {
			s := f.lighten(f.fullSize(home*f.Awake + i))
			s.home, s.timer, s.size.HeapMB = f.nodes[home].Name, 0, max(f.HeapMB/2, 1)
			awake = append(awake, s)
		}
	}
	return sleepers, awake
}

// populate makes the sleepers first, so that their timers run while it makes the rest.
func (f *shareRun) populate(ctx context.Context) (err error) {
	sleepers, awake := f.specs()
	f.report.AddNote(describeStacks("a machine's sleepers", sleepers))
	f.report.AddNote(describeStacks("awake beside them", awake))
	if f.sleepers, err = f.provide(ctx, sleepers); err != nil {
		return err
	}
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error {
		return each(ctx, f.sleepers, len(f.sleepers), func(ctx context.Context, s *stack) error { return f.idle(ctx, s, min(f.Idle, newStackIdle)) })
	})
	steps.Go(func() error {
		f.prefix, f.awake = awakePrefix, make([]*stack, len(awake))
		if err := f.makeMissing(ctx, awake, f.awake, indexes(len(awake))); err != nil {
			return err
		}
		return f.register(ctx, f.code[programOf(sleepers[0].runtime)])
	})
	return steps.Wait()
}

func (f *shareRun) register(ctx context.Context, code *client.Code) error {
	return each(ctx, indexes(len(f.homes)*f.Registered), f.deploysAtOnce(), func(ctx context.Context, i int) error {
		home := f.homes[i%len(f.homes)]
		name, change := fmt.Sprintf("app-%d-%d", home, i), client.Change{Code: code, NoStart: true, Home: f.nodes[home].Name}
		if err := insist(ctx, func() error { _, err := f.api.Deploy(ctx, name, change, nil); return err }); err != nil {
			return fmt.Errorf("register %s: %w", name, err)
		}
		f.progress("registered app %d of %d", i+1, len(f.homes)*f.Registered)
		return nil
	})
}

// shareArrival is one sleeper's part in a round.
type shareArrival struct {
	arrival
	round int
	hot   bool
	tags  []string
}

// planRound needs no word from other machines: nodes take turns to be hot, and to round their share of page loads up.
func (f *shareRun) planRound(round int) (plan []shareArrival) {
	count, hotCount := len(f.nodes), (len(f.nodes)*shareHotPercent+99)/100
	for at, home := range f.homes {
		window, hot := f.Window, (home+round*hotCount)%count < hotCount
		if hot {
			window /= hotWindowShare
		}
		turn := round*(count|1) + home
		pageLoads := (turn+1)*f.Stacks*pageLoadPercent/100 - turn*f.Stacks*pageLoadPercent/100
		order, ranks := f.dice.Perm(f.Stacks), f.dice.Perm(f.Stacks)
		for i, s := range f.sleepers[at*f.Stacks:][:f.Stacks] {
			a := arrival{stack: s, due: time.Duration(f.dice.Int64N(int64(window))), requests: 1, followShare: zipfShare(ranks[i], f.Stacks), seed: f.dice.Uint64()}
			if order[i] < pageLoads {
				a.requests = pageLoadRequests
			}
			plan = append(plan, shareArrival{arrival: a, round: round, hot: hot})
		}
	}
	return plan
}

func (f *shareRun) playRound(ctx context.Context, round int) error {
	var tags []string
	unready, err := f.awaitSleepers(ctx)
	if round == 0 {
		tags = []string{report.AfterDeploy}
	} else if round == f.Rounds/2 && err == nil {
		if tags, err = []string{report.AfterRenewal}, f.renew(ctx); err == nil {
			unready, err = f.awaitSleepers(ctx)
		}
	}
	if err != nil {
		return err
	}
	f.probeNetwork()
	plan := f.planRound(round)
	start, awaitEvictions, err := f.proveCold(ctx, plan, unready)
	if err != nil {
		return err
	}
	defer awaitEvictions()
	before := f.gauge()
	f.say("round %d of %d: %d wakes begin", round+1, f.Rounds, len(plan))
	f.traffic.timed.Store(&report.Span{From: start, To: start.Add(f.Window)})
	err = each(ctx, plan, len(plan), func(ctx context.Context, a shareArrival) error {
		a.tags = tags
		return f.wakeSleeper(ctx, a, request{due: start.Add(a.due)}, report.FleetShare, unready[a.id])
	})
	if err != nil {
		return err
	}
	if len(f.Machines) > 0 { // their slow wakes pass through this node too
		f.logged = append(f.logged, report.Span{From: start, To: start.Add(f.Window + f.Follow)})
	}
	f.recordStorm(report.FleetShare, f.sleepers, before)
	if err := sleepUntil(ctx, start.Add(f.Window)); err != nil {
		return err
	}
	return f.countHandedOn(ctx, f.sleepers, report.FleetShare)
}

// wakeSleeper counts a stack that was not cold as a miss, since its wake proves nothing.
func (f *shareRun) wakeSleeper(ctx context.Context, a shareArrival, how request, series string, unready error) error {
	visits := a.firstVisits()
	if sleepUntil(ctx, how.due.Add(-lastEviction)) == nil && unready == nil {
		_, unready = machine.Evict(f.local.Paths(a.id)) // in case a node has touched it since the round began
	}
	if err := sleepUntil(ctx, how.due); err != nil {
		return err
	}
	sample := f.wake(ctx, a.stack, how, visits...)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if unready != nil && sample.Miss == "" {
		sample.Miss, sample.Detail = report.NotAWake, unready.Error()
	}
	if sameBoot := a.expectRenewal(false); !sameBoot || sample.Miss != "" { // a renewal that spared the app is none
		sample.Tags = append(sample.Tags, a.tags...)
	}
	sample.Way = &report.Way{Round: a.round, Entry: f.nodeAt(sample.Entry), Home: a.home, Replicas: a.replicas}
	defer f.askWay(ctx, a.stack, sample)
	return f.recordAndFollow(ctx, a.arrival, how, series, sample, a.hot)
}
