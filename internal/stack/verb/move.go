package verb

import (
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// Move puts the stack to sleep and makes another replica its home. No part runs for it, but for the requests that it has held.
// It belongs on the node that Locate finds, which has the images even if the owner has left.
func Move(ctx context.Context, m *stack.Manager, id app.ID, to peer.ID) error {
	if err := m.CheckPostgresOn(ctx, id, to); err != nil {
		return fmt.Errorf("move to that node: %w", err)
	}
	if state, _ := m.Peek(id); state.Open && !m.Active(id) { // a crash may have left it so, and only an owner can seal
		v, err := m.Visit(ctx, id, stack.ToMove)
		if err != nil {
			return err
		}
		v.Leave()
	}
	return m.MoveTo(ctx, id, to)
}
