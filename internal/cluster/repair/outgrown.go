package repair

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// A replica with no copy, and no room for one, has nothing to hand over. So it cannot move itself,
// and asks the other voters to replace it as they would a lost one.
const outgrownCall = "repair.outgrown"

// plea is such a request. It lapses unless it is repeated.
type plea struct {
	from peer.ID
	at   time.Time
}

func (s *survey) askToBeReplaced(id group.ID, n *note, voters []peer.ID) {
	if s.unsettled = true; time.Since(n.pleaded) < s.ticks(standInTicks) {
		return
	}
	n.pleaded = time.Now()
	for _, voter := range voters {
		s.loops.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, leadTimeout)
			defer cancel()
			_, _ = peer.Call[bool](ctx, s.Members.Peers, voter, outgrownCall, id) // it asks again soon
		})
	}
}

func (r *Repairer) serveOutgrown(_ context.Context, from peer.ID, id group.ID) (bool, error) {
	if from != r.self && r.Groups.Holds(id) {
		r.pleas.Store(id, plea{from, time.Now()})
		r.Nudge()
	}
	return true, nil
}

// withoutOutgrown counts a voter that has asked to be replaced as lost, if all the others are up.
func (s *survey) withoutOutgrown(id group.ID, v voters) voters {
	asked, ok := s.pleas.Load(id)
	if !ok {
		return v
	}
	p := asked.(plea)
	if s.unsettled = true; v.healthy() && v.count() >= v.want && slices.ContainsFunc(v.kept, func(n member.Node) bool { return n.ID == p.from }) {
		v.kept, v.lost = without(v.kept, p.from), []peer.ID{p.from}
	}
	return v
}
