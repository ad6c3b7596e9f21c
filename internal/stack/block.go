package stack

import (
	"context"
	"errors"
	"strings"

	"tidewell/internal/stack/ledger"
)

// ErrBlocked answers a request whose path the release refuses.
var ErrBlocked = errors.New("a rule of the app's refuses this path")

func (a Ask) isBlockedBy(state ledger.State) bool {
	release, _ := state.Release()
	_, path, isHTTP := strings.Cut(a.Route, " ")
	return isHTTP && path != MonitorPath && release.Refuses(path)
}

// confirmBlock returns nil if the hint's rule has gone.
func (m *Manager) confirmBlock(ctx context.Context, ask Ask, hint ledger.State) error {
	switch state, err := m.secondedState(ctx, ask.ID, hint); {
	case err != nil:
		return err
	case state.Destroyed:
		return ErrDestroyed
	case !ask.isFor(state):
		return ErrUnknownDomain
	case ask.isBlockedBy(state):
		return ErrBlocked
	}
	return nil
}
