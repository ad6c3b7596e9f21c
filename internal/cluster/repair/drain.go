package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/wait"
)

const drainCall, pollCall = "repair.drain", "repair.poll-drain"

// ErrTooFewNodes refuses a drain that would leave groups short of copies.
var ErrTooFewNodes = errors.New("a drain needs three other nodes that are up; add a node first")

// ErrUndone ends the wait for a drain that an undrain has overtaken.
var ErrUndone = errors.New("the drain was undone")

// drainOrders keeps a poll that was held up from undoing a later undrain. Only a poll with the
// node's present ticket starts a drain, and each undrain and restart draws another.
type drainOrders struct {
	sync.Mutex
	ticket uint64
}

func newTicket() uint64 { return rand.Uint64() | 1 } // zero only asks for the ticket

type drainProgress struct {
	ReplicasLeft int    `cbor:"1,keyasint"`
	Ticket       uint64 `cbor:"2,keyasint"`
}

// Drain moves every replica off a node and keeps new ones away. It reports the
// number left as that changes, and returns at zero. If ctx ends, the drain goes on.
//
// A node that is down is retired instead, and its groups' survivors do the rest.
func (r *Repairer) Drain(ctx context.Context, id peer.ID, progress func(replicasLeft int)) error {
	if !r.isUp(id) && r.Members.Peers.Ping(ctx, id) != nil && ctx.Err() == nil {
		r.Members.Retire(id)
		return nil
	}
	poll := r.poller(ctx, id)
	for last := -1; ; {
		left, err := poll()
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

// poller returns a call that starts the node's drain, and counts the replicas that are left.
func (r *Repairer) poller(ctx context.Context, id peer.ID) func() (int, error) {
	first, err := peer.Call[drainProgress](ctx, r.Members.Peers, id, pollCall, 0)
	return func() (int, error) {
		if remote, ok := errors.AsType[*peer.RemoteError](err); ok && remote.Unserved { // a node that is yet to be upgraded
			return peer.Call[int](ctx, r.Members.Peers, id, drainCall, true)
		} else if err != nil {
			return 0, err
		}
		now, err := peer.Call[drainProgress](ctx, r.Members.Peers, id, pollCall, first.Ticket)
		return now.ReplicasLeft, err
	}
}

// Undrain lets a node hold replicas again.
func (r *Repairer) Undrain(ctx context.Context, id peer.ID) error {
	_, err := peer.Call[int](ctx, r.Members.Peers, id, drainCall, false)
	return err
}

func (r *Repairer) servePoll(_ context.Context, _ peer.ID, ticket uint64) (drainProgress, error) {
	r.drain.Lock()
	defer r.drain.Unlock()
	var err error
	if ticket == r.drain.ticket {
		err = r.setDraining(true)
	} else if ticket != 0 && !r.Members.Self().Draining {
		err = ErrUndone
	}
	return drainProgress{len(r.Groups.List()), r.drain.ticket}, err
}

func (r *Repairer) serveDrain(_ context.Context, _ peer.ID, draining bool) (replicasLeft int, _ error) {
	r.drain.Lock()
	defer r.drain.Unlock()
	if !draining {
		r.drain.ticket = newTicket()
	}
	return len(r.Groups.List()), r.setDraining(draining)
}

func (r *Repairer) setDraining(draining bool) error {
	if r.Members.Self().Draining == draining {
		return nil
	}
	others := slices.DeleteFunc(r.Members.All(), func(n member.Node) bool { return n.ID == r.self || n.Health != member.Up || n.Draining })
	if draining && len(others) < placement.Copies {
		return ErrTooFewNodes
	}
	return r.Members.SetDraining(draining)
}
