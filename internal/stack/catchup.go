package stack

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// catchUpPatience leaves most of a shutdown's grace to the sleep and the copy.
const catchUpPatience = 30 * time.Second

// awaitCatchUp keeps a node that is closing at work while a replica catches up, since without
// this one nothing would commit until it has.
func (m *Manager) awaitCatchUp(ctx context.Context, id app.ID) {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	for m.Groups.CatchingUp(directory.GroupID(id)) && wait.For(ctx, probeAfter) {
	}
}

// declineIfBehind spares a replica that waits for a copy a claim for each request, and the request the wait for its failure.
func (m *Manager) declineIfBehind(id app.ID) error {
	if ahead := m.Groups.Ahead(directory.GroupID(id)); ahead != 0 {
		return declined(&group.Behind{Node: ahead})
	}
	return nil
}

// declineUnlessCatchingUp does not send a request elsewhere if its claim has only waited for a replica
// to catch up. That replica would be next in turn, and boot a stack whose images are here.
func (m *Manager) declineUnlessCatchingUp(id app.ID, err error) error {
	if errors.Is(err, ledger.ErrNoQuorum) && m.Groups.CatchingUp(directory.GroupID(id)) {
		return Unavailable(err)
	} else if errors.Is(err, ledger.ErrNoQuorum) && m.notesOn(id).awaitsQuorum {
		return declined(fmt.Errorf("%w: %w", errWaiting, err))
	}
	return declined(err)
}
