package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

const (
	// placeKeptFor is how long a node that was replaced by a worse one stays a learner.
	placeKeptFor = 7 * 24 * time.Hour
	// triesBeforeCrowding take about 45 ticks, by which a silent node is listed as down, unless only its link to this one is cut.
	triesBeforeCrowding = 8
)

// planLeaving decides whether this node gives up its replica of a stack.
func (s *survey) planLeaving(id group.ID, n *note, members group.Members, v voters) (j job, waitTicks int) {
	n.awaited = 0
	var instead peer.ID
	leave := func(why string, successor peer.ID) job {
		return job{why: why, change: change{Old: s.self, Fresh: successor}, leave: true, instead: instead}
	}
	if v.count() > placement.Copies && v.healthy() {
		if v.isLopsided() || s.hasLastedTooLong(n) {
			instead = v.surplus(s.self).ID
		}
		if successor := s.successorIn(id, members.Voters); successor != 0 {
			return leave("finish a move", successor), 0
		}
		if v.surplus(0).ID != s.self {
			return job{}, 0
		}
		if !s.node.Draining && n.moverless != members.Index {
			if time.Since(n.askedMovers) >= s.ticks(standInTicks) {
				return job{why: "ask whose move it is", askMovers: true}, quietTicks
			}
			waitTicks = surplusTicks
		}
		others := without(v.kept, s.self)
		staying := max(slices.IndexFunc(others, func(n member.Node) bool { return !n.Draining }), 0)
		return leave("drop a surplus copy", others[staying].ID), waitTicks
	}
	if j := s.planResuming(id, n, members, v); j.why != "" {
		return j, 0
	}
	if successor := s.roomierPlace(id, n, members, v); successor != 0 {
		return leave("leave a short disk", successor), shortTicks
	}
	if !v.healthy() || !s.node.Draining && (!s.quiet || !s.couldSeparate(v, members)) {
		return job{}, 0
	}
	successor, gain, ok := v.successor(s.node, n.willing(v, s.learnersFirst(n, members, placement.ByLoad(s.roomy))))
	if ok && s.node.Draining {
		if better, isAway := s.betterButAway(n, v, successor); isAway && gain < 0 {
			if successor = better; better.Health != member.Up {
				n.awaited = better.ID
				return job{}, 0
			}
		}
		return leave("drain", successor.ID), 0
	}
	if stack, _ := directory.StackOf(id); ok && gain > 0 && n.needs.lackedBy(successor) == "" {
		return s.planSeparating(stack, v, leave("separate failure domains", successor.ID))
	}
	return job{}, 0
}

func (s *survey) hasLastedTooLong(n *note) bool {
	return !n.amissSince.IsZero() && time.Since(n.amissSince) >= s.ticks(surplusTicks)
}

// betterButAway returns a node that would share fewer failure domains than the successor, and has only just gone:
// it is down but not lost, or is listed as up and has left the last few tries unanswered.
func (s *survey) betterButAway(n *note, v voters, successor member.Node) (_ member.Node, found bool) {
	others := without(v.kept, s.self)
	for _, c := range s.roomy {
		isAway := c.ID == n.unanswered && n.failures < triesBeforeCrowding
		if c.Health != member.Up {
			isAway = !s.Members.Lost(c.ID, s.After)
		}
		if isAway && !c.Draining && !v.mayHaveOutgrown(c.Node) && n.needs.lackedBy(c.Node) == "" && !slices.Contains(placement.IDs(v.kept), c.ID) &&
			placement.Overlap(others, c.Node) < placement.Overlap(others, successor) {
			return c.Node, true
		}
	}
	return member.Node{}, false
}

// couldSeparate spares the search for a successor where none can be better, as for nearly every replica.
func (s *survey) couldSeparate(v voters, members group.Members) bool {
	others := without(v.kept, s.self)
	shared := placement.Overlap(others, s.node)
	return shared > 0 && (len(members.Learners) > 0 ||
		slices.ContainsFunc(s.roomy, func(n member.Neighbour) bool { return placement.Overlap(others, n.Node) < shared }))
}

// planEvening moves a replica to a lighter node, unless it would share more failure domains there.
func (s *survey) planEvening(id group.ID, n *note, v voters) job {
	if len(s.lighter) == 0 || !s.quiet || s.node.Draining || !v.healthy() || v.count() != placement.Copies {
		return job{}
	}
	stack, _ := directory.StackOf(id)
	others := without(v.kept, s.self)
	mayCross := sync.OnceValue(func() bool { return len(others) == 2 && s.mayCrossPlatforms(stack, others) })
	to, relief := placement.Shed(s.own, s.lighter, s.WeightOf(stack), func(c member.Node) bool {
		return !slices.Contains(placement.IDs(others), c.ID) && placement.Overlap(others, c) <= placement.Overlap(others, s.node) && time.Now().After(n.passedOver[c.ID]) && n.needs.lackedBy(c) == "" &&
			(c.ID != n.declinedBy || time.Since(n.declinedAt) > s.ticks(passOverTicks)) && (c.RunsImagesOf(s.node) || mayCross())
	})
	if relief == 0 {
		return job{}
	}
	return job{why: "even out load", change: change{Old: s.self, Fresh: to}, leave: true, relief: relief}
}

// mayCrossPlatforms reports whether this node's replica can go where its images would not run: it has none, and the other two can be home and standby without it.
func (s *survey) mayCrossPlatforms(stack app.ID, others []member.Node) bool {
	return others[0].RunsImagesOf(others[1]) && others[1].RunsImagesOf(others[0]) && (s.Use == nil || s.Use(stack) == OnlyVotes)
}

// awaitNewLoads keeps the next move from going by the loads before this one. A replica is deleted some time after it has left its group.
func (r *Repairer) awaitNewLoads(id group.ID, successor peer.ID) {
	stack, _ := directory.StackOf(id)
	ctx, cancel := context.WithTimeout(r.ctx, r.ticks(standInTicks))
	defer cancel()
	for weighs := true; weighs; {
		weighs = r.WeightOf(stack) != placement.Weight{} && wait.For(ctx, r.Tick/4)
	}
	r.Members.Refresh(r.ctx, successor)
}

// planSeparating has two replicas that share a failure domain take turns to leave, the one that is cheaper to move first.
func (s *survey) planSeparating(stack app.ID, v voters, j job) (_ job, waitTicks int) {
	if s.unsettled = true; s.Use != nil {
		j.use = s.Use(stack)
	}
	if j.use == RunsHere {
		return job{}, 0
	}
	lot := func(n member.Node) peer.ID { return member.Point(string(stack), uint64(n.ID)) }
	turn := 2 * int(j.use)
	if slices.ContainsFunc(v.kept, func(n member.Node) bool {
		return lot(n) < lot(s.node) && placement.Overlap([]member.Node{n}, s.node) > 0
	}) {
		turn++
	}
	return j, turn * standInTicks
}

// wantsBack says that a lost voter would be a better member than its replacement, should it return.
func (s *survey) wantsBack(v voters, c change) bool {
	fresh, known := s.Members.Get(c.Fresh)
	v.kept = append(slices.Clone(v.kept), fresh)
	return known && s.awaits(v, c.Old)
}

// awaits says that a node is down, and would part two voters that share a failure domain.
func (s *survey) awaits(v voters, id peer.ID) bool {
	absent, known := s.Members.Get(id)
	if !known || absent.Health != member.Down || absent.Draining || s.Members.Lost(id, placeKeptFor) {
		return false
	}
	return slices.ContainsFunc(v.kept, func(n member.Node) bool {
		others := without(v.kept, n.ID)
		return placement.Overlap(others, absent) < placement.Overlap(others, n)
	})
}
