package stack

import (
	"context"
	"errors"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
)

var errIsSite = errors.New("it is a static site, which has nothing to start")

// Site returns the current release if it is a static site, which any replica serves without a claim. Only a yes is confirmed by a quorum.
// For any app it fails with ErrBlocked if a rule says so.
func (m *Manager) Site(ctx context.Context, ask Ask) (_ app.Release, isSite bool, _ error) {
	return m.siteBy(ctx, ask, m.hintOf(ask.ID))
}

func (m *Manager) siteBy(ctx context.Context, ask Ask, hint ledger.State) (_ app.Release, isSite bool, _ error) {
	if ask.isBlockedBy(hint) {
		if err := m.confirmBlock(ctx, ask, hint); err != nil {
			return app.Release{}, false, err
		}
	}
	if release, _ := hint.Release(); release.Static == "" {
		return app.Release{}, false, nil
	}
	if m.ctx.Err() != nil { // each answer would renew an entry's trust in a node that is about to close its streams
		return app.Release{}, true, Unavailable(declined(errLeaving))
	}
	state, err := m.Confirmed(ctx, ask.ID)
	switch {
	case err != nil: // which does not make it an app to wake
		return app.Release{}, true, err
	case state.Destroyed:
		return app.Release{}, true, ErrDestroyed
	case !ask.isFor(state):
		return app.Release{}, false, ErrUnknownDomain
	case state.Suspended != 0:
		return app.Release{}, true, ErrSuspended
	}
	release, _ := state.Release()
	return release, release.Static != "", nil
}

func (m *Manager) hintOf(id app.ID) ledger.State {
	var hint ledger.Hint
	if m.Active(id) { // each request asks, and Peek would queue for the log's lock, under which the gate's messages are written
		hint, _ = m.Ledgers.Peek(m.Groups.MachineDir(directory.GroupID(id)))
	} else {
		hint, _ = m.Peek(id)
	}
	return hint.State
}

// servesSite reports whether the ask needs no wake. Without a quorum it fails as any other does.
func (m *Manager) servesSite(ctx context.Context, ask Ask) (bool, error) {
	if ask.Wake != app.Web {
		return false, nil
	}
	hint := m.hintOf(ask.ID)
	if ask.isBlockedBy(hint) { // which is confirmed when the request comes
		return true, nil
	}
	_, isSite, err := m.siteBy(ctx, ask, hint)
	return isSite, err
}
