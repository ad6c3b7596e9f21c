package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/pace"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// ErrSleepCancelled means that the stack stayed awake because it is in use.
var ErrSleepCancelled = errors.New("a request cancelled the sleep")

// ErrKeysLost means that a stack sleeps, but without what was in its cache.
var ErrKeysLost = errors.New("the app is asleep, but its cache could not be kept")

var errAsleep = errors.New("the stack is asleep")

const (
	// vacateTimeout is how long an ordered sleep waits for open requests to end.
	vacateTimeout = 10 * time.Second
	// A stack that would not sleep is looked at again after its idle time, within these bounds.
	minRecheck, maxRecheck = 100 * time.Millisecond, 30 * time.Second
)

// sleepAsk orders a sleep. With evict, no request cancels it: see vacate.
type sleepAsk struct {
	evict  bool
	by     cutoff
	result chan error
}

// Sleep puts the stack to sleep now, and returns once it is sealed and its
// processes are gone.
func (m *Manager) Sleep(ctx context.Context, id app.ID) error {
	if s := m.session(id); s != nil {
		return cmp.Or(s.orderSleep(ctx, sleepAsk{}), s.lostKeys())
	}
	state, err := m.Confirmed(ctx, id)
	if err == nil && state.Open && state.Owner != m.self {
		return &Elsewhere{state.Owner}
	}
	return err
}

func (s *session) orderSleep(ctx context.Context, ask sleepAsk) error {
	ask.result = make(chan error, 1)
	select {
	case s.sleepAsks <- ask:
		select {
		case err := <-ask.result:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	case <-s.done:
	case <-ctx.Done():
	}
	if err := wait.On(ctx, s.done); err != nil {
		return err
	}
	if cause := context.Cause(s.ctx); !errors.Is(cause, errAsleep) {
		return Unavailable(cause)
	}
	return nil
}

// stayAwake returns once the session has ended, by its own seal or otherwise.
func (s *session) stayAwake() {
	// Stacks that woke in one storm should not all be saved in one second.
	spread := 1 + rand.Float64()/10
	timer := time.NewTimer(minRecheck)
	defer timer.Stop()
	for s.ctx.Err() == nil {
		select {
		case <-s.ctx.Done():
		case ask := <-s.sleepAsks:
			ask.result <- s.sleepOnOrder(ask.evict, ask.by)
		case <-timer.C:
			idle := time.Duration(float64(s.idleTimeout()) * spread)
			left := idle - s.turnstile.read().idleFor
			if left <= 0 {
				s.sleepIfIdle()
				left = idle
			}
			timer.Reset(min(max(left, minRecheck), maxRecheck))
		case <-s.released:
			timer.Reset(minRecheck) // the idle time may be shorter now
		}
	}
}

func (s *session) idleTimeout() time.Duration {
	if release, ok := s.tenure.Machine().State().Release(); ok && release.Idle > 0 {
		return release.Idle
	}
	return app.DefaultIdle
}

func (s *session) sleepIfIdle() {
	since := time.Now()
	reason := ""
	if instance := s.running(); instance != nil {
		reason = instance.Busy(s.ctx)
	}
	if reason == "" {
		err := s.sleepInTurn(since)
		if err == nil || errors.Is(err, ErrSleepCancelled) {
			return
		}
		reason = "could not be saved: " + err.Error()
		s.manager.Logger.Warn("stack could not be saved", "stack", s.id, "error", err)
	}
	s.turnstile.keepAwake(reason)
}

// sleepInTurn waits, unfrozen, until the node has time for a save, and goes on if
// nobody has used the stack meanwhile.
func (s *session) sleepInTurn(unusedSince time.Time) error {
	if s.running() != nil {
		release, err := s.manager.Pace.Admit(s.ctx, pace.Background, string(s.id))
		if err != nil {
			return err
		}
		defer release()
	}
	if waited := time.Since(unusedSince); s.turnstile.read().idleFor < waited {
		return ErrSleepCancelled
	}
	return s.sleep()
}

func (s *session) sleepOnOrder(evict bool, by cutoff) error {
	t := s.turnstile
	if evict && !t.vacate(s.ctx, by, s.hurryOldVersions) && s.ctx.Err() == nil {
		t.reopen()
		return fmt.Errorf("%w with a deploy or a command", host.ErrBusy)
	}
	ready := evict || t.await(s.ctx, vacateTimeout, func() bool { return t.users == 0 })
	switch {
	case s.ctx.Err() != nil:
		return Unavailable(context.Cause(s.ctx))
	case !ready:
		return fmt.Errorf("%w: requests or tunnels were still open after %v", ErrSleepCancelled, vacateTimeout)
	case evict:
		return s.sleep()
	}
	// Or orders that keep coming would put the stack to sleep between each wake and its request.
	unusedSince := time.Now()
	wait.For(s.ctx, time.Until(t.read().expectedBy))
	return s.sleepInTurn(unusedSince)
}

// sleep saves the stack and seals it. Until the seal is proposed a request cancels
// it. A proposal cannot be withdrawn, so from then on the session ends either way.
func (s *session) sleep() error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	attempt := &save{cancel, make(chan struct{})}
	defer close(attempt.over)
	context.AfterFunc(ctx, func() {
		if err := awaitBefore(s.ctx, attempt.over, time.Now().Add(thawPatience)); err != nil {
			s.end(err)
		}
	})

	if !s.turnstile.beginSave(attempt) {
		return ErrSleepCancelled
	}
	instance := s.instanceToSave(attempt)
	seal, frozen, err := s.save(ctx, instance)
	if err == nil || ctx.Err() != nil {
		err = s.turnstile.closeForSeal(ctx)
	}
	if err != nil {
		if frozen && s.ctx.Err() == nil {
			instance.Thaw()
		}
		s.turnstile.reopen()
		return err
	}

	s.noteLoss(seal.Sealed)
	seal.Failure = s.failure(s.tenure.Machine().State())
	failpoint.Hit("sleep.sealing")
	seal.Unwell = s.unwell.Load()
	committed := s.tenure.Append(ledger.Record{Kind: ledger.KindSeal, Seal: seal})
	failpoint.Hit("sleep.proposed")
	if err := <-committed; err != nil {
		s.end(err)
		return Unavailable(err)
	}
	failpoint.Hit("sleep.sealed")
	s.end(errAsleep)
	return nil
}

func (s *session) noteLoss(sealed host.Sealed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cache := sealed.Parts[app.Cache]; cache.DataLost {
		cache.DataLost = false
		sealed.Parts[app.Cache] = cache
		s.loss = fmt.Errorf("%w: %s", ErrKeysLost, cache.Note)
	}
}

func (s *session) lostKeys() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loss
}

// save makes images that match the committed volumes. It reports whether it left
// the instance frozen.
func (s *session) save(ctx context.Context, instance Instance) (seal ledger.Seal, frozen bool, err error) {
	if instance == nil {
		return ledger.Seal{Sealed: s.before.Sealed, Used: s.before.Used, WakeUnix: s.inheritedWake()}, false, nil
	}
	if s.stopsToSleep() {
		if err := LeaveImages(ctx, instance); err != nil {
			return seal, false, err
		}
	}
	seal.WakeUnix = s.nextWake(ctx, instance)
	seal.Used = usedParts(instance.Parts(), s.before.Used)
	s.pool.CloseIdle()
	failpoint.Hit("sleep.freezing")
	if err := instance.Freeze(ctx); err != nil {
		return seal, false, fmt.Errorf("freeze: %w", err)
	}
	failpoint.Hit("sleep.frozen")
	if err := s.flush(ctx); err != nil {
		return seal, true, err
	}
	failpoint.Hit("sleep.flushed")
	if seal.Sealed, err = instance.Save(ctx); err != nil {
		return seal, true, fmt.Errorf("save: %w", err)
	}
	s.noteDevice(seal.Sealed)
	seal.Sealed.WakeBytes += s.wakeBytes.Load()
	failpoint.Hit("sleep.saved")
	// A part that could not be captured has written its files as it stopped.
	return seal, true, s.flush(ctx)
}

// usedParts returns the parts that ran beside the app. A session that never ran the
// app, such as a tunnel's, says nothing of what the app needs.
func usedParts(parts map[app.Part]host.PartStatus, earlier []app.Part) []app.Part {
	if parts[app.Web].Origin == "" {
		return earlier
	}
	var used []app.Part
	for _, part := range app.Parts {
		if parts[part].Origin != "" {
			used = append(used, part)
		}
	}
	return used
}
