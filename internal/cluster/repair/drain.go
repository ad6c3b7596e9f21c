package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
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
	// ended is what polls with an earlier ticket are told, if not ErrUndone.
	ended     error
	obstacles string
}

func newTicket() uint64 { return rand.Uint64() | 1 } // zero only asks for the ticket

type drainProgress struct {
	ReplicasLeft int    `cbor:"1,keyasint"`
	Ticket       uint64 `cbor:"2,keyasint"`
	Obstacles    string `cbor:"3,keyasint,omitempty"`
}

// Drain moves every replica off a node and keeps new ones away. It reports its progress as that
// changes, and returns nil only once the node's disk is not needed. If ctx ends, the drain goes on.
//
// A node that is down is retired instead, and its groups' survivors do the rest.
func (r *Repairer) Drain(ctx context.Context, id peer.ID, progress func(Progress)) error {
	last, name := Progress{ReplicasLeft: -1}, r.Members.Name(id)
	err := r.empty(ctx, id, func(now Progress) {
		if now != last && progress != nil {
			progress(now)
		}
		last = now
	})
	if err != nil {
		return fmt.Errorf("drain %s: %w", name, err)
	}
	return nil
}

func (r *Repairer) empty(ctx context.Context, id peer.ID, report func(Progress)) error {
	if !r.isUp(id) && r.Members.Peers.Ping(ctx, id) != nil && ctx.Err() == nil {
		if back, err := r.retire(ctx, id, report); !back {
			return err
		}
	}
	for poll := r.poller(ctx, id); ; {
		now, err := poll()
		if err != nil {
			return err
		}
		if report(now); now.ReplicasLeft == 0 {
			return nil
		}
		if !wait.For(ctx, r.Tick/4) {
			return ctx.Err()
		}
	}
}

// poller returns a call that starts the node's drain, and tells how far it has come.
func (r *Repairer) poller(ctx context.Context, id peer.ID) func() (Progress, error) {
	first, err := pollDrain(ctx, r.Members.Peers, id, 0)
	return func() (Progress, error) {
		if isUnserved(err) {
			left, err := peer.Call[int](ctx, r.Members.Peers, id, drainCall, true)
			return Progress{ReplicasLeft: left}, err
		} else if err != nil {
			return Progress{}, err
		}
		now, err := pollDrain(ctx, r.Members.Peers, id, first.Ticket)
		return Progress{now.ReplicasLeft, now.Obstacles}, err
	}
}

// pollDrain asks a second time, as a connection to a busy node may break while the node lives.
func pollDrain(ctx context.Context, peers *peer.Transport, id peer.ID, ticket uint64) (drainProgress, error) {
	now, err := peer.Call[drainProgress](ctx, peers, id, pollCall, ticket)
	if errors.Is(err, peer.ErrUnreachable) && !isUnserved(err) {
		return peer.Call[drainProgress](ctx, peers, id, pollCall, ticket)
	}
	return now, err
}

// isUnserved reports whether a call went to a node that is yet to be upgraded.
func isUnserved(err error) bool {
	remote, ok := errors.AsType[*peer.RemoteError](err)
	return ok && remote.Unserved
}

// Undrain lets a node hold replicas again.
func (r *Repairer) Undrain(ctx context.Context, id peer.ID) error {
	_, err := peer.Call[int](ctx, r.Members.Peers, id, drainCall, false)
	return err
}

func (r *Repairer) servePoll(ctx context.Context, _ peer.ID, ticket uint64) (drainProgress, error) {
	if ticket == 0 && !r.Members.Self().Draining {
		if err := r.checkPlaces(ctx); err != nil {
			return drainProgress{}, err
		}
	}
	r.drain.Lock()
	defer r.drain.Unlock()
	var err error
	if ticket == r.drain.ticket {
		err = r.setDraining(true)
	} else if ticket != 0 && !r.Members.Self().Draining {
		err = cmp.Or(r.drain.ended, ErrUndone)
	}
	return drainProgress{r.Groups.Count(), r.drain.ticket, r.drain.obstacles}, err
}

func (r *Repairer) serveDrain(_ context.Context, _ peer.ID, draining bool) (replicasLeft int, _ error) {
	r.drain.Lock()
	defer r.drain.Unlock()
	if !draining {
		r.drain.ticket, r.drain.ended = newTicket(), nil
	}
	return r.Groups.Count(), r.setDraining(draining)
}

func (r *Repairer) setDraining(draining bool) error {
	if r.Members.Self().Draining == draining {
		return nil
	}
	others := slices.DeleteFunc(r.Members.All(), func(n member.Node) bool { return n.ID == r.self || n.Health != member.Up || n.Draining })
	if draining && len(others) < placement.Copies {
		return ErrTooFewNodes
	}
	if r.drain.obstacles = ""; draining {
		r.Reserve.Spend() // other nodes begin their moves before this one's next scan
	}
	return r.Members.SetDraining(draining)
}

// giveWay ends this node's drain if it began together with others, and too few nodes would stay.
// The lowest IDs go on. A node that is empty never gives way, as it may have been told to stop.
func (s *survey) giveWay() {
	var staying, ahead int
	for _, n := range without(s.Members.All(), s.self) {
		if !n.Draining || n.ID > s.self && !s.Members.LoadOf(n.ID).Drained {
			staying++
		} else {
			ahead++
		}
	}
	if staying >= placement.Copies || ahead == 0 {
		return
	}
	s.drain.Lock()
	defer s.drain.Unlock()
	if s.Groups.Count() > 0 && s.setDraining(false) == nil {
		s.drain.ticket, s.drain.ended = newTicket(), ErrTooFewNodes
		s.Logger.Warn("gave up this node's drain, as others drain too", "error", ErrTooFewNodes)
	}
}
