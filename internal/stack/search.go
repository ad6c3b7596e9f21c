package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// serving serves an Ask once this node is to be the home, unless another has taken the stack since epoch.
type serving func(ask Ask, epoch uint64) (reply, error)

// search carries out what package home decides, for one believed owner after another.
func (m *Manager) search(ctx context.Context, ask Ask, want home.Want, here serving) (Answer, error) {
	state, err := m.Peek(ask.ID)
	if errors.Is(err, ErrUnknown) {
		return Answer{}, err
	}
	ask.searchBegan = time.Now().Add(-ask.Searched)
	for believed := (view{state.Epoch, state.Owner}); ctx.Err() == nil; state, _ = m.Peek(ask.ID) {
		got, err := m.searchFrom(ctx, believed, state.State, ask, want, here)
		if err != nil || got.Newer == nil {
			return got.Answer, Unavailable(err)
		}
		believed = *got.Newer
	}
	return Answer{}, Unavailable(ctx.Err())
}

// searchFrom replies with a view if the search is to begin anew.
func (m *Manager) searchFrom(ctx context.Context, believed view, state ledger.State, ask Ask, want home.Want, here serving) (got reply, err error) {
	facts := home.Facts{Want: want, Self: m.self, Owner: believed.Owner, Hearsay: believed.Epoch > state.Epoch, Sealed: !state.Open && state.Epoch == believed.Epoch}
	facts.HasImages = m.holdsSealOf(believed, ask.ID, state)
	var tried home.Tried
	var refusal error
	wasLearner := m.isLearner(ask.ID) // it may become the holder while it asks the others
	for {
		facts.Replicas, facts.Successors = m.Replicas(ask.ID), m.successors(ask.ID) // anew each time: a save may hold the ask while a replica joins, and gets the images
		move := home.Next(facts, tried)
		switch move.Step {
		case home.Refuse:
			return reply{}, refusal
		case home.AwaitQuorum: // a claim would wait for one too, and then take the stack from an owner that was well all along
			if _, err = m.Confirmed(ctx, ask.ID); err == nil {
				wait.For(ctx, probeAfter)
			}
			return reply{Newer: &believed}, err
		case home.CatchUp:
			state, _ = m.current(ctx, ask.ID)
			facts.HasImages, err = m.Keeper.HasImages(ask.ID, state), errDeclined
		case home.ServeHere:
			got, err = here(ask.timed(), believed.Epoch)
			if behind, is := errors.AsType[*group.Behind](err); is {
				facts.Ahead = behind.Node
			}
			refusal = err
		default:
			var silent bool
			got, silent, err = m.askBeside(ctx, relay{Ask: ask, Epoch: believed.Epoch}, state, move)
			ask.OwnerSilent = ask.OwnerSilent || silent && move.Step == home.AskOwner
		}
		if tried[move.Step] = refusalOf(err); tried[move.Step] == 0 {
			return got, err
		}
		if tried[move.Step] == home.Waiting {
			refusal = err
		} else if tried[move.Step] == home.Leaving {
			ask.HandedOver = true
		} else if len(move.Rounds) > 0 && move.Rounds[0].NamesSeal && !wasLearner {
			ask.Offered = state.Revision
		}
		state, facts.Sealed = m.peekSeal(ask.ID)
		facts.HasImages = facts.HasImages || m.holdsSealOf(believed, ask.ID, state) // they may have come during the step
	}
}

// holdsSealOf reports whether another owner's epoch has ended in images that are here.
func (m *Manager) holdsSealOf(owner view, id app.ID, state ledger.State) bool {
	return !state.Open && state.Epoch == owner.Epoch && owner.Owner != m.self && m.Keeper.HasImages(id, state)
}

func (m *Manager) peekSeal(id app.ID) (_ ledger.State, sealed bool) {
	state, err := m.Peek(id)
	return state.State, err == nil && !state.Open
}

// askBeside takes a move's rounds, and those that go around a silent owner beside them. Silent is about the former.
func (m *Manager) askBeside(ctx context.Context, request relay, state ledger.State, move home.Move) (got reply, silent bool, err error) {
	if len(move.Around) == 0 {
		got, err = m.askRounds(ctx, request, state, move.Rounds...)
		return got, refusalOf(err) == home.Silent, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	direct, giveWay := context.WithCancel(ctx)
	defer giveWay()
	var around reply
	aroundErr := make(chan error, 1)
	go func() {
		m.awaitSilence(watching, move.Rounds[0].Nodes[0], home.PatienceWithImage)
		err := ctx.Err()
		if err == nil {
			around, err = m.askRounds(ctx, request, state, move.Around...)
		}
		if aroundErr <- err; refusalOf(err) == 0 {
			giveWay()
		}
	}()
	got, err = m.askRounds(direct, request, state, move.Rounds...)
	if err == nil || refusalOf(err) != home.Silent && direct.Err() == nil {
		cancel() // before the watch ends, so that nobody else is asked
		return got, false, err
	}
	stopWatching()
	err = <-aroundErr
	return around, true, err
}
