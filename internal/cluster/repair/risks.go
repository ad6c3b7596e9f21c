package repair

import (
	"slices"

	"tidewell/internal/cluster/member"
)

// Risks counts this node's stacks that one more failure could stop.
type Risks struct {
	// Short have fewer replicas up than they should.
	Short int
	// InOneZone would lose their quorum with one zone, although the cluster has three or more.
	InOneZone int
}

// Risks is as of the latest look for work.
func (r *Repairer) Risks() Risks { return *r.risks.Load() }

func (s *survey) weigh(v voters) {
	if len(v.up()) < v.want {
		s.found.Short++
	}
	takesQuorum := func(n member.Node) bool {
		elsewhere := slices.DeleteFunc(slices.Clone(v.kept), func(other member.Node) bool { return other.Zone == n.Zone })
		return 2*(len(elsewhere)+len(v.lost)) <= v.count()
	}
	if s.outage.ofZones >= v.want && slices.ContainsFunc(v.kept, takesQuorum) {
		s.found.InOneZone++
	}
}
