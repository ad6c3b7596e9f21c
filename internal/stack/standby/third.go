package standby

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

// copyToThird gives a stack's first wake after a boot, which is its longest, one more host to choose from.
// The copy is dropped after the next seal.
func (k *Keeper) copyToThird(ctx context.Context, id app.ID, state ledger.State, node peer.ID) {
	if k.NoStandby || !k.canRun(node, state) || k.Cramped != nil && k.Cramped(node) || k.LacksPostgres != nil && k.LacksPostgres(id, node) {
		return
	}
	if k.makeStandby(context.WithValue(ctx, spareKey{}, true), id, state, node) == nil {
		k.note(id, func(n *notes) { n.third = standbyCopy{node: node, epoch: state.Epoch} })
	}
}

// ThirdOf returns a node beside the standby that is known to have the state's images, or 0.
func (k *Keeper) ThirdOf(id app.ID, state ledger.State) peer.ID {
	if copied := k.notesOn(id).third; copied.epoch == state.Epoch {
		return copied.node
	}
	return 0
}
