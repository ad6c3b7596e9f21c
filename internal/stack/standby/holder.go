package standby

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

const (
	holdsCall = "stack.holds"
	// holdsPatience is about what a boot would cost instead.
	holdsPatience = time.Second
)

// HasImages reports whether the stack sleeps in images that this node can wake.
func (k *Keeper) HasImages(id app.ID, state ledger.State) bool {
	return state.SleepsInImages() && k.Images.Has(id, state.Sealed)
}

// holdsQuestion asks a replica whether it has these images.
type holdsQuestion struct {
	ID     app.ID      `cbor:"1,keyasint"`
	Sealed host.Sealed `cbor:"2,keyasint"`
}

// serveHolds leaves kept files aside: a wake fetches those that it lacks.
func (k *Keeper) serveHolds(_ context.Context, _ peer.ID, q holdsQuestion) (bool, error) {
	return k.Groups.Holds(directory.GroupID(q.ID)) && !k.HasLeft(q.ID) && k.Images.CanOpen(q.ID, q.Sealed), nil
}

// FindHolder returns another replica that has the images and may wake them, or 0.
func (k *Keeper) FindHolder(ctx context.Context, id app.ID, state ledger.State) peer.ID {
	return peer.FirstToAgree(ctx, k.OtherReplicas(id), holdsPatience, func(ctx context.Context, node peer.ID) bool {
		holds, _ := peer.Call[bool](ctx, k.Peers, node, holdsCall, holdsQuestion{id, state.Sealed})
		return holds
	})
}
