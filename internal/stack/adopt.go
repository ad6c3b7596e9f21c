package stack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/standby"
)

const adoptCall = "stack.adopt"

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
	_, err = peer.Call[struct{}](ctx, m.Peers, to, adoptCall, relay{Ask: Ask{ID: id, Cause: string(ToMove)}, Epoch: state.Epoch, Revision: state.Revision})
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
