package bench

import (
	"context"
	"syscall"

	"tidewell/internal/lab/report"
)

const silentSeries = "one node is silent"

// silentNode is the one that --cut-off pauses. No client uses its API.
func (f *shareRun) silentNode() string { return f.nodes[0].Name }

// pauseSilentNode does nothing on the other machines.
func (f *shareRun) pauseSilentNode() (resume func()) {
	for _, n := range f.own.Nodes {
		if n.Name == f.silentNode() {
			n.Signal(syscall.SIGSTOP)
			return func() { n.Signal(syscall.SIGCONT) }
		}
	}
	return func() {}
}

// playSilentRound wakes all sleepers once more, while one node is paused. Clients avoid it, and follow Retry-After for its stacks.
func (f *shareRun) playSilentRound(ctx context.Context) error {
	unready, err := f.awaitSleepers(ctx)
	if err != nil {
		return err
	}
	plan := f.planRound(f.Rounds)
	start, awaitEvictions, err := f.proveCold(ctx, plan, unready)
	if err != nil {
		return err
	}
	defer awaitEvictions()
	f.traffic.upset.Store(&upset{series: "awake stacks while a node is silent, the slow only", avoid: f.silentNode()})
	if err := sleepUntil(ctx, start); err != nil {
		return err
	}
	defer f.pauseSilentNode()()
	f.say("one more round, with %s silent", f.silentNode())
	f.logged = append(f.logged, report.Span{From: start, To: start.Add(f.Window + f.Follow)})
	err = each(ctx, plan, len(plan), func(ctx context.Context, a shareArrival) error {
		how := request{due: start.Add(a.due), avoid: f.silentNode(), mayBoot: a.home == f.silentNode()}
		if how.mayBoot {
			a.tags = []string{"its home is silent"}
		}
		return f.wakeSleeper(ctx, a, how, silentSeries, unready[a.id])
	})
	if err == nil {
		_, err = f.shareSetting.meet(ctx)
	}
	if err != nil {
		return err
	}
	return sleepUntil(ctx, start.Add(f.Window))
}
