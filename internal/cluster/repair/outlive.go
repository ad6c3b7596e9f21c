package repair

import (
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
	"tidewell/internal/store/room"
)

// A pair needs both of its voters, where three would have done without either. So when one of the two is removed,
// has a disk that takes no writes, or loses its log in a change of members, the other goes on with the third. Nothing is lost.

const outliveCall, crampedCall = "repair.outlive", "repair.cramped"

var errNoBurden = errors.New("no voter holds it up for good")

// burdenOf is seats.View.Burden. Only the directory can keep a node that still runs from vouching for an old disk, so a shard waits for its disk.
func (r *Repairer) burdenOf(id group.ID, members group.Members, lost ...peer.ID) peer.ID {
	burden := r.Seats.Burden(members, lost...)
	if _, isShard := directory.ShardOf(id); isShard && !r.Members.Removed(burden) && !slices.Contains(lost, burden) {
		return 0
	}
	return burden
}

// heirOf returns the node that this one would go on with, or zero. One that may have no room for
// its copy is no better than a disk that is full, and follows only a node that is removed.
func (r *Repairer) heirOf(id group.ID, members group.Members, burden peer.ID) peer.ID {
	var dataBytes int64
	if stack, isStack := directory.StackOf(id); isStack && r.DataBytes != nil {
		dataBytes = r.DataBytes(stack)
	}
	lacksRoom := func(node peer.ID) bool {
		free := r.Members.LoadOf(node).FreeBytes
		return r.Seats(node).Disk != seats.Roomy || free > 0 && room.IsShort(dataBytes, free)
	}
	heir, isOpen := r.Seats.Heir(members, r.self, burden)
	if !isOpen && (heir == 0 || !lacksRoom(heir)) {
		return heir
	}
	self := []member.Node{r.Members.Self()}
	candidates := slices.DeleteFunc(r.Members.Neighbours(), func(n member.Neighbour) bool { return n.ID == burden || lacksRoom(n.ID) })
	fresh, ok := recruit(self, self, possiblePartners(self, candidates))
	if !ok && r.Members.Removed(burden) {
		return heir
	}
	return fresh.ID
}

// crampedPartner returns the other of a stack's pair, if that has found no room to catch up. Its disk need not be full: it gives back what it has fetched.
func (r *Repairer) crampedPartner(ctx context.Context, id group.ID, members group.Members) peer.ID {
	pair := seats.Pair(members)
	if _, isStack := directory.StackOf(id); !isStack || !slices.Contains(pair, r.self) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, leadTimeout)
	defer cancel()
	partner := pair[1-slices.Index(pair, r.self)]
	isCramped, _ := peer.Call[bool](ctx, r.Members.Peers, partner, crampedCall, id) // one that is silent is waited for
	if isCramped && r.Groups.CheckVoters(ctx, id) != nil {                          // the log may have brought it up to date since
		return partner
	}
	return 0
}

func (r *Repairer) serveCramped(_ context.Context, _ peer.ID, id group.ID) (bool, error) {
	return r.Groups.IsCramped(id), nil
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
	case burden == 0: // only asking shows a lost log, or a copy that does not fit
		isDue = (len(members.Outgoing) > 0 || n.failures > 0) && waited > s.ticks(seekTicks)
	case burden != s.self: // a disk may be full for just a moment
		isDue = (s.Members.Removed(burden) || waited > s.ticks(quietTicks)) && s.heirOf(id, members, burden) != 0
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
	if partner := r.burdenOf(id, members); partner != r.self && r.isUp(partner) {
		r.Members.Refresh(ctx, partner) // its disk may have been freed since the last probe
	}
	burden := r.burdenOf(id, members, standing.Lost...)
	if burden == 0 {
		burden = r.crampedPartner(ctx, id, members)
	}
	heir := r.heirOf(id, members, burden)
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go r.stopWithoutRoom(ctx, id, heir, stop)
	_, err = r.resume(ctx, id, heir)
	return err
}
