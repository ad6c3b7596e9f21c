package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/standby"
)

const adoptCall = "stack.adopt"

// MoveTo puts the stack to sleep, and makes another replica its home. If that can run it, requests
// are held for the last step and go on there. Otherwise one cancels the move, unless the stack is there already.
func (m *Manager) MoveTo(ctx context.Context, id app.ID, to peer.ID) error {
	s := m.session(id)
	if s == nil || s.AwaitClaim(ctx) != nil || s.Running() == nil || !slices.Contains(s.draftTakers(s.Running()), to) {
		err := m.Sleep(ctx, id)
		if err == nil {
			err = m.PassTo(ctx, id, to)
		}
		return m.unlessAt(ctx, id, to, err)
	}
	members, err := m.Groups.Members(directory.GroupID(id))
	if err != nil {
		return err
	}
	order, err := m.keepAway(ctx, id, to, life.Order{Force: life.Hold, Draft: true, To: to, Members: members.Index}, nil)
	if errors.Is(err, life.ErrGuests) {
		return fmt.Errorf("%w: %w", ErrSleepCancelled, err)
	} else if err != nil {
		return err
	}
	defer order.resident.tell(life.Recalled{Order: order.id})
	state, err := m.Peek(id)
	if err == nil && !state.Open {
		err = m.askToAdopt(ctx, id, state.State, to)
	} else if err == nil {
		err = ErrSleepCancelled
	}
	return cmp.Or(m.unlessAt(ctx, id, to, err), s.LostKeys())
}

// unlessAt drops the failure of a move that requests have cancelled, if they are served where the stack was to go.
func (m *Manager) unlessAt(ctx context.Context, id app.ID, to peer.ID, err error) error {
	if errors.Is(err, ErrSleepCancelled) {
		if state, unknown := m.Confirmed(ctx, id); unknown == nil && state.Owner == to {
			return nil
		}
	}
	return err
}

// PassTo makes another replica the home of a stack that has gone to sleep.
func (m *Manager) PassTo(ctx context.Context, id app.ID, to peer.ID) error {
	if err := m.Keeper.AwaitUpkeep(ctx, id); err != nil {
		return err
	}
	state, err := m.Peek(id)
	switch {
	case err != nil || state.Owner == to:
		return err
	case state.Open:
		return ErrSleepCancelled
	case m.Keeper.HasImages(id, state.State) && !m.NoStandby:
		if err := m.Keeper.Push(ctx, id, state.State, to); errors.Is(err, standby.ErrEarlierRedis) {
			return err
		} else if err != nil {
			if now, _ := m.Peek(id); now.Revision > state.Revision {
				return ErrSleepCancelled
			}
			return Unavailable(err)
		}
	}
	return m.askToAdopt(ctx, id, state.State, to)
}

func (m *Manager) askToAdopt(ctx context.Context, id app.ID, state ledger.State, to peer.ID) error {
	_, err := peer.Call[struct{}](ctx, m.Peers, to, adoptCall, relay{Ask: Ask{ID: id, Cause: string(ToMove)}, Epoch: state.Epoch, Revision: state.Revision})
	return err
}

// serveAdopt takes a sleeping stack for an epoch in which nothing runs, unless it has been woken since.
func (m *Manager) serveAdopt(ctx context.Context, _ peer.ID, request relay) (none struct{}, err error) {
	id := request.Ask.ID
	state, err := m.Confirmed(ctx, id)
	switch {
	case err != nil:
		return none, err
	case state.Revision != request.Revision:
		return none, ErrSleepCancelled
	case slices.ContainsFunc(app.Parts, state.HasImage) && !m.Keeper.HasImages(id, state):
		return none, standby.ErrImagesStay
	}
	s, _, err := m.enter(ctx, request.Ask, request.Epoch)
	if err != nil {
		return none, Unavailable(fmt.Errorf("take the stack: %w", err))
	} else if s == nil {
		return none, ErrSleepCancelled
	}
	s.leave(life.Left{})
	if err := s.sleep(ctx, life.Order{}); !errors.Is(err, ErrSleepCancelled) { // it is home here either way
		return none, err
	}
	return none, nil
}
