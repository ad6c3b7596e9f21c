package repair

import (
	"context"
	"fmt"
	"slices"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/store/group"
)

// While one voter of three is down, a reboot of another stops the group: it must hear both. So a voter that stays
// down and is not replaced is made a learner. The other two were both needed for each commit already, and once the
// log says so, each can vouch for the other. See journal/design/reboot-beside-dead-node.md.

// planDemoting returns a job with no reason unless one voter of three has been down for long.
func (s *survey) planDemoting(members group.Members, v voters) job {
	up := v.up()
	if v.count() != placement.Copies || len(up) != placement.Copies-1 || len(members.Learners) > 0 ||
		slices.ContainsFunc(up, func(n member.Node) bool { return n.Level < format.Seven }) { // an earlier release would drop the learner
		return job{}
	}
	for _, id := range members.Voters {
		if n, known := s.Members.Get(id); known && n.Health == member.Down && s.Members.Lost(id, s.DemoteAfter) {
			return job{why: "demote a silent voter", change: change{Old: id, KeepsPlace: true}}
		}
	}
	return job{}
}

// withDemoted counts the learner of a pair as the third voter while it is down, so that it is replaced no sooner and no later than one.
// Once it is up, it is the first choice for the missing copy.
func (s *survey) withDemoted(id group.ID, members group.Members, v voters) (_ voters, counted bool) {
	if v.count() != placement.Copies-1 || len(members.Learners) != 1 {
		return v, false
	}
	if n, known := s.Members.Get(members.Learners[0]); !known || n.Health != member.Down {
		return v, false
	}
	all := s.classify(id, slices.Concat(members.Voters, members.Learners))
	all.want = v.want
	return all, true
}

// heirOf returns the learner of a pair, if that is up and the other voter has been removed.
func (s *survey) heirOf(members group.Members) peer.ID {
	if len(members.Voters) == 2 && slices.Contains(members.Voters, s.self) && slices.ContainsFunc(members.Voters, s.Members.Removed) &&
		len(members.Learners) == 1 && s.isUp(members.Learners[0]) {
		return members.Learners[0]
	}
	return 0
}

// outlive lets `remove` suffice where a demoted voter would have made a quorum with this node.
func (r *Repairer) outlive(ctx context.Context, id group.ID, members group.Members, heir peer.ID) error {
	if err := r.Directory.Expect(ctx, id, members, heir); err != nil {
		return fmt.Errorf("name its second node in the directory: %w", err)
	}
	if err := r.Groups.Outlive(id, heir); err != nil {
		return err
	}
	failpoint.Hit("repair.outlived")
	_, err := r.resume(ctx, id, heir)
	return err
}
