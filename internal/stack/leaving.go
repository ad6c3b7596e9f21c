package stack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/engine/image"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

const handsOverCall = "stack.hands-over"

// ErrInUse means that a stack was not handed over because it is awake here.
var ErrInUse = life.ErrInUse

// HandOver puts the stack to sleep if it is awake here, and copies the images that are here to the given node, among the members of that index.
// The stack then stays away until ctx ends, and for two minutes more. If it fails, the stack may run here again.
func (m *Manager) HandOver(ctx context.Context, id app.ID, to peer.ID, membersIndex uint64) error {
	return m.Cede(ctx, id, Succession{To: to, Members: membersIndex})
}

// Succession says who takes over from this node's replica.
type Succession struct {
	To      peer.ID
	Members uint64 // their index
	// IfAsleep is for a move that can wait. It ends nothing, and fails with ErrInUse.
	// The stack may wake here until the images are copied, so no request is held for that.
	IfAsleep bool
	// Swap, if set, follows the copy, and gives To this node's vote. Requests that no other voter could wake from images are held until then.
	Swap func() error
}

// Unsettled is the failure of a Swap that may yet take effect. The stack stays away, since it would lose its memory here.
type Unsettled struct{ Err error }

func (u Unsettled) Error() string { return u.Err.Error() }
func (u Unsettled) Unwrap() error { return u.Err }

// Cede is HandOver before the loss of this node's replica.
func (m *Manager) Cede(ctx context.Context, id app.ID, s Succession) error {
	how := life.Order{Force: life.Insist, Draft: true, Members: s.Members}
	if s.IfAsleep {
		if m.Active(id) {
			return ErrInUse
		} else if err := cmp.Or(m.Keeper.AwaitUpkeep(ctx, id), m.passImagesOn(ctx, id, s.To)); err != nil && !m.Active(id) {
			return err
		}
		how = life.Order{Force: life.IfAsleep, Members: s.Members}
	}
	order, err := m.keepAway(ctx, id, s.To, how, s.Swap)
	if err == nil || errors.As(err, new(Unsettled)) {
		context.AfterFunc(ctx, func() { order.resident.tell(life.DrainEnded{Order: order.id}) })
	}
	return err
}

// GiveWay is HandOver for a node that keeps its replica. The stack may run here again once it has had another home.
func (m *Manager) GiveWay(ctx context.Context, id app.ID, to peer.ID) error {
	return m.giveWay(ctx, id, to, life.Order{Force: life.Insist, Draft: true})
}

func (m *Manager) giveWay(ctx context.Context, id app.ID, to peer.ID, how life.Order) error {
	members, err := m.Groups.Members(directory.GroupID(id))
	if err != nil {
		return err
	}
	how.Members = members.Index
	order, err := m.keepAway(ctx, id, to, how, nil)
	if err != nil {
		return err
	}
	m.background.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, life.LeaveWithin)
		defer cancel()
		for wait.For(ctx, compareEvery) {
			if state, err := m.Peek(id); err == nil && state.Owner != m.self {
				break
			}
		}
		order.resident.tell(life.Recalled{Order: order.id})
	})
	return nil
}

// keepAway returns once the stack sleeps, the node has its images and swap, if set, has followed.
// The order, which it closes, then keeps the stack from starting here.
func (m *Manager) keepAway(ctx context.Context, id app.ID, to peer.ID, how life.Order, swap func() error) (placedOrder, error) {
	how.HandOver = true
	relax, wasAwake := func() {}, m.Active(id)
	if how.Force != life.IfAsleep && wasAwake {
		relax = m.Pace.Hurry(string(id))
	}
	r := m.lock(id)
	order := r.place(ctx, how)
	r.unlock()
	defer order.close()
	if err := order.await(ctx); err != nil {
		relax()
		return order, err
	}
	err := m.Keeper.AwaitUpkeep(ctx, id)
	state, _ := m.Peek(id)
	justCopied := wasAwake && m.Keeper.StandbyOf(id, state.State) == to // and held requests may be waking it
	if relax(); err == nil && !justCopied {
		err = m.passImagesOn(ctx, id, to)
	}
	if err == nil && swap != nil {
		if m.phase(id) != life.Copying {
			err = life.ErrTakenBack
		} else if err = swap(); err == nil || errors.As(err, new(Unsettled)) {
			r.tell(life.Copied{Order: order.id})
			return order, err // the order may have gone with the replica
		}
	}
	r.tell(life.Copied{Order: order.id, Err: err})
	return order, order.await(ctx)
}

func (m *Manager) passImagesOn(ctx context.Context, id app.ID, to peer.ID) error {
	state, err := m.Peek(id)
	if err != nil || !m.Keeper.HasImages(id, state.State) {
		return err
	}
	err = m.Keeper.Push(ctx, id, state.State, to)
	if errors.Is(err, image.ErrUnusable) { // and no other copy has mended it, so staying would keep nothing
		m.Logger.Warn("a damaged image was not handed over", "stack", id, "error", err)
		return nil
	}
	return err
}

// successors returns the learners that may be taking the place of a voter, and so may have the images.
func (m *Manager) successors(id app.ID) []peer.ID {
	return slices.DeleteFunc(slices.Clone(m.Learners(id)), func(node peer.ID) bool { return node == m.self || m.isListedDown(node) })
}

func (m *Manager) isLearner(id app.ID) bool { return slices.Contains(m.Learners(id), m.self) }

// awaitVote is for a successor that would wake the stack. The others may hear of the swap before it does.
func (m *Manager) awaitVote(ctx context.Context, id app.ID) error {
	ctx, cancel := context.WithTimeout(ctx, home.PatienceAsleep)
	defer cancel()
	for m.isLearner(id) {
		if !wait.For(ctx, 2*time.Millisecond) {
			return errDeclined
		}
	}
	return nil
}

// TakesCopies reports whether the stack's images would be of use here: it does not run here, and may.
func (m *Manager) TakesCopies(id app.ID) bool { return m.phase(id) == life.Asleep }

func (m *Manager) hasLeft(id app.ID) bool { return m.phase(id).HasLeft() }

// Tend follows a change of the stack's replicas: this node may be back among them, and the standby gone.
func (m *Manager) Tend(ctx context.Context, id app.ID) {
	if members, _ := m.Groups.Members(directory.GroupID(id)); slices.Contains(members.Voters, m.self) {
		m.tell(id, life.Rejoined{Members: members.Index})
	}
	m.Keeper.Tend(ctx, id)
}

// declineOnceCopied turns an ask away, but not before another replica has the images to serve it with.
func (m *Manager) declineOnceCopied(ctx context.Context, id app.ID) error {
	defer m.Pace.Hurry(string(id))()
	return declined(errors.Join(errLeaving, m.Keeper.AwaitCopy(ctx, id), m.awaitHandOversCopy(ctx, id)))
}

// awaitHandOversCopy waits only until some replica would wake the stack from images.
// The other holder, be that the standby or the home, may be away, or leaving too.
func (m *Manager) awaitHandOversCopy(ctx context.Context, id app.ID) error {
	if m.phase(id) != life.Copying {
		return nil
	}
	state, _ := m.Peek(id)
	if !m.Keeper.HasImages(id, state.State) {
		return nil
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		if m.Keeper.FindHolder(waiting, id, state.State) != 0 {
			stop()
		}
	}()
	m.awaitPhaseAfter(waiting, id, life.Copying)
	return ctx.Err()
}

// HandsOver reports whether one of the replicas holds the stack's requests for a planned hand-over,
// after which they can be expected to get through: the app has been up, and the stack has a quorum.
func (m *Manager) HandsOver(ctx context.Context, id app.ID, replicas []peer.ID) bool {
	return peer.FirstToAgree(ctx, replicas, home.PatienceAsleep, func(ctx context.Context, node peer.ID) bool {
		does, _ := peer.Call[bool](ctx, m.Peers, node, handsOverCall, id)
		return does
	}) != 0
}

func (m *Manager) serveHandsOver(ctx context.Context, _ peer.ID, id app.ID) (bool, error) {
	if m.viewOf(id).Moves { // a move keeps to the usual deadline
		return false, nil
	} else if s := m.session(id); s != nil {
		if s.wakesHandedImages() {
			_, err := m.Confirmed(ctx, id)
			return err == nil, err
		} else if !s.view().Evicting || !s.hasHadApp() {
			return false, nil
		} else if s.Tenure().Confirm(ctx) == nil { // else its own seal may have ended the tenure
			return true, nil
		}
	} else if phase := m.phase(id); phase != life.Copying && (phase != life.Away || !m.Keeper.IsCopying(id)) {
		return false, nil
	}
	state, err := m.Confirmed(ctx, id)
	return err == nil && !state.Open && state.HasImage(app.Web), err
}

// wakesHandedImages reports whether this is a hand-over's last step, for which the others may have left little time.
// It is over once the app has failed to start.
func (s *session) wakesHandedImages() bool {
	m := s.manager
	if web := m.Part(s.ID, app.Web); web.Failure != "" && !web.TurnedAway {
		return false
	}
	return s.handedOver && !s.answered.Load() && !m.runs(Ask{ID: s.ID, Wake: app.Web}) && s.Before.HasImage(app.Web) && m.Keeper.HasImages(s.ID, s.Before)
}

func (s *session) hasHadApp() bool {
	instance := s.Running()
	return s.Before.HasImage(app.Web) || instance != nil && instance.Parts()[app.Web].Origin != ""
}
