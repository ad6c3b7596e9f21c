package group

import (
	"context"

	"tidewell/internal/cluster/peer"
)

// Registry keeps, outside a group, the nodes that may vote in it. A replica that has missed
// changes of members finds the others by it, when those that it knows are lost.
type Registry interface {
	// Expect returns once it is stored that fresh may join these members.
	Expect(ctx context.Context, id ID, members Members, fresh peer.ID) error
}
