package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/peer"
)

// A node that cannot reach the store has another write what belongs to the whole cluster.

const (
	rosterCall, orderCall = "archive.roster", "archive.order"
	mostDeputies          = 2
)

// order is an object, by its name within the lineage.
type order struct {
	Name  string          `cbor:"1,keyasint"`
	Value cbor.RawMessage `cbor:"2,keyasint"`
}

// Serve lets other nodes use this one as their deputy.
func (a *Archiver) Serve(peers *peer.Transport) {
	peer.Handle(peers, orderCall, func(ctx context.Context, _ peer.ID, o order) (struct{}, error) {
		return struct{}{}, a.saveOrderHere(ctx, o)
	})
	peer.Handle(peers, rosterCall, func(ctx context.Context, _ peer.ID, _ struct{}) (struct{}, error) {
		if a.isFirstUp(a.keepers()) { // two nodes that each take themselves for the keeper would wait for each other
			return struct{}{}, errors.New("this node keeps the roster itself")
		}
		return struct{}{}, a.askForRoster(ctx, true)
	})
}

// orDeputy returns nil if one of the next keepers that are up succeeds where this node has failed.
func (a *Archiver) orDeputy(ctx context.Context, failure error, call string, request any) error {
	if failure == nil || errors.Is(failure, errUnread) {
		return failure
	}
	var asked []peer.ID
	for _, node := range a.keepers() {
		if len(asked) == mostDeputies || node == a.Cluster.Peers.Self() || a.Cluster.IsDown(node) || slices.Contains(asked, node) {
			continue
		}
		asked = append(asked, node)
		asking, stop := a.Cluster.Peers.WhileAnswering(ctx, node)
		_, err := peer.Call[struct{}](asking, a.Cluster.Peers, node, call, request)
		if stop(); err == nil {
			return nil
		}
	}
	return failure
}
