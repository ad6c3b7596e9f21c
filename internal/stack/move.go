package stack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
)

const adoptCall, causeMove = "stack.adopt", "move"

// ErrImagesStay means that a move would have lost the images, and with them the cache.
var ErrImagesStay = errors.New("the images did not reach that node, or cannot run there; it needs the same kernel and processor features, may need an upgrade, and a home with --no-standby sends none")

// Move puts the stack to sleep and makes another replica its home. No part runs for it.
// It belongs on the node that Locate finds, which has the images even if the owner has left.
func (m *Manager) Move(ctx context.Context, id app.ID, to peer.ID) error {
	if state, _ := m.Peek(id); state.Open && !m.Active(id) { // a crash may have left it so, and only an owner can seal
		s, err := m.own(ctx, Ask{ID: id, Cause: causeMove})
		if err != nil {
			return err
		}
		s.leave(false)
	}
	if err := m.Sleep(ctx, id); err != nil {
		return err
	}
	if err := m.awaitUpkeep(ctx, id); err != nil {
		return err
	}
	state, err := m.Peek(id)
	switch {
	case err != nil || state.Owner == to:
		return err
	case state.Open:
		return ErrSleepCancelled
	case m.hasImages(id, state) && !m.NoStandby:
		if err := m.Standby.Push(ctx, id, state.Sealed, to); err != nil {
			if now, _ := m.Peek(id); now.Revision > state.Revision {
				return ErrSleepCancelled
			}
			return unavailable(err)
		}
	}
	_, err = peer.Call[struct{}](ctx, m.Peers, to, adoptCall, relay{Ask: Ask{ID: id, Cause: causeMove}, Epoch: state.Epoch, Revision: state.Revision})
	return err
}

// serveAdopt takes a sleeping stack for an epoch in which nothing runs, unless it has been woken since.
func (m *Manager) serveAdopt(ctx context.Context, _ peer.ID, request relay) (none struct{}, err error) {
	id := request.Ask.ID
	state, err := m.confirmed(ctx, id)
	switch {
	case err != nil:
		return none, err
	case state.Revision != request.Revision:
		return none, ErrSleepCancelled
	case slices.ContainsFunc(app.Parts, state.HasImage) && !m.hasImages(id, state):
		return none, ErrImagesStay
	}
	s, _, err := m.enter(ctx, request.Ask, request.Epoch)
	if err != nil {
		return none, unavailable(fmt.Errorf("take the stack: %w", err))
	} else if s == nil {
		return none, ErrSleepCancelled
	}
	s.leave(false)
	if err := s.orderSleep(ctx, false); !errors.Is(err, ErrSleepCancelled) { // it is home here either way
		return none, err
	}
	return none, nil
}
