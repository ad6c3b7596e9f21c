package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// A node that leaves a stack's group trains its successor as a learner, hands over, and swaps the two in one joint change.
// The two that stay are a quorum all the while. See journal/design/swapping-voters.md.

const (
	leavesCall = "repair.leaves"
	// swapTries allows for the claim of the stack's next home, which takes the lead.
	swapTries = 3
	// swapTicks bounds the hold for a successor that has fallen behind since its training.
	swapTicks = 15
)

// ErrMayHaveLeft comes with the failure of a swap that may yet take effect, or has.
var ErrMayHaveLeft = errors.New("this node may have lost its vote")

// leave returns the members as they last were, also after an error.
func (r *Repairer) leave(ctx context.Context, id group.ID, members group.Members, successor peer.ID) (_ group.Members, err error) {
	if !slices.Contains(members.Voters, successor) {
		req := changeRequest{Group: id, Voters: members.Voters, Change: change{Fresh: successor}, OnlyTrains: r.knowSwaps(members, successor)}
		if members, err = r.changeAtLeader(ctx, req); err != nil {
			return members, err
		}
	}
	failpoint.Hit("repair.trained")
	swap := func() error {
		if err := r.supply(ctx, id, successor); err != nil { // a deploy may have come between
			return err
		}
		after, err := r.swap(ctx, id, members, successor)
		if err == nil {
			members = after
		}
		return err
	}
	if stack, _ := directory.StackOf(id); r.Leave == nil {
		err = swap()
	} else if err = r.Leave(ctx, stack, successor, members.Index, swap); err != nil {
		err = fmt.Errorf("hand over stack: %w", err)
	}
	return members, err
}

// knowSwaps is false beside an earlier release, which would offer no wake to a learner. The successor then becomes a fourth voter first.
func (r *Repairer) knowSwaps(members group.Members, successor peer.ID) bool {
	return !slices.ContainsFunc(append(slices.Clone(members.Voters), successor), func(id peer.ID) bool { return r.Members.LevelOf(id) < format.Eight })
}

// swap holds only among the members of the hand-over. After any other change the stack may run here again.
func (r *Repairer) swap(ctx context.Context, id group.ID, members group.Members, successor peer.ID) (group.Members, error) {
	trying, cancel := context.WithTimeout(ctx, r.ticks(swapTicks))
	defer cancel()
	req := changeRequest{Group: id, Voters: members.Voters, Index: members.Index, Change: change{Old: r.self, Fresh: successor}}
	after, err := r.changeAtLeader(trying, req)
	for try := 1; err != nil && try < swapTries && !errors.Is(err, errOutdated) && wait.For(trying, r.ticks(try)/50); try++ {
		after, err = r.changeAtLeader(trying, req)
	}
	if err != nil && !r.stillVotes(ctx, id, members) {
		err = fmt.Errorf("%w: %w", ErrMayHaveLeft, err)
	}
	return after, err
}

// stillVotes follows a change that has failed, and yet may be in the log. One that changes nothing ends after that.
func (r *Repairer) stillVotes(ctx context.Context, id group.ID, members group.Members) bool {
	ctx, cancel := context.WithTimeout(ctx, leadTimeout)
	defer cancel()
	stays := members.Voters[(slices.Index(members.Voters, r.self)+1)%len(members.Voters)]
	after, err := r.changeAtLeader(ctx, changeRequest{Group: id, Voters: members.Voters, Change: change{Fresh: stays}})
	return err == nil && slices.Equal(after.Voters, members.Voters)
}

// upsetsMove says that the job could take the learner which another voter is handing over to.
func (j job) upsetsMove() bool {
	return j.leave && !slices.Contains(j.members.Voters, j.Fresh) || j.dropsCopy
}

func (r *Repairer) noteLeaving(id group.ID) (done func()) {
	r.leaving.Store(id, true)
	return func() { r.leaving.Delete(id) }
}

func (r *Repairer) anotherLeaves(ctx context.Context, id group.ID, members group.Members) bool {
	others := slices.DeleteFunc(slices.Clone(members.Voters), func(voter peer.ID) bool { return voter == r.self || !r.isUp(voter) })
	return peer.FirstToAgree(ctx, others, leadTimeout, func(ctx context.Context, voter peer.ID) bool {
		leaves, _ := peer.Call[bool](ctx, r.Members.Peers, voter, leavesCall, id) // a wrong no only fails that one's swap
		return leaves
	}) != 0
}

func (r *Repairer) serveLeaves(_ context.Context, _ peer.ID, id group.ID) (bool, error) {
	_, leaves := r.leaving.Load(id)
	return leaves, nil
}

// planResuming finishes a move that gave way to a wake, once the stack has gone from here.
func (s *survey) planResuming(id group.ID, n *note, members group.Members, v voters) job {
	successor := s.successorIn(id, members.Learners)
	if stack, _ := directory.StackOf(id); !errors.Is(n.lastFailure, ErrInUse) || !s.isUp(successor) || !v.healthy() ||
		s.Use != nil && s.Use(stack) == RunsHere || s.hasLastedTooLong(n) {
		return job{}
	}
	return job{why: "finish a move", change: change{Old: s.self, Fresh: successor}, leave: true}
}
