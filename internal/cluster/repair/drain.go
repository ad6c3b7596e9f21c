package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/wait"
)

const drainCall = "repair.drain"

// ErrTooFewNodes refuses a drain that would leave groups short of copies.
var ErrTooFewNodes = errors.New("a drain needs three other nodes that are up; add a node first")

// Drain moves every replica off a node and keeps new ones away. It reports the
// number left as that changes, and returns at zero. If ctx ends, the drain goes on.
//
// A node that is down is retired instead, and its groups' survivors do the rest.
func (r *Repairer) Drain(ctx context.Context, id peer.ID, progress func(replicasLeft int)) error {
	if !r.isUp(id) && r.Members.Peers.Ping(ctx, id) != nil && ctx.Err() == nil {
		r.Members.Retire(id)
		return nil
	}
	for last := -1; ; {
		left, err := peer.Call[int](ctx, r.Members.Peers, id, drainCall, true)
		if err != nil {
			return fmt.Errorf("drain %s: %w", r.Members.Name(id), err)
		}
		if left != last && progress != nil {
			progress(left)
		}
		if last = left; left == 0 {
			return nil
		}
		if !wait.For(ctx, r.Tick/4) {
			return ctx.Err()
		}
	}
}

// Undrain lets a node hold replicas again.
func (r *Repairer) Undrain(ctx context.Context, id peer.ID) error {
	_, err := peer.Call[int](ctx, r.Members.Peers, id, drainCall, false)
	return err
}

func (r *Repairer) serveDrain(_ context.Context, _ peer.ID, draining bool) (replicasLeft int, _ error) {
	if r.Members.Self().Draining != draining {
		others := slices.DeleteFunc(r.Members.All(), func(n member.Node) bool { return n.ID == r.self || n.Health != member.Up || n.Draining })
		if draining && len(others) < placement.Copies {
			return 0, ErrTooFewNodes
		}
		if err := r.Members.SetDraining(draining); err != nil {
			return 0, err
		}
	}
	return len(r.Groups.List()), nil
}
