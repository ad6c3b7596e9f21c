package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const salvageCall, refoundCall, forsakeCall = "repair.salvage", "repair.refound", "repair.forsake"

const concedeCall = "repair.concede"

// Recover brings a stranded group back, and returns the survivor that it used once a second node has a copy
// too. The group's last writes may be missing, and a shard with no survivor comes back empty.
// Nothing calls this but the operator's order.
func (r *Repairer) Recover(ctx context.Context, s Stranded) (survivor peer.ID, _ error) {
	switch shard, isShard := directory.ShardOf(s.Group); {
	case len(s.Awaited) > 0:
		return 0, r.errAwaited(s.Awaited)
	case len(s.Rivals) > 0 && !slices.Contains(s.Rivals, s.Survivor):
		var names []string
		for _, id := range s.Rivals {
			names = append(names, r.Members.Name(id))
		}
		return 0, fmt.Errorf("its copies hold different histories: choose one with --from %s", strings.Join(names, " or --from "))
	case s.Survivor == 0 && isShard:
		return 0, r.refound(ctx, shard)
	case s.Survivor == 0:
		return 0, errors.New("every copy that is left is damaged")
	}
	for _, node := range s.pairs { // repair would, in a moment
		if _, err := peer.Call[struct{}](ctx, r.Members.Peers, node, outliveCall, s.Group); err == nil {
			return node, nil
		}
	}
	_, err := peer.Call[struct{}](ctx, r.Members.Peers, s.Survivor, salvageCall, s.Group)
	if errors.Is(err, group.ErrUnknown) && len(s.Rivals) == 0 { // it had left the group, and has given up its copy since the census
		if again, err := r.strandedAmong(ctx, placement.IDs(r.Members.All()), s.Group); err != nil {
			return 0, err
		} else if len(again) == 1 && again[0].Survivor != s.Survivor {
			return r.Recover(ctx, again[0])
		}
	}
	return s.Survivor, err
}

// errAwaited gives IDs too, as `remove` needs them for a node that has left the list.
func (r *Repairer) errAwaited(nodes []peer.ID) error {
	var names []string
	for _, id := range nodes {
		names = append(names, fmt.Sprintf("%s (%s)", r.Members.Name(id), id))
	}
	return fmt.Errorf("%w, and these did not: %s; they may yet return with newer copies", ErrUnaccounted, strings.Join(names, ", "))
}

func (r *Repairer) serveSalvage(ctx context.Context, _ peer.ID, id group.ID) (struct{}, error) {
	done, err := r.Groups.Choose(id)
	if err != nil {
		return struct{}{}, err
	}
	defer done()
	standing, err := r.Groups.Consult(ctx, id, func(node peer.ID) bool { return !r.isUp(node) })
	if err != nil {
		return struct{}{}, err
	} else if !standing.Stranded(r.Members.Removed) {
		return struct{}{}, group.ErrNotStranded
	}
	failpoint.Hit("recover.chosen")
	if err := r.checkNotReplaced(ctx, id); err != nil {
		return struct{}{}, err
	} else if err := r.checkNotDestroyed(ctx, id); err != nil {
		return struct{}{}, err
	}
	if err := r.forsake(ctx, id, standing.Lost); err != nil {
		return struct{}{}, err
	}
	for _, node := range standing.Rivals { // first, so that of two opposite orders at most one succeeds
		if _, err := peer.Call[struct{}](ctx, r.Members.Peers, node, concedeCall, id); err != nil {
			return struct{}{}, fmt.Errorf("set aside the copy on %s: %w", r.nameOf(node), err)
		}
	}
	r.Reserve.Spend()
	partner := r.partner()
	if partner != 0 {
		if err := r.Directory.Expect(ctx, id, group.Members{Voters: standing.Members.Voters, Index: standing.Members.Index}, partner); err != nil {
			return struct{}{}, fmt.Errorf("name its second node in the directory: %w", err)
		}
	}
	if err := r.Groups.Salvage(id, r.Members.Removed, partner, standing.Unfit()...); err != nil {
		return struct{}{}, err
	}
	r.Logger.Warn("recovered a group from this node's copy, on the operator's order; its last writes may be missing", "group", id)
	_, err = r.resume(ctx, id, partner)
	return struct{}{}, err
}

func (r *Repairer) forsake(ctx context.Context, id group.ID, nodes []peer.ID) error {
	for _, node := range nodes {
		if _, err := peer.Call[struct{}](ctx, r.Members.Peers, node, forsakeCall, id); err != nil {
			return fmt.Errorf("give up the copy on %s: %w", r.nameOf(node), err)
		}
	}
	return nil
}

func (r *Repairer) serveForsake(_ context.Context, _ peer.ID, id group.ID) (struct{}, error) {
	return struct{}{}, r.Groups.Forsake(id)
}

func (r *Repairer) serveConcede(_ context.Context, _ peer.ID, id group.ID) (struct{}, error) {
	return struct{}{}, r.Groups.Concede(id)
}

// partner returns the node that is to have a recovered group's second copy, or zero.
func (r *Repairer) partner() peer.ID {
	self := []member.Node{r.Members.Self()}
	candidates := possiblePartners(self, r.Members.Neighbours())
	partner, _ := recruit(self, self, candidates)
	ctx, cancel := context.WithTimeout(r.ctx, r.Tick)
	defer cancel()
	if next, ok := recruit(self, self, without(candidates, partner.ID)); ok && r.Members.Peers.Ping(ctx, partner.ID) != nil {
		return next.ID // the best may have died since its last probe
	}
	return partner.ID
}

// possiblePartners passes over the nodes that are short of room, unless no other will do.
func possiblePartners(self []member.Node, neighbours []member.Neighbour) []member.Node {
	n := note{passedOver: map[peer.ID]time.Time{}}
	for _, other := range neighbours {
		if other.Cramped {
			n.passedOver[other.ID] = time.Now().Add(time.Hour)
		}
	}
	return n.willing(voters{kept: self}, placement.ByLoad(neighbours))
}

// resume waits until a recovered group has its second copy, and tells the cluster where it is.
func (r *Repairer) resume(ctx context.Context, id group.ID, partner peer.ID) (group.Members, error) {
	defer r.Nudge()
	g, err := r.Groups.Open(id)
	if err != nil {
		return group.Members{}, err
	}
	defer g.Close()
	ctx, stop := r.whileAnswering(ctx, partner)
	defer stop()
	err = g.Lead(ctx)
	if _, behind := errors.AsType[*group.Behind](err); err != nil && !behind { // a node that is ahead has a copy
		return group.Members{}, fmt.Errorf("wait for a second copy on %s: %w", r.nameOf(partner), err)
	}
	members := g.Members()
	if stack, ok := directory.StackOf(id); ok {
		return members, errors.Join(r.Directory.SetReplicas(ctx, stack, members), r.supply(ctx, id, partner))
	}
	shard, _ := directory.ShardOf(id)
	r.Directory.Announce(shard, members)
	return members, nil
}
