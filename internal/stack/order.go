package stack

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
)

// Why a sleep fails.
var (
	// ErrSleepCancelled means that the stack stayed awake because it is in use.
	ErrSleepCancelled = life.ErrCancelled
	// ErrKeysLost means that a stack sleeps, but without what was in its cache.
	ErrKeysLost = epoch.ErrKeysLost
)

// Order says how a stack is to go to sleep. The zero value captures it, unless a request comes first.
type Order struct {
	// Stop lists the parts that end cleanly, of which only the cache's keys are kept.
	Stop []app.Part
	// Evict lets no request cancel the sleep.
	Evict bool
	// Insist is Evict, and also ends commands after their grace, and tries again after a failure.
	Insist bool
}

// Sleep puts the stack to sleep now, and returns once it is sealed and its
// processes are gone.
func (m *Manager) Sleep(ctx context.Context, id app.ID) error {
	if s := m.session(id); s != nil {
		return cmp.Or(s.sleep(ctx, life.Order{}), s.LostKeys())
	}
	state, err := m.Confirmed(ctx, id)
	if err == nil && state.Open && state.Owner != m.self {
		return &Elsewhere{state.Owner}
	}
	return err
}

// Sleep follows Leave. It puts the visit's epoch to sleep, and never a later one.
func (v Visit) Sleep(ctx context.Context, order Order) error {
	ordered := life.Order{Stop: len(order.Stop) > 0}
	if ordered.Stop {
		ordered.Spared = slices.DeleteFunc(slices.Clone(app.Parts), func(part app.Part) bool { return slices.Contains(order.Stop, part) })
	}
	if order.Insist {
		ordered.Force, ordered.Draft = life.Insist, true
	} else if order.Evict {
		ordered.Force = life.Evict
	}
	return v.user.sleep(ctx, ordered)
}

// sleep orders this session to sleep, and never a later one.
func (s *session) sleep(ctx context.Context, order life.Order) error {
	r := s.resident
	if r.mu.Lock(); r.session.Load() != s {
		r.mu.Unlock()
		return s.outcome
	}
	placed := r.place(ctx, order)
	r.unlock()
	defer placed.close()
	return placed.await(ctx)
}

// placedOrder is the caller's side of an order.
type placedOrder struct {
	resident *resident
	id       life.OrderID
	news     chan life.Effect
}

// place needs mu. The order must be closed.
func (r *resident) place(ctx context.Context, order life.Order) placedOrder {
	o := placedOrder{r, life.OrderID(r.manager.lastID.Add(1)), make(chan life.Effect, 1)}
	r.orders[o.id] = o.news
	order.By, _ = ctx.Deadline()
	r.step(life.Ordered{ID: o.id, Order: order})
	return o
}

// await returns nil once the stack sleeps, and recalls the order if ctx ends first.
func (o placedOrder) await(ctx context.Context) error {
	var news life.Effect
	select {
	case news = <-o.news:
	case <-ctx.Done():
		o.resident.mu.Lock()
		defer o.resident.unlock()
		if len(o.news) == 0 {
			o.resident.step(life.Recalled{Order: o.id})
			return ctx.Err()
		}
		news = <-o.news
	}
	done, _ := news.(life.Done)
	return done.Err
}

func (o placedOrder) close() {
	o.resident.mu.Lock()
	defer o.resident.mu.Unlock()
	delete(o.resident.orders, o.id)
}

// LostKeys follows Sleep, and fails with ErrKeysLost if the cache could not be kept.
func (v Visit) LostKeys() error { return v.user.LostKeys() }

// InUse reports whether anyone is inside the visit's epoch.
func (v Visit) InUse() bool { return v.user.view().Inside > 0 }

// HasAnswered reports whether a request or tunnel has ended in the visit's epoch, noise aside.
func (v Visit) HasAnswered() bool { return v.user.visited.Load() }

// SealForGood commits a last seal, which a later epoch would fence, and after which none begins.
func (v Visit) SealForGood(ctx context.Context) error {
	s := v.user.session
	failpoint.Hit("destroy.owned")
	confirming, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if err := s.Tenure().Confirm(confirming); err != nil { // so that an owner which is cut off leaves no record to commit later
		return fmt.Errorf("nothing was deleted: %w", err)
	}
	if HeedsSuspension(ctx) {
		s.suspending.Lock()
		defer s.suspending.Unlock()
		if s.State().Suspended != 0 {
			return ErrSuspended
		}
	}
	if err := s.Tenure().Commit(ledger.Record{Kind: ledger.KindSeal, Seal: ledger.Seal{Destroyed: true}, Usage: s.UsageSoFar()}); err != nil {
		return fmt.Errorf("the destruction may or may not have been recorded, and if the app answers again it was not: %w", err)
	}
	s.resident.tell(life.Lost{Epoch: s.number, Cause: life.ErrAsleep, Sealed: true})
	return nil
}
