package repair

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// Beside an earlier release a move has four voters for a while, whose quorum is three. Two that stop together would take it with them,
// so a node that stops first leaves such a group. See journal/bugs/fixed/zone-stop-meets-move.md.

const (
	stopLeavings        = 8 // at once
	stopLeavingTries    = 5
	stopLeavingPatience = 20 * time.Second
)

// move is a job in which this node leaves a group.
func (r *Repairer) move(id group.ID, j job) error {
	r.moving.RLock()
	defer r.moving.RUnlock()
	if err := r.moves.Err(); err != nil {
		return err
	} else if j.relief > 0 {
		return r.evenOut(r.moves, id, j)
	}
	return r.run(r.moves, id, j)
}

// EndMovesBeforeStop calls this node's moves off, and gives up each replica whose fourth vote could cost a stack its quorum.
// No stack may run here any more, and the hooks must still work.
func (r *Repairer) EndMovesBeforeStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopLeavingPatience)
	defer cancel()
	r.callOffMoves()
	r.moving.Lock()
	defer r.moving.Unlock()
	var jobs errgroup.Group
	jobs.SetLimit(stopLeavings)
	for _, id := range r.Groups.List() {
		if _, isStack := directory.StackOf(id); !isStack {
			continue
		}
		jobs.Go(func() error {
			err := r.leaveIfSurplus(ctx, id, 0)
			for try := 1; err != nil && try < stopLeavingTries && wait.For(ctx, r.ticks(try)/10); try++ {
				err = r.leaveIfSurplus(ctx, id, try)
			}
			return err
		})
	}
	if err := jobs.Wait(); err != nil {
		r.Logger.Warn("an app keeps four voters, and has no quorum while this node and another are away", "error", err)
	}
}

func (r *Repairer) leaveIfSurplus(ctx context.Context, id group.ID, try int) (err error) {
	members, _ := r.Groups.Members(id) // one that cannot be read has no voters
	if slices.Contains(members.Leaving, r.self) {
		return errOutdated // its vote counts until that change has ended
	} else if !slices.Contains(members.Voters, r.self) {
		return nil
	}
	if successor := r.successorIn(id, members.Learners); successor != 0 && !r.knowSwaps(members, successor) {
		// Its promotion may be in the log. A change that changes nothing ends after that.
		if members, err = r.changeAtLeader(ctx, changeRequest{Group: id, Voters: members.Voters, Change: change{Fresh: r.self}}); err != nil {
			return err
		}
	}
	var v voters
	for _, voter := range members.Voters {
		n, known := r.Members.Get(voter)
		if !known {
			n = member.Node{ID: voter, Health: member.Down}
		}
		v.kept = append(v.kept, n)
	}
	heirs := v.heirsAtStop(r.Members.Self())
	if len(heirs) == 0 {
		return nil
	}
	heir := heirs[try%len(heirs)].ID
	return r.run(ctx, id, job{why: "stop during a move", members: members, change: change{Old: r.self, Fresh: heir}, leave: true, isUrgent: true})
}

// heirsAtStop returns the voters that may get the images of a node that stops, or none if that is to keep its replica.
// It goes if another voter is down, or if it is one of those that share the most and so may stop together.
func (v voters) heirsAtStop(self member.Node) []member.Node {
	shared := func(n member.Node) int { return placement.Overlap(without(v.kept, n.ID), n) }
	isCrowded := v.isLopsided() && !slices.ContainsFunc(v.kept, func(n member.Node) bool { return shared(n) > shared(self) })
	if v.count() <= placement.Copies || !v.hasQuorum() || v.healthy() && !isCrowded {
		return nil
	}
	heirs := without(v.up(), self.ID)
	withSelf := func(n member.Node) int { return placement.Overlap([]member.Node{self}, n) }
	least := withSelf(slices.MinFunc(heirs, func(a, b member.Node) int { return withSelf(a) - withSelf(b) }))
	return slices.DeleteFunc(heirs, func(n member.Node) bool { return withSelf(n) > least })
}
