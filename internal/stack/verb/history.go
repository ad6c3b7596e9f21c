package verb

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
)

// Mark makes a point. It wakes no part.
func Mark(ctx context.Context, m *stack.Manager, id app.ID, cause app.Cause, label string) (ledger.Point, error) {
	v, err := m.Visit(ctx, id, stack.ToKeepHistory)
	if err != nil {
		return ledger.Point{}, err
	}
	defer v.LeaveAsFound(ctx)
	if _, deployed := v.State().Release(); !deployed {
		return ledger.Point{}, stack.ErrNoRelease
	}
	if cause == app.AtFork {
		shortenRecovery(ctx, v)
	}
	await, err := v.Mark(ctx, cause, label)
	if err != nil {
		return ledger.Point{}, err
	}
	point, err := await()
	if err != nil && v.Err() != nil {
		err = stack.Unavailable(fmt.Errorf("the point may or may not have been made: %w", err))
	}
	return point, err
}

// markBefore proposes the point that undoes a verb. The verb goes on without one, and meets any other error itself.
func markBefore(ctx context.Context, v stack.Visit, cause app.Cause, out io.Writer) {
	if _, err := v.Mark(ctx, cause, ""); errors.Is(err, epoch.ErrNoHistoryRoom) && out != nil {
		fmt.Fprintf(out, "There will be no point to rewind to, since %v.\n", err)
	}
}
