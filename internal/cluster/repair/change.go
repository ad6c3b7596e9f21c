package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/wait"
)

const (
	changeCall  = "repair.change"
	turnCall    = "repair.turn"
	leadTimeout = 5 * time.Second
	// jobTimeout only frees a slot that is stuck. It allows for a large, paced copy.
	jobTimeout = time.Hour
)

var errOutdated = errors.New("the group's members have changed meanwhile")

type changeRequest struct {
	Group  group.ID  `cbor:"1,keyasint"`
	Voters []peer.ID `cbor:"2,keyasint"` // the condition
	Change change    `cbor:"3,keyasint"`
	// Index, if set, is part of the condition.
	Index uint64 `cbor:"4,keyasint,omitempty"`
	// OnlyTrains leaves Change.Fresh a learner that has caught up.
	OnlyTrains bool `cbor:"5,keyasint,omitempty"`
}

// isSecondHalf reports whether the node that is to be demoted has lost its vote already.
func (req changeRequest) isSecondHalf() bool {
	return req.Change.isDemotion() && !slices.Contains(req.Voters, req.Change.Old)
}

func (r *Repairer) run(ctx context.Context, id group.ID, j job) (err error) {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	if j.askMovers {
		return r.confirmNoMover(ctx, id, j.members)
	}
	defer func() {
		if _, isStack := directory.StackOf(id); isStack && (j.seek || err != nil) {
			_ = r.dropIfDestroyed(ctx, id) // the job comes up again
		}
	}()
	members := j.members
	if j.seek {
		return r.seekMembers(ctx, id, members)
	}
	if j.outlive {
		return r.outlive(ctx, id)
	}
	if j.leave {
		defer r.noteLeaving(id)()
	}
	if j.upsetsMove() && r.anotherLeaves(ctx, id, members) {
		return errMayBeMoving
	}
	if fresh, known := r.Members.Get(j.Fresh); known && !j.anyFit && !slices.Contains(members.Voters, j.Fresh) {
		// A volume that cannot be read here must not keep another replica's from being copied.
		if err := r.checkFit(ctx, id, fresh); errors.As(err, new(misfit)) {
			return err
		}
	}
	if _, isStack := directory.StackOf(id); isStack && !r.Members.Self().Draining && !j.isUrgent {
		r.makeWay(ctx, id, j.Fresh)
	}
	if err := r.supply(ctx, id, j.Fresh); err != nil {
		return err
	}
	if j.Fresh != 0 && !slices.Contains(members.Voters, j.Fresh) {
		var stop context.CancelCauseFunc
		ctx, stop = context.WithCancelCause(ctx)
		defer stop(nil)
		go r.stopWithoutRoom(ctx, id, j.Fresh, func() { stop(refusal{fmt.Errorf("%s has no room for it", r.nameOf(j.Fresh))}) })
		if slices.Contains(members.Learners, j.Old) {
			go r.stopOnReturn(ctx, j.Old, func() { stop(fmt.Errorf("%s is back", r.nameOf(j.Old))) })
		}
	}
	switch {
	case j.leave:
		r.Reserve.Spend()
		if members, err = r.leave(ctx, id, members, j.Fresh); errors.Is(err, ErrInUse) && j.instead != 0 {
			j.why, j.change = "leave a stack where it is in use", change{Old: j.instead}
			members, err = r.changeAtLeader(ctx, changeRequest{Group: id, Voters: members.Voters, Change: j.change})
		}
	case j.change != change{}:
		members, err = r.changeAtLeader(ctx, changeRequest{Group: id, Voters: members.Voters, Change: j.change})
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if shard, ok := directory.ShardOf(id); ok {
		r.Directory.Announce(shard, members)
		return nil
	}
	stack, _ := directory.StackOf(id)
	if j.change != (change{}) {
		r.Logger.Info("moved a replica", "app", stack.Name(), "why", j.why, "from", r.nameOf(j.Old), "to", r.nameOf(j.Fresh))
	}
	return r.Directory.SetReplicas(ctx, stack, members)
}

// makeWay waits for the wakes at both ends. The receiver is last: after a loss in one zone, all copies go to the rest of that zone.
func (r *Repairer) makeWay(ctx context.Context, id group.ID, to peer.ID) {
	if r.MakeWay != nil {
		r.MakeWay(ctx, string(id))
	}
	if r.AwaitCopy == nil || to == 0 || to == r.self {
		return
	}
	var bytes int64
	if stack, _ := directory.StackOf(id); r.DataBytes != nil {
		bytes = r.DataBytes(stack)
	}
	r.AwaitCopy(ctx, bytes)
	ctx, stop := r.whileAnswering(ctx, to)
	defer stop()
	_, _ = peer.Call[struct{}](ctx, r.Members.Peers, to, turnCall, bytes) // an earlier release has no turns
}

func (r *Repairer) serveTurn(ctx context.Context, _ peer.ID, bytes int64) (struct{}, error) {
	if r.AwaitCopy != nil {
		r.AwaitCopy(ctx, bytes)
	}
	return struct{}{}, nil
}

func (r *Repairer) isUp(id peer.ID) bool {
	n, known := r.Members.Get(id)
	return known && n.Health == member.Up
}

func (r *Repairer) nameOf(id peer.ID) string {
	if id == 0 {
		return "-"
	}
	return r.Members.Name(id)
}

func (r *Repairer) supply(ctx context.Context, id group.ID, to peer.ID) error {
	stack, isStack := directory.StackOf(id)
	if !isStack || to == 0 || to == r.self || r.Supply == nil {
		return nil
	}
	answering, stop := r.whileAnswering(ctx, to)
	defer stop()
	if err := r.Supply(answering, stack, to); err != nil {
		if answering.Err() != nil && ctx.Err() == nil {
			err = peer.ErrUnreachable
		}
		return refusal{fmt.Errorf("supply %s: %w", r.nameOf(to), err)}
	}
	return nil
}

// changeAtLeader leaves the lead where it is, as an awake stack depends on it.
func (r *Repairer) changeAtLeader(ctx context.Context, req changeRequest) (group.Members, error) {
	g, err := r.Groups.Open(req.Group)
	if err != nil {
		return group.Members{}, err
	}
	defer g.Close()
	findCtx, cancel := context.WithTimeout(ctx, leadTimeout)
	defer cancel()
	leader, err := g.FindLeader(findCtx, slices.DeleteFunc(slices.Clone(req.Voters), r.isUp)...)
	if err != nil {
		return group.Members{}, fmt.Errorf("find leader: %w", err)
	}
	if leader == 0 {
		leader = r.self
		if latest := g.Leader(); r.isUp(latest) && slices.Contains(req.Voters, latest) {
			leader = latest // it may have been elected while the others were asked
		}
		leader = r.donor(leader, req.Voters)
	}
	return peer.Call[group.Members](ctx, r.Members.Peers, leader, changeCall, req)
}

func (r *Repairer) serveChange(ctx context.Context, _ peer.ID, req changeRequest) (group.Members, error) {
	g, err := r.Groups.Open(req.Group)
	if err != nil {
		return group.Members{}, err
	}
	defer g.Close()
	leadCtx, cancel := context.WithTimeout(ctx, leadTimeout)
	defer cancel()
	if err := g.Lead(leadCtx); err != nil {
		return group.Members{}, fmt.Errorf("lead group: %w", err)
	}
	if now := g.Members(); !slices.Equal(now.Voters, req.Voters) || req.Index != 0 && now.Index != req.Index {
		return group.Members{}, errOutdated
	}
	ctx, stop := r.whileAnswering(ctx, req.Change.Fresh)
	defer stop()
	go r.stopWithoutQuorum(ctx, req.Group, g.Members(), stop)
	if req.Change.isDemotion() {
		defer time.AfterFunc(demotionTimeout, stop).Stop()
	}
	if req.isSecondHalf() && slices.Contains(g.Members().Learners, req.Change.Old) {
		return g.Members(), nil // the first try has got there after all
	}
	if req.OnlyTrains {
		err := g.Train(ctx, req.Change.Fresh)
		return g.Members(), err
	}
	if err := g.Replace(ctx, req.Change.Old, req.Change.Fresh); err != nil {
		return group.Members{}, fmt.Errorf("replace member: %w", err)
	}
	if req.Change.KeepsPlace {
		failpoint.Hit("repair.demoted")
		ctx, cancel := context.WithTimeout(r.ctx, demotionTimeout) // whether or not the caller still waits
		defer cancel()
		if err := g.Enrol(ctx, req.Change.Old); err != nil {
			return group.Members{}, err
		}
	}
	return g.Members(), nil
}

// stopWithoutQuorum frees the slot of a change that cannot commit, for groups that can still be saved.
func (r *Repairer) stopWithoutQuorum(ctx context.Context, id group.ID, members group.Members, stop context.CancelFunc) {
	for wait.For(ctx, r.Tick) {
		if !(wal.Members{Voters: members.Voters}).Quorum(r.isUp) || len(members.Learners) > 0 && r.burdenOf(id, members) != 0 {
			stop()
		}
	}
}

// whileAnswering returns a context that ends if a node, unless zero, goes silent.
func (r *Repairer) whileAnswering(ctx context.Context, id peer.ID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if id != 0 {
		gone, stop := r.Members.Peers.Watch(id)
		go func() {
			defer stop()
			defer cancel()
			select {
			case <-gone:
			case <-ctx.Done():
			}
		}()
	}
	return ctx, cancel
}
