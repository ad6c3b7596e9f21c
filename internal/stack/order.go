package stack

import (
	"context"
	"fmt"

	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
)

// Order says how a stack is to go to sleep. The zero value captures it, unless a request comes first.
type Order struct {
	// Stop ends the parts cleanly, and keeps only the cache's keys.
	Stop bool
	// Evict lets no request cancel the sleep.
	Evict bool
	// Insist is Evict, and also ends commands after their grace, and tries again after a failure.
	Insist bool
}

// Sleep follows Leave. It puts the visit's epoch to sleep, and never a later one.
func (v Visit) Sleep(ctx context.Context, order Order) error {
	s := v.user.session
	if order.Stop {
		s.renewing.Store(true)
		defer s.renewing.Store(false)
	}
	if order.Insist {
		return s.evict(ctx)
	}
	return s.orderSleep(ctx, sleepAsk{evict: order.Evict})
}

// LostKeys follows Sleep, and fails with ErrKeysLost if the cache could not be kept.
func (v Visit) LostKeys() error { return v.user.lostKeys() }

// InUse reports whether anyone is inside the visit's epoch.
func (v Visit) InUse() bool { return v.user.turnstile.read().users > 0 }

// HasAnswered reports whether a request or tunnel has ended in the visit's epoch.
func (v Visit) HasAnswered() bool { return v.user.answered.Load() }

// SealForGood commits a last seal, which a later epoch would fence, and after which none begins.
func (v Visit) SealForGood(ctx context.Context) error {
	s := v.user.session
	failpoint.Hit("destroy.owned")
	confirming, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if err := s.tenure.Confirm(confirming); err != nil { // so that an owner which is cut off leaves no record to commit later
		return fmt.Errorf("nothing was deleted: %w", err)
	}
	if err := s.tenure.Commit(ledger.Record{Kind: ledger.KindSeal, Seal: ledger.Seal{Destroyed: true}}); err != nil {
		return fmt.Errorf("the destruction may or may not have been recorded, and if the app answers again it was not: %w", err)
	}
	s.end(errAsleep)
	return nil
}
