package standby

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/peer"
)

const (
	listCall = "standby.list"
	dropCall = "standby.drop"

	// dropPatience is how long a silent replica can keep a move or a stop waiting for the upkeep.
	dropPatience = time.Second
)

// Held names the images of a stack that a replica has.
type Held struct {
	ID    app.ID                `cbor:"1,keyasint"`
	Names map[app.Part][]string `cbor:"2,keyasint,omitempty"`
}

// without leaves out the seal's images, and the parts that have no others.
func (h Held) without(sealed host.Sealed) Held {
	rest := Held{ID: h.ID, Names: map[app.Part][]string{}}
	for part, names := range h.Names {
		for _, name := range names {
			if !slices.ContainsFunc(sealed.Parts[part].Images(), func(ref image.Ref) bool { return ref.Name == name }) {
				rest.Names[part] = append(rest.Names[part], name)
			}
		}
	}
	return rest
}

// ListOn asks a replica for its images.
func (c *Copier) ListOn(ctx context.Context, id app.ID, node peer.ID) (Held, error) {
	return peer.Call[Held](ctx, c.Peers, node, listCall, id)
}

// DropOn has a replica delete images, unless they are in use there.
func (c *Copier) DropOn(ctx context.Context, spent Held, node peer.ID) error {
	_, err := peer.Call[struct{}](ctx, c.Peers, node, dropCall, spent)
	return err
}

func (c *Copier) serveList(_ context.Context, _ peer.ID, id app.ID) (held Held, err error) {
	held = Held{ID: id, Names: map[app.Part][]string{}}
	if !c.Takes(id) {
		return held, nil
	}
	for _, part := range app.Parts {
		listing, err := image.List(c.ImageDir(id, part))
		if err != nil {
			return held, err
		}
		held.Names[part] = listing.Names()
	}
	return held, nil
}

func (c *Copier) serveDrop(_ context.Context, _ peer.ID, spent Held) (none struct{}, err error) {
	if !c.Takes(spent.ID) {
		return none, nil
	}
	defer c.changed(spent.ID)
	for _, part := range app.Parts {
		if names := spent.Names[part]; len(names) > 0 {
			err = errors.Join(err, image.Drop(c.ImageDir(spent.ID, part), c.imageOptions(spent.ID), names))
		}
	}
	return none, err
}

// dropSpent frees a replica that was once a holder, and is not the standby of this seal. What fails is tried again after the next one.
// An image that was there before a quorum confirmed a seal is in that seal, or can never run.
func (k *Keeper) dropSpent(ctx context.Context, id app.ID, sealed host.Sealed, node peer.ID) {
	ctx, cancel := context.WithTimeout(ctx, dropPatience)
	defer cancel()
	held, err := k.Copies.ListOn(ctx, id, node)
	if err != nil || len(held.without(sealed).Names) == 0 {
		return
	}
	if hint, err := k.Peek(id); err != nil || hint.Open || hint.Owner != k.self {
		return // to confirm might take the log's lead from a node that runs the stack
	}
	if state, err := k.Confirmed(ctx, id); err == nil && !state.Open {
		_ = k.Copies.DropOn(ctx, held.without(state.Sealed), node)
	}
}
