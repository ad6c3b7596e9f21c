package stack

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const (
	lendCall, adoptedCall = "stack.lend", "stack.adopted"
	// A replica that is this much slower than a quorum gets a copy of a fork's blocks, in place of a loan.
	loanPatience = 3 * time.Second
	loanTimeout  = time.Minute
)

type loan struct {
	To     app.ID        `cbor:"1,keyasint"`
	Origin ledger.Origin `cbor:"2,keyasint"`
}

// Borrow has a blank stack's replicas borrow the volumes of a point on their own nodes. It fails unless this one and a quorum have.
// Once the origin is recorded, adopted waits until a quorum has taken them over.
func (v Visit) Borrow(ctx context.Context, origin ledger.Origin) (adopted func(context.Context) error, _ error) {
	m, asked := v.user.manager, loan{v.user.ID, origin}
	replicas := m.Replicas(asked.To)
	quorum := len(replicas)/2 + 1
	lenders, err := m.askForLoan(ctx, lendCall, asked, replicas, quorum, loanPatience)
	if err != nil {
		return nil, Unavailable(fmt.Errorf("too few replicas of %s have lent its data: %w", origin.Parent.Name(), err))
	}
	return func(ctx context.Context) (err error) {
		if len(lenders) < len(replicas) { // the record's quorum may include one that has no volumes
			_, err = m.askForLoan(ctx, adoptedCall, asked, lenders, quorum, 0)
		}
		return err
	}, nil
}

// Adopted waits until a quorum of a fork's replicas has its volumes.
func (v Visit) Adopted(ctx context.Context) error {
	replicas := v.user.manager.Replicas(v.user.ID)
	_, err := v.user.manager.askForLoan(ctx, adoptedCall, loan{v.user.ID, v.State().Origin}, replicas, len(replicas)/2+1, 0)
	return err
}

// askForLoan returns the nodes that have answered a call well. The rest get patience once those are enough, and include this one.
func (m *Manager) askForLoan(ctx context.Context, call string, asked loan, nodes []peer.ID, enough int, patience time.Duration) (done []peer.ID, err error) {
	ctx, cancel := context.WithTimeout(ctx, loanTimeout)
	defer cancel()
	type answer struct {
		node peer.ID
		err  error
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			_, err := peer.Call[struct{}](ctx, m.Peers, node, call, asked)
			answers <- answer{node, err}
		}()
	}
	areEnough := func() bool { return len(done) >= enough && slices.Contains(done, m.self) }
	for range nodes {
		if a := <-answers; a.err != nil {
			err = cmp.Or(err, a.err)
		} else if done = append(done, a.node); areEnough() {
			defer time.AfterFunc(patience, cancel).Stop()
		}
	}
	if areEnough() {
		return done, nil
	}
	return nil, cmp.Or(err, ledger.ErrNoQuorum)
}

// knowing returns a state of the stack for which has holds, if a quorum has one. It asks them only if this replica has none.
func (m *Manager) knowing(ctx context.Context, id app.ID, has func(ledger.State) bool) (ledger.State, error) {
	if hint, err := m.Peek(id); err != nil || has(hint.State) {
		return hint.State, err
	}
	return m.Confirmed(ctx, id)
}

func (m *Manager) serveLend(ctx context.Context, _ peer.ID, asked loan) (none struct{}, _ error) {
	origin := asked.Origin
	if _, err := m.knowing(ctx, origin.Parent, func(s ledger.State) bool { return s.Applied >= origin.Point().ID }); err != nil {
		return none, err
	}
	for !m.Groups.Holds(directory.GroupID(asked.To)) && wait.For(ctx, 5*time.Millisecond) { // its creation waits only for a quorum
	}
	failpoint.Hit("fork.lending")
	return none, m.WithMachine(origin.Parent, func(parent *ledger.Machine) error {
		if !slices.Contains(parent.State().History.Points, origin.Point()) { // the same number may be of another history
			return ledger.ErrNoPoint
		}
		return m.WithMachine(asked.To, func(fork *ledger.Machine) error { return parent.Lend(origin, fork) })
	})
}

func (m *Manager) serveAdopted(ctx context.Context, _ peer.ID, asked loan) (none struct{}, _ error) {
	isFork := func(s ledger.State) bool { return s.Origin.Parent == asked.Origin.Parent }
	state, err := m.knowing(ctx, asked.To, isFork)
	if err == nil && !isFork(state) {
		err = ErrNoRelease
	}
	return none, err
}
