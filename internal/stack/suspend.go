package stack

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// ErrSuspended means that the stack may not be woken.
var ErrSuspended = app.ErrSuspended

// ToSuspend is the purpose of a visit that calls SetSuspension.
const ToSuspend Purpose = "suspension"

func (a Ask) isBarredBy(state ledger.State) bool { return state.Suspended != 0 && a.Wake != "" }

type unlessSuspendedKey struct{}

// UnlessSuspended returns a context with which a suspended stack can be neither visited nor sealed for good.
// The owner judges that by its own epoch's state, and the log refuses the records of any other epoch.
func UnlessSuspended(ctx context.Context) context.Context {
	return context.WithValue(ctx, unlessSuspendedKey{}, true)
}

// HeedsSuspension reports whether ctx comes from UnlessSuspended.
func HeedsSuspension(ctx context.Context) bool { return ctx.Value(unlessSuspendedKey{}) != nil }

// SetSuspension commits the orders that are in force. With any, no request is let in and no instance starts. It stops none that runs.
func (v Visit) SetSuspension(orders app.Standing) error {
	record := ledger.Record{Kind: ledger.KindSuspend, Suspended: orders.Suspension, AccountOrder: orders.AccountOrder}
	if err := v.user.Tenure().Accepts(record); err != nil {
		return err
	}
	v.user.suspending.Lock()
	defer v.user.suspending.Unlock()
	return v.user.Tenure().Commit(record)
}
