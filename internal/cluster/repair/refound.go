package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/gossip"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// Two nodes must not both make a shard again. Each first has most nodes save a row that names it, and reads
// the rows that those have. So of two makers one learns of the other, and goes on only if that one is idle and has made nothing.
const (
	makersCall     = "repair.makers"
	makerKeyPrefix = "maker/"
)

// makers is what one node knows of the attempts to make a shard again.
type makers struct {
	Nodes []peer.ID `cbor:"1,keyasint"`
	Busy  bool      `cbor:"2,keyasint,omitempty"` // it is at it itself
	// Announced may be the work of an earlier maker.
	Announced group.Members `cbor:"3,keyasint"`
}

// refound has a shard made again. An earlier release asks for no consent, and sends every order to the lowest node.
func (r *Repairer) refound(ctx context.Context, shard directory.Shard) error {
	if r.Members.Level() < format.Six {
		return r.refoundOn(ctx, shard, slices.Min(append(placement.IDs(r.Members.All()), r.self)))
	}
	var err error
	for _, maker := range slices.Sorted(slices.Values(append(placement.IDs(r.upNodes()), r.self))) {
		if err = r.refoundOn(ctx, shard, maker); !errors.Is(err, peer.ErrUnreachable) {
			break
		}
	}
	return err
}

func (r *Repairer) refoundOn(ctx context.Context, shard directory.Shard, maker peer.ID) error {
	telling, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	_ = r.Members.Gossip.Reconcile(telling, maker) // it refuses until it has heard of the removals
	members, err := peer.Call[group.Members](ctx, r.Members.Peers, maker, refoundCall, shard)
	if err != nil {
		return fmt.Errorf("have %s make it again: %w", r.nameOf(maker), err)
	}
	r.Directory.Announce(shard, members)
	return nil
}

func (r *Repairer) serveRefound(ctx context.Context, _ peer.ID, shard directory.Shard) (none group.Members, _ error) {
	r.refounding.Lock()
	defer r.refounding.Unlock()
	r.making.Store(&shard)
	defer r.making.Store(nil)
	rivals, err := r.becomeMaker(ctx, shard)
	if err != nil {
		return none, err
	}
	id := shard.Group()
	found, err := r.replicasOf(ctx, id)
	if err != nil {
		return none, err
	}
	switch s, stranded := r.judge(id, found); {
	case !stranded || s.Survivor != 0:
		return none, errors.New("it has a whole copy")
	case len(s.Awaited)+len(found.awaited(rivals)) > 0:
		return none, r.errAwaited(found.awaited(slices.Concat(s.Awaited, rivals)))
	}
	if err := r.forsake(ctx, id, slices.Collect(maps.Keys(found.replicas[id]))); err != nil {
		return none, err
	}
	r.Reserve.Spend()
	partner := r.partner()
	if err := r.Groups.Refound(id, r.Directory.Announced(shard).Index, partner); err != nil {
		return none, err
	}
	r.Logger.Warn("made a shard of the directory again, empty, on the operator's order", "group", id)
	return r.resume(ctx, id, partner)
}

// becomeMaker returns the other nodes that have ever tried. Each is removed, or was idle once most nodes knew of this one.
func (r *Repairer) becomeMaker(ctx context.Context, shard directory.Shard) (rivals []peer.ID, _ error) {
	nodes := placement.IDs(r.Members.All())
	lowest := slices.Min(append(slices.Clone(nodes), r.self))
	heard := r.askOfMakers(ctx, shard, nodes)
	isSilent := func(id peer.ID) bool { _, ok := heard[id]; return !ok }
	hasConsent := 2*len(heard) > len(nodes) || 2*len(heard) == len(nodes) && !isSilent(lowest)
	if !hasConsent && (r.self != lowest || r.Members.Level() >= format.Six) {
		return nil, fmt.Errorf("most nodes must answer, and %d of %d did: start or remove the others", len(heard), len(nodes))
	}
	for _, known := range heard {
		rivals = append(rivals, known.Nodes...)
	}
	rivals = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(rivals))), func(id peer.ID) bool { return id == r.self || r.Members.Removed(id) })
	heard = r.askOfMakers(ctx, shard, rivals)
	for _, id := range rivals {
		if isSilent(id) {
			return nil, r.errAwaited([]peer.ID{id})
		} else if heard[id].Busy {
			return nil, fmt.Errorf("%s has the same order: try again", r.nameOf(id))
		}
	}
	return rivals, nil
}

func (r *Repairer) askOfMakers(ctx context.Context, shard directory.Shard, nodes []peer.ID) map[peer.ID]makers {
	var mu sync.Mutex // guards heard
	heard := map[peer.ID]makers{}
	_ = askEach(ctx, nodes, func(ctx context.Context, node peer.ID) error {
		if !r.isUp(node) {
			return nil
		}
		if known, err := peer.Call[makers](ctx, r.Members.Peers, node, makersCall, shard); err == nil {
			r.Directory.Announce(shard, known.Announced)
			mu.Lock()
			defer mu.Unlock()
			heard[node] = known
		}
		return nil
	})
	return heard
}

func (r *Repairer) serveMakers(_ context.Context, from peer.ID, shard directory.Shard) (known makers, _ error) {
	prefix := fmt.Sprintf("%s%d/", makerKeyPrefix, shard)
	r.Members.Gossip.Publish(gossip.Entry{Key: prefix + from.String(), Value: []byte{1}})
	for _, e := range r.Members.Gossip.All() {
		if text, ok := strings.CutPrefix(e.Key, prefix); ok {
			id, err := peer.ParseID(text)
			if err != nil {
				return known, fmt.Errorf("read %s: %w", e.Key, err)
			}
			known.Nodes = append(known.Nodes, id)
		}
	}
	making := r.making.Load()
	known.Busy, known.Announced = making != nil && *making == shard, r.Directory.Announced(shard)
	return known, r.Members.SaveTable()
}
