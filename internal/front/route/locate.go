package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	// A wake takes a while on a healthy node too, and asking a second replica makes it
	// load the stack's log. So a late answer brings a ping first, and a hedge only
	// if the ping is late as well, or if the node has had patienceTime.
	pingAfter    = 50 * time.Millisecond
	pingTimeout  = 100 * time.Millisecond
	patienceTime = time.Second
	// detourAfter is how long a home that answers another replica may be silent to this node.
	detourAfter = 250 * time.Millisecond

	firstRetryGap = 10 * time.Millisecond
	maxRetryGap   = 250 * time.Millisecond
)

// Locate asks the app's replicas where it is served, which wakes it if ask says so.
// It tries until ctx ends, unless it meets an error that waiting cannot cure.
// The ID in ask is filled in.
func (r *Router) Locate(ctx context.Context, guess *Home, ask stack.Ask) (*Home, stack.Answer, error) {
	name, began := guess.ID.Name(), time.Now()
	var refusal error
	for gap := time.Duration(0); ; gap = min(max(2*gap, firstRetryGap), maxRetryGap) {
		ask.ID = guess.ID
		answer, from, err := r.askReplicas(ctx, guess, ask, began, &refusal)
		if err == nil {
			if from != answer.Node && !r.silences.Answers(ctx, answer.Node, detourAfter) {
				r.replicas.Detour(answer.Node, cmp.Or(answer.Via, from))
			}
			return r.remember(guess, answer), answer, nil
		}
		if !Passing(err) || !wait.For(ctx, gap) {
			if timedOut := ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded); timedOut && refusal != nil && !errors.Is(err, refusal) {
				err = fmt.Errorf("%w; before that, %s", err, refusal.Error())
			}
			return nil, stack.Answer{}, err
		}
		// The app may have moved, or been destroyed and made again.
		if fresh, lookupErr := r.Refresh(ctx, name); lookupErr == nil {
			guess = fresh
		} else if errors.Is(lookupErr, ErrNoApp) {
			return nil, stack.Answer{}, lookupErr
		}
	}
}

// Passing reports whether another replica, or a later try, may succeed where one
// failed with err. An overloaded node's refusal is final, so that it comes early.
func Passing(err error) bool {
	_, moved := errors.AsType[*stack.Elsewhere](err)
	return moved || errors.Is(err, peer.ErrUnreachable) || errors.Is(err, stack.ErrUnknown) ||
		errors.Is(err, stack.ErrUnavailable) && !errors.Is(err, pace.ErrBusy) && !errors.Is(err, stack.ErrForked) && !errors.Is(err, stack.ErrUnknownDomain) &&
			!errors.Is(err, stack.ErrSuspended)
}

func (r *Router) remember(guess *Home, answer stack.Answer) *Home {
	if answer.Node == guess.Node && (len(answer.Replicas) == 0 || slices.Equal(answer.Replicas, guess.Replicas)) {
		return guess
	}
	home := &Home{App: guess.App, Node: answer.Node, era: guess.era}
	if len(answer.Replicas) > 0 {
		home.Replicas = answer.Replicas
	}
	r.homes.Add(home.ID.Name(), home)
	return home
}

// askReplicas asks each replica at most once, the likely home first, and returns the
// first answer and who gave it. It keeps the last reason that a replica gave in refusal.
func (r *Router) askReplicas(ctx context.Context, guess *Home, ask stack.Ask, began time.Time, refusal *error) (stack.Answer, peer.ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		answer stack.Answer
		from   peer.ID
		err    error
	}
	unasked := append([]peer.ID{guess.Node}, slices.DeleteFunc(slices.Clone(guess.Replicas), func(id peer.ID) bool { return id == guess.Node })...)
	replies, stalled := make(chan reply, len(unasked)), make(chan struct{}, len(unasked))
	var failure error
	for waiting := 0; waiting > 0 || len(unasked) > 0; {
		if len(unasked) > 0 {
			node, ask := unasked[0], ask
			ask.Waited = time.Since(began)
			unasked, waiting = unasked[1:], waiting+1
			go func() {
				asking, answered := context.WithCancel(ctx)
				delay, silent := pingAfter, r.SeemsSilent(node)
				if silent {
					delay = 0
				}
				watchdog := time.AfterFunc(delay, func() {
					if silent || r.stalls(asking, node) {
						stalled <- struct{}{}
					}
				})
				answer, err := r.replicas.Locate(asking, node, ask)
				watchdog.Stop()
				answered()
				replies <- reply{answer, node, err}
			}()
		}
		select {
		case got := <-replies:
			if !Passing(got.err) {
				return got.answer, got.from, got.err
			}
			waiting, failure = waiting-1, got.err
			if errors.Is(failure, stack.ErrUnavailable) && ctx.Err() == nil && !errors.Is(failure, context.DeadlineExceeded) {
				*refusal = failure
			}
		case <-stalled:
		case <-ctx.Done():
			return stack.Answer{}, 0, fmt.Errorf("wait for %s: %w", guess.ID.Name(), ctx.Err())
		}
	}
	return stack.Answer{}, 0, failure
}

// SeemsSilent reports whether a node is listed as down, or has left a ping unanswered. It asks nobody.
func (r *Router) SeemsSilent(node peer.ID) bool {
	return r.silences.Exceeds(node, pingTimeout) || r.isDown != nil && r.isDown(node)
}

// stalls watches a node that has been asked, and reports true once it is time to ask
// another. It reports false when ctx ends.
func (r *Router) stalls(ctx context.Context, node peer.ID) bool {
	for asked := time.Now(); time.Since(asked) < patienceTime; {
		if !r.silences.Answers(ctx, node, pingTimeout) || !wait.For(ctx, pingAfter) {
			break
		}
	}
	return ctx.Err() == nil
}
