package verb

import (
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack"
)

// Suspend records what edit makes of a stack's suspension, and returns once a stack that has any sleeps. It wakes no part.
// With mark a point follows, which brings the change to the archive. It can be repeated.
func Suspend(ctx context.Context, m *stack.Manager, id app.ID, mark bool, edit func(app.Standing) (app.Standing, error)) error {
	v, err := m.Visit(ctx, id, stack.ToSuspend)
	if err != nil {
		return err
	}
	orders, err := setSuspension(ctx, v, mark, edit)
	if err != nil || orders.Suspension == 0 {
		v.LeaveAsFound(ctx)
		return err
	}
	failpoint.Hit("suspend.committed")
	v.Leave()
	if err := v.Sleep(ctx, stack.Order{Insist: true}); err != nil {
		return fmt.Errorf("it takes no more requests, but may still run, so repeat this: %w", err)
	}
	return nil
}

func setSuspension(ctx context.Context, v stack.Visit, mark bool, edit func(app.Standing) (app.Standing, error)) (app.Standing, error) {
	before := v.State().Standing()
	orders, err := edit(before)
	if err != nil {
		return before, err
	} else if orders == before {
		err = stack.Unavailable(v.Confirm(ctx))
	} else if err = v.SetSuspension(orders); err != nil && v.Err() != nil {
		err = stack.Unavailable(err)
	}
	if _, deployed := v.State().Release(); err == nil && deployed && mark {
		if await, err := v.Mark(ctx, app.AtSleep, ""); err == nil { // or else the next point brings it
			_, _ = await()
		}
	}
	return orders, err
}
