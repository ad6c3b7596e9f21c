package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// While one voter of three is down, a reboot of another stops the group: it must hear both. So a voter that stays
// away, or is down when another stops, is made a learner. The other two were both needed for each
// commit already, and once the log says so, each can vouch for the other.
// See journal/design/reboot-beside-dead-node.md.

const (
	stopDemotions        = 32 // at once
	stopDemotionPatience = 20 * time.Second
	// stopDemotionTicks spares a node that is only paused. It may return while this one is away, and is then needed.
	stopDemotionTicks = 12
	// stopDemotionTries allows for the hand-overs of the same stop, which move the lead.
	stopDemotionTries = 6
	// verdictTicks outlasts a restart. The node that waits keeps the quorum meanwhile, and a demoted voter could not once it has gone.
	verdictTicks = 40
	// demotionTimeout gives up on a pair that does not commit.
	demotionTimeout = 10 * time.Second
)

// planDemoting returns a job with no reason if no voter is to be demoted.
func (r *Repairer) planDemoting(members group.Members, after time.Duration) job {
	if silent := r.Seats.ToDemote(members, after); silent != 0 {
		return job{why: "demote a silent voter", members: members, change: change{Old: silent, KeepsPlace: true}}
	}
	return job{}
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

// DemoteBeforeReboot is DemoteBeforeStop for a node that knows of its reboot. It first waits for the voters
// that are silent to answer. isStopping fails for a node that is silent.
func (r *Repairer) DemoteBeforeReboot(ctx context.Context, isStopping func(context.Context, peer.ID) (bool, error)) {
	patience := r.ticks(verdictTicks)
	if end, has := ctx.Deadline(); has {
		patience = min(patience, time.Until(end)/2)
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for r.awaitsVerdict(waiting, isStopping) && wait.For(waiting, r.Tick/2) {
	}
	r.DemoteBeforeStop(ctx)
}

// awaitsVerdict reports whether some group has one voter that is silent, and one that stays.
func (r *Repairer) awaitsVerdict(ctx context.Context, isStopping func(context.Context, peer.ID) (bool, error)) bool {
	pairs, nodes := map[[2]peer.ID]bool{}, map[peer.ID]bool{}
	for _, id := range r.Groups.List() {
		members, _ := r.Groups.Members(id) // one that cannot be read has no voters
		if others := slices.DeleteFunc(slices.Clone(members.Voters), func(id peer.ID) bool { return id == r.self }); len(others) == 2 && len(members.Voters) == 3 {
			pairs[[2]peer.ID(others)], nodes[others[0]], nodes[others[1]] = true, true, true
		}
	}
	var mu sync.Mutex
	stays, isSilent := map[peer.ID]bool{}, map[peer.ID]bool{}
	_ = askEach(ctx, slices.Collect(maps.Keys(nodes)), func(ctx context.Context, id peer.ID) error {
		if r.Members.Removed(id) {
			return nil
		}
		stops, err := isStopping(ctx, id)
		mu.Lock()
		defer mu.Unlock()
		stays[id], isSilent[id] = err == nil && !stops, err != nil
		return nil
	})
	for pair := range pairs {
		if stays[pair[0]] && isSilent[pair[1]] || stays[pair[1]] && isSilent[pair[0]] {
			return true
		}
	}
	return false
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
	j.isUrgent = true
	err := r.run(ctx, id, j)
	for try := 1; err != nil && try < stopDemotionTries && wait.For(ctx, r.ticks(try)/10); try++ {
		if j.members, _ = r.Groups.Members(id); !slices.Contains(j.members.Voters, j.Old) || r.Seats.ToDemote(j.members, 0) == j.Old {
			err = r.run(ctx, id, j)
		}
	}
	return err
}

// withDemoted counts a demoted voter as the third while it is away, so that it is replaced no sooner and no later than one.
// Once it is up, it is the first choice for the missing copy.
func (s *survey) withDemoted(id group.ID, n *note, members group.Members, v voters) (_ voters, demoted peer.ID) {
	if demoted = s.Seats.Demoted(members); demoted == 0 {
		return v, 0
	}
	if slices.ContainsFunc(members.Learners, s.isUp) { // that one need not wait until the other is given up
		v.lost = append(v.lost, demoted)
		return v, demoted
	}
	n.demoted = demoted
	all := s.classify(id, append(slices.Clone(members.Voters), demoted))
	all.want = v.want
	return all, demoted
}

// stopOnReturn ends the copy for a demoted voter's successor, if that voter returns.
func (r *Repairer) stopOnReturn(ctx context.Context, demoted peer.ID, stop func()) {
	for wait.For(ctx, r.Tick) {
		if r.isUp(demoted) {
			stop()
		}
	}
}
