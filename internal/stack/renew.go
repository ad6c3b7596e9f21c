package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack/ledger"
)

const (
	causeRenewal = "renewal"
	stopsAtOnce  = 4
)

// ErrRebooting means that the node is prepared for a reboot, and so boots nothing unasked.
var ErrRebooting = errors.New("this node is prepared for a reboot")

// Renew stops a stack's parts cleanly and boots them, so that they run what is installed now. The stop is
// sealed like any sleep, with the cache's keys as its image. Unless evict is set, a request cancels it.
func (m *Manager) Renew(ctx context.Context, id app.ID, evict bool) error {
	if m.rebooting.Load() {
		return ErrRebooting
	}
	wasAwake := m.Active(id)
	if state, err := m.Peek(id); err != nil {
		return err
	} else if wasAwake || holdsProcess(state) {
		sleep := func(s *session) error { return s.orderSleep(ctx, evict) }
		if err := m.stopParts(ctx, id, sleep); err != nil {
			return fmt.Errorf("stop: %w", err)
		}
	}
	s, err := m.withInstance(ctx, id, func(instance Instance) error { return instance.Ensure(ctx, app.Web) })
	if err != nil {
		return fmt.Errorf("boot: %w", err)
	}
	m.NoteOutdated(id, false)
	if !wasAwake && !s.answered.Load() {
		if err := s.orderSleep(ctx, false); !errors.Is(err, ErrSleepCancelled) {
			return err
		}
	}
	return nil
}

func holdsProcess(state ledger.State) bool {
	return slices.ContainsFunc(app.Parts, func(part app.Part) bool { return state.HasImage(part) && !state.Sealed.Parts[part].DataOnly })
}

// withInstance takes the stack, calls use, and returns the session, which it has left.
func (m *Manager) withInstance(ctx context.Context, id app.ID, use func(Instance) error) (*session, error) {
	user, err := m.own(ctx, Ask{ID: id, Cause: causeRenewal})
	if err != nil {
		return nil, err
	}
	guest := Guest{user}
	defer guest.Leave()
	instance, _, err := guest.instance(ctx)
	if err == nil {
		err = use(instance)
	}
	return user.session, err
}

func (m *Manager) stopParts(ctx context.Context, id app.ID, sleep func(*session) error) error {
	s, err := m.withInstance(ctx, id, func(instance Instance) error { return leaveImages(ctx, instance) })
	if err != nil {
		return err
	}
	s.renewing.Store(true)
	defer s.renewing.Store(false)
	return sleep(s)
}

func (s *session) stopsToSleep() bool { return s.renewing.Load() || s.manager.rebooting.Load() }

// leaveImages wakes the parts that sleep, since only one that runs can stop. One that fails to has said why in the app's log.
func leaveImages(ctx context.Context, instance Instance) error {
	for _, part := range slices.Backward(app.Parts) {
		if status := instance.Parts()[part]; status.State == app.Asleep && status.Note != host.RenewalNote {
			_ = instance.Ensure(ctx, part)
		}
	}
	return context.Cause(ctx)
}

// PrepareReboot stops the stacks that are at home here cleanly, so that they keep their caches on
// any kernel. Until the node ends, every sleep here is such a stop. It returns how many it stopped.
func (m *Manager) PrepareReboot(ctx context.Context) (stopped int, err error) {
	m.rebooting.Store(true)
	ids := slices.DeleteFunc(m.Held(), func(id app.ID) bool {
		state, err := m.Peek(id) // one that cannot be read fails to stop, and so is reported
		return errors.Is(err, ErrUnknown) || err == nil && !m.Active(id) && (!holdsProcess(state) || !m.hasImages(id, state))
	})
	failures := make([]error, len(ids))
	var stops errgroup.Group
	stops.SetLimit(stopsAtOnce)
	for i, id := range ids {
		stops.Go(func() error {
			failures[i] = m.stopParts(ctx, id, func(s *session) error {
				return cmp.Or(s.evict(ctx), m.awaitStandbyCopy(ctx, id), s.lostKeys())
			})
			return nil
		})
	}
	_ = stops.Wait()
	for i, failure := range failures {
		if _, elsewhere := errors.AsType[*Elsewhere](failure); failure == nil {
			stopped++
		} else if !elsewhere && !errors.Is(failure, ErrNoRelease) {
			err = errors.Join(err, fmt.Errorf("stop %s: %w", ids[i].Name(), failure))
		}
	}
	return stopped, err
}

// NoteOutdated records whether the stack waits to be renewed, for Status and Outdated.
func (m *Manager) NoteOutdated(id app.ID, outdated bool) {
	m.note(id, func(n *notes) { n.outdated = outdated })
}

// Outdated returns how many stacks wait to be renewed on this node.
func (m *Manager) Outdated() (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.notes {
		if n.outdated {
			count++
		}
	}
	return count
}
