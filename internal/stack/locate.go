package stack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

const locateCall = "stack.locate"

// Ask says which stack is wanted, and for what.
type Ask struct {
	ID app.ID `cbor:"1,keyasint"`
	// Wake is the part that must run. Empty only looks for the stack's home.
	Wake app.Part `cbor:"2,keyasint,omitempty"`
	// Cause is shown by status as what woke the stack.
	Cause string `cbor:"3,keyasint,omitempty"`
	// Path is that of an HTTP request which only reads, and so may be a health check.
	Path string `cbor:"4,keyasint,omitempty"`
	// Waited is how long the request has been held. A repeated ask may find the wake
	// already done, and must still report it.
	Waited time.Duration `cbor:"5,keyasint,omitempty"`
	// Route is the method and path of any HTTP request.
	Route string `cbor:"6,keyasint,omitempty"`
	// Offered is the revision of a seal whose images no replica would wake for this ask.
	Offered uint64 `cbor:"7,keyasint,omitempty"`
	// IsVisit rules out that the request is a health check.
	IsVisit bool `cbor:"40,keyasint,omitempty"`
	// Domain, if set, is a host name that only a hint has led here. Unless the stack knows it, the Ask fails with ErrUnknownDomain.
	Domain string `cbor:"60,keyasint,omitempty"`
	// IfRunning makes Admit fail at once, and wake nothing, unless the part runs.
	IfRunning bool `cbor:"-"`

	isOffer bool // to a standby, which may decline it
}

func (a Ask) arrival() time.Time { return time.Now().Add(-a.Waited) }

// Answer says where a stack is.
type Answer struct {
	Node peer.ID `cbor:"1,keyasint"`
	// Ready says that the part runs there, and Health that it was left asleep
	// because the request is for its health path.
	Ready  bool `cbor:"2,keyasint,omitempty"`
	Health bool `cbor:"3,keyasint,omitempty"`
	// Wake and Timing are as Pass.Wake returns them, without the paging, which has yet to come.
	Wake     string    `cbor:"4,keyasint,omitempty"`
	Timing   string    `cbor:"5,keyasint,omitempty"`
	Replicas []peer.ID `cbor:"6,keyasint,omitempty"`
	// Via, if set, is the replica that reached Node when the one that was asked could not.
	Via peer.ID `cbor:"7,keyasint,omitempty"`
}

// view is a belief about who owns a stack.
type view struct {
	Epoch uint64  `cbor:"1,keyasint"`
	Owner peer.ID `cbor:"2,keyasint"`
}

// Locate runs Manager.Locate on a node.
func Locate(ctx context.Context, peers *peer.Transport, node peer.ID, ask Ask) (Answer, error) {
	return peer.Call[Answer](ctx, peers, node, locateCall, ask)
}

// Locate finds the stack's home and wakes the part there. Any replica can be
// asked, any number of times: it relays to the home, or finds a new one.
func (m *Manager) Locate(ctx context.Context, ask Ask) (Answer, error) {
	here := func(ask Ask, epoch uint64) (reply, error) { return m.serveHere(ctx, ask, epoch) }
	return m.follow(ctx, search{Ask: ask, here: here, claims: ask.Wake != ""})
}

// search is an Ask on the replica that looks for its home.
type search struct {
	Ask
	// here serves it once this node is to be the home, and claims says whether that takes the stack.
	here   func(ask Ask, epoch uint64) (reply, error)
	claims bool
}

// follow goes after the stack's owner.
func (m *Manager) follow(ctx context.Context, s search) (Answer, error) {
	state, err := m.Peek(s.ID)
	if errors.Is(err, ErrUnknown) {
		return Answer{}, err
	}
	for believed := (view{state.Epoch, state.Owner}); ctx.Err() == nil; {
		switch got, err := m.askInTurn(ctx, s, believed, state.State); {
		case errors.Is(err, errCutOff):
			// A claim would wait for a quorum too, and then take the stack from an owner that was well all along.
			if _, err := m.Confirmed(ctx, s.ID); err != nil {
				return Answer{}, err
			}
			wait.For(ctx, probeAfter)
		case err != nil || got.Newer == nil:
			return got.Answer, Unavailable(err)
		default:
			believed = *got.Newer
		}
		state, _ = m.Peek(s.ID)
		state.Open = state.Open || state.Epoch != believed.Epoch
	}
	return Answer{}, Unavailable(ctx.Err())
}

// askInTurn tries the believed owner, then the replicas that would make a better
// home than this one, and then this one.
func (m *Manager) askInTurn(ctx context.Context, s search, believed view, state ledger.State) (reply, error) {
	others := func() []peer.ID { // anew each time: a save may hold the ask while a replica joins, and gets the images
		return slices.DeleteFunc(m.otherReplicas(s.ID), func(id peer.ID) bool { return id == believed.Owner })
	}
	request := relay{Ask: s.Ask, Epoch: believed.Epoch}
	unwitnessed := false // the owner is silent, and no other replica has found the same

	if believed.Owner != m.self && believed.Owner != 0 {
		hasImages := m.Keeper.HasImages(s.ID, state)
		// A replica that has missed the owner's epoch may have missed its joining too.
		if slices.Contains(m.Replicas(s.ID), believed.Owner) || believed.Epoch > state.Epoch {
			got, err := m.askOwner(ctx, believed.Owner, others(), request, state.Open, hasImages)
			if !passedOver(err) {
				return got, err
			}
			unwitnessed = errors.Is(err, peer.ErrUnreachable)
			if errors.Is(err, errLeaving) { // it may have sealed the stack meanwhile
				state, _ = m.current(ctx, s.ID)
				hasImages = m.Keeper.HasImages(s.ID, state)
			}
		}
		if !hasImages && unwitnessed && s.Wake != "" {
			return reply{}, errCutOff
		}
		if !hasImages { // a deploy wakes no part by name, but needs them as well
			if got, err := m.relayToBest(ctx, others(), &request, m.self); !passedOver(err) {
				return got, err
			} else if unwitnessed && s.claims && errors.Is(err, peer.ErrUnreachable) {
				return reply{}, errCutOff
			}
		}
	}
	got, err := s.here(request.Ask, believed.Epoch)
	if !passedOver(err) || s.Wake == "" && !errors.Is(err, errLeaving) {
		return got, err
	}
	if unwitnessed && s.Wake != "" { // the images that are here excused that, and the next home has none
		if got, otherErr := m.askAround(ctx, believed.Owner, others(), request, false, patienceAsleep); !passedOver(otherErr) {
			return got, otherErr
		} else if errors.Is(otherErr, peer.ErrUnreachable) {
			return reply{}, err
		}
	}
	next := others()
	if behind := (*group.Behind)(nil); errors.As(err, &behind) {
		next = []peer.ID{behind.Node}
	}
	if got, otherErr := m.relayToBest(ctx, next, &request, 0); !passedOver(otherErr) {
		return got, otherErr
	}
	return reply{}, err
}

// serveHere answers an Ask on this node, unless another has taken the stack since epoch.
func (m *Manager) serveHere(ctx context.Context, ask Ask, epoch uint64) (reply, error) {
	if ask.Wake == "" {
		if m.hasLeft(ask.ID) {
			return reply{}, m.declineOnceCopied(ctx, ask.ID, ask.arrival())
		}
		state, err := m.current(ctx, ask.ID)
		if err != nil {
			return reply{}, declined(err)
		}
		return reply{m.answerHere(ask.ID), m.newerThan(epoch, state)}, m.declineWithoutImages(ctx, ask.ID, state)
	}
	if got, err := m.offerToStandby(ctx, ask, epoch, m.Pace.WakeDelay); !passedOver(err) {
		return got, err
	}
	return m.wakeHere(ctx, ask, epoch)
}

func (m *Manager) answerHere(id app.ID) Answer { return Answer{Node: m.self, Replicas: m.Replicas(id)} }

func (m *Manager) wakeHere(ctx context.Context, ask Ask, epoch uint64) (reply, error) {
	answer := m.answerHere(ask.ID)
	pass, got, err := m.admit(ctx, ask, epoch, false)
	if errors.Is(err, ErrHealthy) {
		answer.Health = true
		return reply{Answer: answer}, nil
	}
	if pass == nil {
		return got, err
	}
	defer pass.leave()
	pass.session.turnstile.expect()
	answer.Ready = true
	answer.Wake, answer.Timing = pass.session.trace(pass.instance).headers(pass.asked)
	return reply{Answer: answer}, nil
}

func (m *Manager) newerThan(epoch uint64, state ledger.State) *view {
	if state.Epoch > epoch && state.Owner != m.self {
		return &view{state.Epoch, state.Owner}
	}
	return nil
}

func declined(err error) error {
	if err == nil || errors.Is(err, ErrUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", errDeclined, err)
}
