package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/pace"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

const peekPatience = 1500 * time.Millisecond

var errPrepareAgain = errors.New("the stack may have changed during a wait")

// enter lets a visitor into the stack, claiming that if it has no epoch here.
// If another node has taken the stack since epoch, or is to, the reply says which.
func (m *Manager) enter(ctx context.Context, ask Ask, epoch uint64) (*visitor, reply, error) {
	for asked := ask.arrival(); ; {
		var claimsOn *ledger.State
		if !m.Active(ask.ID) {
			state, got, err := m.prepareClaim(ctx, ask, epoch)
			if errors.Is(err, errPrepareAgain) {
				continue
			} else if claimsOn = state; state == nil {
				return nil, got, err
			}
		}
		switch v, err := m.arrive(ctx, ask, asked, claimsOn); {
		case v == nil && err == nil:
		case err == nil || ctx.Err() != nil:
			return v, reply{}, err
		case errors.Is(err, errLeaving) && !errors.Is(err, errOutpaced):
			wasCopying := m.phase(ask.ID) == life.Copying
			err = m.declineOnceCopied(ctx, ask.ID)
			if calledOff := wasCopying && !m.hasLeft(ask.ID); !calledOff { // else the images may be here alone
				return nil, reply{}, err
			}
		default:
			return nil, reply{}, m.declineUnlessCatchingUp(ask.ID, err)
		}
	}
}

// prepareClaim does all that must precede a claim, since that spends the images.
// It returns the state for the claim to rest on, or else enter's reply.
func (m *Manager) prepareClaim(ctx context.Context, ask Ask, epoch uint64) (*ledger.State, reply, error) {
	state, err := m.stateFor(ctx, ask)
	switch newer := m.newerThan(epoch, state); {
	case err != nil:
		return nil, reply{}, declined(err)
	case state.Destroyed:
		return nil, reply{}, ErrDestroyed
	case newer != nil:
		return nil, reply{Newer: newer}, nil
	case !ask.isFor(state):
		return nil, reply{}, ErrUnknownDomain
	case ask.isBarredBy(state):
		return nil, reply{}, ErrSuspended
	case vouches(state, ask):
		return nil, reply{}, ErrHealthy
	case m.isLearner(ask.ID) && m.Keeper.HasImages(ask.ID, state):
		return nil, reply{}, cmp.Or(m.awaitVote(ctx, ask.ID), errPrepareAgain)
	}
	if got, err := m.offerBeforeBoot(ctx, ask, state); !allowsBoot(err) {
		if got.Newer != nil && got.Newer.Owner == m.self { // an epoch of its own is news to it, and the search will lead back here
			if err := m.fitToLog(ask.ID); err != nil {
				return nil, reply{}, declined(err)
			}
		}
		return nil, got, err
	}
	if err := m.declineIfBehind(ask.ID); err != nil {
		return nil, reply{}, err
	} else if err := m.declineWithoutPostgres(ctx, ask.ID, state); err != nil {
		return nil, reply{}, err
	}
	if ask.Wake == "" {
		return &state, reply{}, nil
	}
	if err := m.admitWake(ctx, ask.ID, state); err != nil {
		return nil, reply{}, err
	}
	bytes := wakeBytes(ask, state)
	if m.Pace.PromiseMemory(string(ask.ID), bytes) {
		return &state, reply{}, nil
	}
	if got, err := m.findMemory(ctx, ask, max(epoch, state.Epoch), bytes); got != nil {
		return nil, *got, err
	}
	return nil, reply{}, errPrepareAgain
}

// admitWake refuses on a full disk only if no other node could take over.
func (m *Manager) admitWake(ctx context.Context, id app.ID, state ledger.State) error {
	if state.SleepsInImages() && len(m.otherReplicas(id)) == 0 && m.Pace.DiskIsFull() {
		return fmt.Errorf("%w: its disk is full", pace.ErrBusy)
	}
	return m.Pace.AdmitWake(ctx, string(id))
}

// runs reports whether the wanted part runs here, and is not about to sleep.
func (m *Manager) runs(ask Ask) bool {
	s := m.session(ask.ID)
	if s == nil {
		return false
	}
	s.resident.mu.Lock()
	admits := s.resident.life.Admits(ask.Route)
	s.resident.mu.Unlock()
	instance := s.Running()
	return admits && !s.disk.still.holds() && instance != nil && instance.Part(ask.Wake).State == app.Awake
}

// awaitReadable fails if the disk hangs on the state of a sleeping stack. This node would
// answer every ping meanwhile, so a replica that relays to it would wait for ever.
func (m *Manager) awaitReadable(ctx context.Context, id app.ID) error {
	if m.Active(id) {
		return nil
	}
	select {
	case got := <-m.reading.DoChan(string(id), func() (any, error) { return nil, m.tryReading(id) }):
		return got.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// tryReading does not blame the disk for a lack of processors: the stack would boot while its images are on their way.
func (m *Manager) tryReading(id app.ID) error {
	ctx, cancel := wait.WithOwnTimeout(context.Background(), peekPatience, life.ErrStuck)
	defer cancel()
	read := make(chan struct{})
	go func() {
		state, _ := m.Peek(id)              // its errors are met again
		m.Keeper.HasImages(id, state.State) // the answer is not needed yet, only that the disk gives one
		close(read)
	}()
	if wait.On(ctx, read) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// awaitBefore fails with life.ErrStuck at the deadline.
func awaitBefore(ctx context.Context, done <-chan struct{}, deadline time.Time) error {
	if wait.Closed(done) {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, life.ErrStuck)
	defer cancel()
	if wait.On(ctx, done) != nil {
		return context.Cause(ctx)
	}
	return nil
}
