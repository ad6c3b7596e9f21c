package member

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
)

// greetStranger lets a wiped node at a member's address find its way back. If it has founded a cluster, that yields to a larger one that lives.
// What is left of a lost cluster must not end the one that was restored in its place, and a node that was paused still lists all as up.
func (l *List) greetStranger(ctx context.Context, addr string) {
	ours := l.greeting()
	theirs, err := l.greetAs(ctx, addr, ours)
	if err != nil || theirs.Cluster == 0 || theirs.Cluster == ours.Cluster || theirs.Nodes >= ours.Nodes {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, callTimeout)
	defer cancel()
	if ours.Living = l.countLiving(ctx); ours.Living > theirs.Nodes && 2*ours.Living > ours.Nodes {
		ours.Knock = true
		_, _ = l.greetAs(ctx, addr, ours) // the next probe tries again
	}
}

// countLiving asks the members, or in a large cluster a sample of them.
func (l *List) countLiving(ctx context.Context) int {
	const sampleSize, patience = 64, time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all := l.All()
	sample := rand.Perm(len(all))[:min(len(all), sampleSize)]
	var answers atomic.Int64
	var asking sync.WaitGroup
	for _, i := range sample {
		asking.Go(func() {
			if id := all[i].ID; id == l.selfID {
				answers.Add(1)
			} else if _, err := peer.CallDirect[status](ctx, l.Peers, id, probeCall, l.statusFor(id)); err == nil {
				answers.Add(1)
			}
		})
	}
	asking.Wait()
	return int(answers.Load()) * len(all) / max(len(sample), 1)
}
