package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/room"
	"tidewell/internal/wait"
)

// Nobody knows beforehand what room a replica takes. So a node is asked how its copy fares,
// and one that cannot take it is passed over for a while, in favour of the next best.
const (
	crampsCall = "repair.cramps"
	// crampsToGiveUp allows for a second try, which the node makes alone.
	crampsToGiveUp = 2
	// A node is passed over for this long, or for so many times what its failure took.
	passOverTicks, passOverFactor = 60, 10
	// donorBytes is room enough to flush a replica, which a leader does before it sends a copy.
	donorBytes = 256 << 20
)

// refusal is a failure that another choice of node might have avoided.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func (r *Repairer) serveCramps(_ context.Context, _ peer.ID, id group.ID) (int, error) {
	return r.Groups.Cramps(id), nil
}

// stopWithoutRoom ends a job whose new node keeps running out of room for the copy.
func (r *Repairer) stopWithoutRoom(ctx context.Context, id group.ID, fresh peer.ID, stop func()) {
	for before := -1; wait.For(ctx, r.Tick); {
		cramps, err := peer.Call[int](ctx, r.Members.Peers, fresh, crampsCall, id)
		switch {
		case err != nil: // it is silent, which others see to, or yet to be upgraded
		case before < 0 || cramps < before:
			before = cramps
		case cramps >= before+crampsToGiveUp:
			stop()
		}
	}
}

// donor returns who is to lead a group that nobody leads: the usual choice, unless it is short of room and a voter has more.
func (r *Repairer) donor(usual peer.ID, voters []peer.ID) peer.ID {
	free := map[peer.ID]int64{} // zero if unknown
	for _, n := range r.Members.Acquaintances() {
		free[n.ID] = n.FreeBytes
	}
	best := usual
	for _, id := range voters {
		if 0 < free[best] && free[best] < min(donorBytes, free[id]) && r.isUp(id) {
			best = id
		}
	}
	return best
}

// roomierPlace returns a node to take a replica for which this disk is short, or zero. The replica must have room to spare
// there, or it would soon move again. It gives up a separate failure domain only when its disk is about to take no more.
func (s *survey) roomierPlace(id group.ID, n *note, members group.Members, v voters) peer.ID {
	free := s.own.FreeBytes
	if s.DataBytes == nil || free == 0 || !room.MayBeShort(free) || s.node.Draining || !v.healthy() || v.count() != placement.Copies {
		return 0
	}
	stack, _ := directory.StackOf(id)
	data := s.DataBytes(stack)
	if !room.IsShort(data, free) {
		return 0
	}
	bytes := max(data, s.WeightOf(stack).Bytes)
	ample := slices.DeleteFunc(slices.Clone(s.roomy), func(c member.Neighbour) bool { return room.IsTight(data, c.FreeBytes-bytes) })
	candidates := s.learnersFirst(n, members, placement.ByLoad(ample))
	candidates = slices.DeleteFunc(candidates, func(c member.Node) bool {
		return time.Now().Before(n.passedOver[c.ID]) || v.mayHaveOutgrown(c) || n.needs.lackedBy(c) != "" || c.Short
	})
	successor, gain, ok := v.successor(s.node, candidates)
	if !ok || gain < 0 && !room.IsShort(0, free) {
		return 0
	}
	if s.unsettled = true; s.Use != nil && s.Use(stack) == RunsHere { // it first gets another home, or sleeps
		return 0
	}
	return successor.ID
}

// noteRefusal follows a job that has failed.
func (r *Repairer) noteRefusal(n *note, o outcome) {
	if _, refused := errors.AsType[refusal](o.err); !refused {
		return
	}
	if n.unanswered = 0; errors.Is(o.err, peer.ErrUnreachable) {
		n.unanswered = o.job.Fresh
	}
	if n.passedOver == nil {
		n.passedOver = map[peer.ID]time.Time{}
	}
	n.passedOver[o.job.Fresh] = time.Now().Add(max(r.ticks(passOverTicks), passOverFactor*o.took))
}

// willing drops the candidates that are being passed over, may be too old or could not run the stack, unless they vote already or there are no others.
func (n *note) willing(v voters, candidates []member.Node) []member.Node {
	votes := func(c member.Node) bool {
		return slices.ContainsFunc(v.kept, func(k member.Node) bool { return k.ID == c.ID })
	}
	rest := slices.DeleteFunc(slices.Clone(candidates), func(c member.Node) bool {
		return (time.Now().Before(n.passedOver[c.ID]) || v.mayHaveOutgrown(c) || n.needs.lackedBy(c) != "") && !votes(c)
	})
	if _, ok := recruit(nil, v.kept, rest); !ok {
		return candidates
	}
	return rest
}
