package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// A pair needs both of its voters, where three would have done without either. So when one of the two is removed,
// has a disk that takes no writes, or loses its log in a change of members, the other goes on with the third. Nothing is lost.

const outliveCall = "repair.outlive"

var errNoBurden = errors.New("no voter holds it up for good")

// burdenOf is seats.View.Burden. Only the directory can keep a node that still runs from vouching for an old disk, so a shard waits for its disk.
func (r *Repairer) burdenOf(id group.ID, members group.Members, lost ...peer.ID) peer.ID {
	burden := r.Seats.Burden(members, lost...)
	if _, isShard := directory.ShardOf(id); isShard && !r.Members.Removed(burden) && !slices.Contains(lost, burden) {
		return 0
	}
	return burden
}

// heirOf returns the node that this one would go on with, or zero.
func (r *Repairer) heirOf(members group.Members, burden peer.ID) peer.ID {
	heir, isOpen := r.Seats.Heir(members, r.self, burden)
	if !isOpen && (heir == 0 || r.Seats(heir).Disk == seats.Roomy) {
		return heir
	}
	self := []member.Node{r.Members.Self()}
	candidates := slices.DeleteFunc(possiblePartners(self, r.Members.Neighbours()), func(n member.Node) bool {
		return n.ID == burden || r.Seats(n.ID).Disk != seats.Roomy
	})
	fresh, _ := recruit(self, self, candidates)
	return cmp.Or(fresh.ID, heir)
}

// holdUp is what may keep a pair from committing.
type holdUp struct {
	membersIndex uint64
	burden       peer.ID
}

// planOutliving needs no quorum.
func (s *survey) planOutliving(id group.ID, n *note, members group.Members) job {
	if seats.Pair(members) == nil || !slices.Contains(slices.Concat(members.Voters, members.Leaving), s.self) {
		return job{}
	}
	if _, isShard := directory.ShardOf(id); isShard && slices.ContainsFunc(members.Learners, s.isUp) {
		s.Reserve.Spend() // on a full disk, for the entries that give the third its vote
	}
	burden := s.burdenOf(id, members)
	if now := (holdUp{members.Index, burden}); n.holdUp != now {
		n.holdUp, n.heldUpSince = now, time.Now()
	}
	s.unsettled = s.unsettled || burden != 0 || len(members.Outgoing) > 0
	var isDue bool
	switch waited := time.Since(n.heldUpSince); {
	case burden == 0: // only asking shows a lost log
		isDue = len(members.Outgoing) > 0 && waited > s.ticks(seekTicks)
	case burden != s.self: // a disk may be full for just a moment
		isDue = (s.Members.Removed(burden) || waited > s.ticks(quietTicks)) && s.heirOf(members, burden) != 0
	}
	if isDue {
		return job{why: "go on without a voter", members: members, outlive: true}
	}
	return job{}
}

func (r *Repairer) serveOutlive(ctx context.Context, _ peer.ID, id group.ID) (struct{}, error) {
	return struct{}{}, r.outlive(ctx, id)
}

func (r *Repairer) outlive(ctx context.Context, id group.ID) error {
	standing, err := r.Groups.Consult(ctx, id, func(node peer.ID) bool { return !r.isUp(node) })
	if err != nil {
		return err
	}
	members := group.MembersOf(standing.Members)
	burden := r.burdenOf(id, members, standing.Lost...)
	heir := r.heirOf(members, burden)
	if burden == 0 || burden == r.self || heir == 0 || !standing.Whole {
		return errNoBurden
	}
	// The census has the others save the removals, so that none goes on with a node that is removed and still runs.
	others := slices.DeleteFunc(standing.Members.All(), func(node peer.ID) bool { return node == r.self || !r.isUp(node) })
	if found, err := r.takeCensus(ctx, others, id); err != nil || len(found.silent) > 0 {
		return errors.Join(err, r.errAwaited(found.silent))
	}
	var unfit []peer.ID
	if !r.Members.Removed(burden) {
		unfit = []peer.ID{burden}
	}
	if slices.Contains(standing.Lost, burden) {
		if err := r.forsake(ctx, id, unfit); err != nil {
			return err
		}
	}
	if err := r.Groups.Outlive(id, heir, unfit...); err != nil {
		return err
	}
	r.Logger.Info("went on without a voter, with every write", "group", id, "without", r.nameOf(burden), "with", r.nameOf(heir))
	failpoint.Hit("repair.outlived")
	_, err = r.resume(ctx, id, heir)
	return err
}
