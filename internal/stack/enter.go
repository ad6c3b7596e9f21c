package stack

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/pace"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// A call to a disk that hangs cannot be interrupted, so those who wait for a step have limits of their own.
const (
	claimPatience    = claimTimeout + 2*withdrawPatience
	tearDownPatience = time.Second
	peekPatience     = 1500 * time.Millisecond
	thawPatience     = 20 * time.Second
)

var errStuck = errors.New("this node is stuck, perhaps on its disk")

// errSealing means that a session takes no more users, and that its successor will.
var errSealing = errors.New("the stack is going to sleep")

// enter returns a new user of the stack's session, starting that if there is
// none. If another node has taken the stack since epoch, or is to, the reply says which.
func (m *Manager) enter(ctx context.Context, ask Ask, epoch uint64) (*user, reply, error) {
	for asked := ask.arrival(); ; {
		s := m.session(ask.ID)
		if s == nil {
			state, err := m.stateFor(ctx, ask)
			if err != nil {
				return nil, reply{}, declined(err)
			}
			if state.Destroyed {
				return nil, reply{}, ErrDestroyed
			}
			if newer := m.newerThan(epoch, state); newer != nil {
				return nil, reply{Newer: newer}, nil
			}
			if !ask.isFor(state) {
				return nil, reply{}, ErrUnknownDomain
			}
			if vouches(state, ask) {
				return nil, reply{}, ErrHealthy
			}
			if got, err := m.offerBeforeBoot(ctx, ask, state); refusalOf(err) == 0 {
				return nil, got, err
			}
			if ask.Wake != "" { // before the claim, which spends the images
				if err := m.admitWake(ctx, ask.ID, state); err != nil {
					return nil, reply{}, err
				}
				if bytes := wakeBytes(ask, state); !m.Pace.PromiseMemory(string(ask.ID), bytes) {
					if got, err := m.findMemory(ctx, ask, max(epoch, state.Epoch), bytes); got != nil {
						return nil, *got, err
					}
					continue // the state may have changed meanwhile
				}
			}
			if s, err = m.startSession(ask, state); err != nil {
				return nil, reply{}, m.declineOnceCopied(ctx, ask.ID, asked)
			}
		}
		entered, err := s.enter(ctx, ask)
		if err == nil {
			return entered, reply{}, nil
		}
		if ctx.Err() != nil {
			return nil, reply{}, err
		}
		if !errors.Is(err, errSealing) && !errors.Is(err, ledger.ErrOutdated) {
			return nil, reply{}, m.declineUnlessCatchingUp(ask.ID, err)
		}
		if err := s.awaitEndUnlessOutpaced(ctx, ask.Route, asked); err != nil {
			return nil, reply{}, err
		}
	}
}

// admitWake refuses on a full disk only if no other node could take over.
func (m *Manager) admitWake(ctx context.Context, id app.ID, state ledger.State) error {
	if state.SleepsInImages() && len(m.otherReplicas(id)) == 0 && m.Pace.DiskIsFull() {
		return fmt.Errorf("%w: its disk is full", pace.ErrBusy)
	}
	return m.Pace.AdmitWake(ctx, string(id))
}

// runs reports whether the wanted part runs here, and is not about to sleep.
func (m *Manager) runs(ask Ask) bool {
	s := m.session(ask.ID)
	if s == nil {
		return false
	}
	instance := s.running()
	ending := s.turnstile.read().stage == saving || s.turnstile.heldUntil(ask.Route) != nil || s.ctx.Err() != nil
	return instance != nil && !ending && instance.Parts()[ask.Wake].State == app.Awake
}

// awaitEndUnlessOutpaced has a request that arrived at asked go elsewhere, if it is a slow disk that draws the sleep out.
func (s *session) awaitEndUnlessOutpaced(ctx context.Context, route string, asked time.Time) error {
	m := s.manager
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	defer m.onceOutpaced(ctx, home.Sealing, asked, m.otherReplicas(s.id), func() {
		giveUp(errOutpaced)
		s.end(errOutpaced)
	})()
	err := s.awaitEnd(ctx, route)
	if errors.Is(context.Cause(ctx), errOutpaced) {
		return declined(errors.Join(errLeaving, errOutpaced))
	}
	return err
}

// awaitEnd waits until the session has made way for the next, or takes users again. One that
// has left no images, and is stuck, is not worth waiting for: any replica can boot the stack.
func (s *session) awaitEnd(ctx context.Context, route string) error {
	lifted := s.turnstile.heldUntil(route)
	if lifted == nil && s.ctx.Err() == nil && s.claimErr == nil {
		return nil
	}
	select {
	case <-lifted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
	}
	if errors.Is(context.Cause(s.ctx), errAsleep) {
		return wait.On(ctx, s.done)
	}
	return declined(awaitBefore(ctx, s.done, time.Now().Add(tearDownPatience)))
}

// awaitReadable fails if the disk hangs on the state of a sleeping stack. This node would
// answer every ping meanwhile, so a replica that relays to it would wait for ever.
func (m *Manager) awaitReadable(ctx context.Context, id app.ID) error {
	if m.Active(id) {
		return nil
	}
	read := make(chan struct{})
	go func() {
		state, _ := m.Peek(id)              // its errors are met again
		m.Keeper.HasImages(id, state.State) // the answer is not needed yet, only that the disk gives one
		close(read)
	}()
	return awaitBefore(ctx, read, time.Now().Add(peekPatience))
}

// awaitBefore fails with errStuck at the deadline.
func awaitBefore(ctx context.Context, done <-chan struct{}, deadline time.Time) error {
	if wait.Closed(done) {
		return nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errStuck)
	defer cancel()
	if wait.On(ctx, done) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// enter adds a user once the epoch is ours. It cancels a sleep whose seal has not
// been proposed, and waits for the thaw.
func (s *session) enter(ctx context.Context, ask Ask) (*user, error) {
	if err := awaitBefore(ctx, s.claimed, s.began.Add(claimPatience)); errors.Is(err, errStuck) {
		return nil, fmt.Errorf("%w, or %w", ledger.ErrNoQuorum, err)
	} else if err != nil {
		return nil, errors.Join(ledger.ErrNoQuorum, err)
	}
	if s.claimErr != nil {
		return nil, s.claimErr
	}
	entered := &user{session: s, route: ask.Route, isVerb: ask.Wake == ""}
	interrupted, ok := s.turnstile.enter(entered)
	if ok && s.ctx.Err() != nil {
		entered.leave(true)
		ok = false
	}
	if !ok {
		failpoint.Hit("request.meets-sleep")
		return nil, errSealing
	}
	if interrupted != nil {
		interrupted.cancel(ErrSleepCancelled)
		failpoint.Hit("request.meets-sleep")
		if err := wait.On(ctx, interrupted.over); err != nil {
			entered.leave(false)
			return nil, err
		}
	}
	return entered, nil
}
