package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// While one voter of three is down, a reboot of another stops the group: it must hear both. So a voter that stays
// down and is not replaced, or is down when another stops, is made a learner. The other two were both needed for each
// commit already, and once the log says so, each can vouch for the other.
// See journal/design/reboot-beside-dead-node.md.

const (
	stopDemotions        = 32 // at once
	stopDemotionPatience = 20 * time.Second
	// stopDemotionTicks spares a node that is only paused. It may return while this one is away, and is then needed.
	stopDemotionTicks = 12
)

// planDemoting returns a job with no reason unless one voter of three has been down for so long, and the others are up.
func (r *Repairer) planDemoting(members group.Members, after time.Duration) job {
	silent := slices.DeleteFunc(slices.Clone(members.Voters), func(id peer.ID) bool {
		n, known := r.Members.Get(id)
		return known && n.Health == member.Up && n.Level >= format.Seven // an earlier release would drop the learner
	})
	if len(members.Voters) != placement.Copies || len(silent) != 1 || len(members.Learners)+len(members.Leaving) > 0 {
		return job{}
	}
	if n, known := r.Members.Get(silent[0]); !known || n.Health != member.Down || !r.Members.Lost(n.ID, after) {
		return job{}
	}
	return job{why: "demote a silent voter", members: members, change: change{Old: silent[0], KeepsPlace: true}}
}

// planEnrolling follows the search for a third voter among the nodes that are up. A demotion drops a voter and then enrols it,
// and a leader can fall between the two. The log does not say who was dropped, but any node that could be the third will do.
func (s *survey) planEnrolling(members group.Members, v voters) job {
	if v.count() != placement.Copies-1 || len(members.Learners) > 0 || slices.ContainsFunc(v.kept, func(n member.Node) bool { return n.Level < format.Seven }) {
		return job{}
	}
	absent := slices.DeleteFunc(placement.ByLoad(s.Members.Neighbours()), func(n member.Node) bool {
		listed, known := s.Members.Get(n.ID)
		return !known || listed.Health != member.Down || n.Draining || v.mayHaveOutgrown(n)
	})
	if all := placement.Add(v.kept, absent); len(all) == placement.Copies && v.healthy() {
		return job{why: "finish a demotion", change: change{Old: all[len(v.kept)].ID, KeepsPlace: true}}
	}
	return job{}
}

// DemoteBeforeStop demotes the voters that have been listed as down for some seconds, since this stop may be for a reboot.
func (r *Repairer) DemoteBeforeStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopDemotionPatience)
	defer cancel()
	for _, shards := range []bool{true, false} { // a pair's vouching needs the directory
		var jobs errgroup.Group
		jobs.SetLimit(stopDemotions)
		for _, id := range r.Groups.List() {
			if _, isShard := directory.ShardOf(id); isShard == shards {
				jobs.Go(func() error { return r.demoteNow(ctx, id) })
			}
		}
		if err := jobs.Wait(); err != nil {
			r.Logger.Warn("after a reboot, some replicas here may wait for a node that is down", "error", err)
		}
	}
}

func (r *Repairer) demoteNow(ctx context.Context, id group.ID) error {
	members, _ := r.Groups.Members(id) // one that cannot be read has no voters
	j := r.planDemoting(members, r.ticks(stopDemotionTicks))
	if j.why == "" || !slices.Contains(members.Voters, r.self) {
		return nil
	}
	partner := slices.IndexFunc(members.Voters, func(id peer.ID) bool { return id != r.self && id != j.Old })
	ctx, stop := r.Members.Peers.WhileAnswering(ctx, members.Voters[partner])
	defer stop()
	return r.run(ctx, id, j)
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
