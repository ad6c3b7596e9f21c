package standby

import (
	"context"
	"errors"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

const loadsCall = "stack.loads-keys"

// ErrEarlierRedis means that a cache would boot empty on another node.
var ErrEarlierRedis = errors.New("the Redis of a replica's node is too old to load the cache's keys: update Redis there first")

func (k *Keeper) serveLoads(ctx context.Context, _ peer.ID, format string) (bool, error) {
	return k.RedisLoads(ctx, format)
}

// checkKeysLoadOn asks a node whether its Redis could boot from what a clean stop of the cache has left, if anything.
func (k *Keeper) checkKeysLoadOn(ctx context.Context, state ledger.State, node peer.ID) error {
	format := state.Sealed.Parts[app.Cache].DataFormat
	if format == "" {
		return nil
	}
	loads, err := peer.Call[bool](ctx, k.Peers, node, loadsCall, format)
	if err == nil && !loads {
		return ErrEarlierRedis
	}
	return err
}

// CheckKeysLoadHere fails with ErrEarlierRedis if a boot on this node is known to lose the cache's saved keys.
func (k *Keeper) CheckKeysLoadHere(ctx context.Context, state ledger.State) error {
	if err := k.checkKeysLoadOn(ctx, state, k.self); errors.Is(err, ErrEarlierRedis) {
		return err
	}
	return nil
}

// Push copies the images to a node, unless the cache would lose its keys there.
func (k *Keeper) Push(ctx context.Context, id app.ID, state ledger.State, to peer.ID) error {
	if err := k.checkKeysLoadOn(ctx, state, to); err != nil {
		return err
	}
	return k.Copies.Push(ctx, id, state.Sealed, to)
}

// SecureKeys fails with ErrEarlierRedis if, for that reason, no other replica takes the keys that this node has saved, or none does and it cannot load them itself.
func (k *Keeper) SecureKeys(ctx context.Context, id app.ID) error {
	hint, _ := k.Peek(id)
	state := hint.State
	if state.Sealed.Parts[app.Cache].DataFormat == "" || state.Owner != k.self || k.FindHolder(ctx, id, state) != 0 {
		return nil
	}
	refusal := k.CheckKeysLoadHere(ctx, state)
	for _, node := range k.pushOrder(id, state) {
		if err := k.Push(ctx, id, state, node); err == nil {
			return nil
		} else if errors.Is(err, ErrEarlierRedis) {
			refusal = err
		}
	}
	return refusal
}
