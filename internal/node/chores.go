package node

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/wait"
)

const (
	// sweepEvery is how often all that follows from the set of replicas is checked afresh.
	sweepEvery = 10 * time.Minute
	// replicaPatience is how long a chore may wait for the sake of one replica. Its next round tries again.
	replicaPatience = 10 * time.Minute
)

// startChores makes up for callbacks that a crash or an absent peer cut short. Each chore has its own loop, so that none waits for another.
func (n *node) startChores() {
	go n.keepSweeping()
	go n.repeat("builds", n.sweepBuilds)
	go n.repeat("replicas", func() { n.forEachReplica(n.checkReplica) })
	go n.repeat("fetches", func() { n.forEachReplica(n.fetchBundles) })
	go n.repeat("releases", n.checkBundles)
	go n.repeat("images", func() { n.forEachReplica(n.compactDrafted) })
	go n.fetchOnceRoomy()
}

func (n *node) repeat(name string, chore func()) {
	finished := n.metrics.WatchChore(name)
	for ok := true; ok; ok = wait.For(n.ctx, failpoint.AtMost("SWEEP", n.stacks.ChoreGap(sweepEvery))) {
		chore()
		finished()
	}
}

func (n *node) forEachReplica(do func(context.Context, app.ID)) {
	for _, id := range n.stacks.Held() {
		ctx, cancel := context.WithTimeout(n.ctx, replicaPatience)
		do(ctx, id)
		cancel()
	}
}
