package cluster

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// A node that stops before it has vouched for a rebooted one strands the stacks that they share.
// So the rebooted node asks before it is ready, and the other lets it finish before it stops.
const (
	vouchCall = "cluster.vouch"
	// A node with very many replicas goes on asking after startVouchPatience.
	startVouchPatience, stopVouchPatience = 2 * time.Second, 20 * time.Second
)

func (c *Cluster) seekVouchers(ctx context.Context) {
	peer.Handle(c.Peers, vouchCall, func(ctx context.Context, from peer.ID, _ struct{}) (struct{}, error) {
		c.Groups.GatherVouchers(ctx, func(id peer.ID) bool { return id == from })
		return struct{}{}, nil
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.Groups.GatherVouchers(c.Context(), c.isUp)
	}()
	ctx, cancel := context.WithTimeout(ctx, startVouchPatience)
	defer cancel()
	_ = wait.On(ctx, done)
}

// StartedAfterReboot reports whether this node found no marks in its machine's memory.
func (c *Cluster) StartedAfterReboot() bool { return c.marks.IsFirst() }

func (c *Cluster) isUp(id peer.ID) bool {
	n, listed := c.Members.Get(id)
	return listed && n.Health == member.Up
}

// FinishVouching returns once the nodes that this one is in touch with need its word no more.
func (c *Cluster) FinishVouching(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopVouchPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range c.Members.Acquaintances()[1:] {
		if n.Health == member.Up {
			calls.Go(func() {
				answering, stop := c.Peers.WhileAnswering(ctx, n.ID)
				defer stop()
				_, _ = peer.Call[struct{}](answering, c.Peers, n.ID, vouchCall, struct{}{}) // an earlier release needs none
			})
		}
	}
	calls.Wait()
}
