package verb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/format"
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
	if err != nil && (v.Err() != nil || v.Context().Err() != nil) {
		return ledger.Point{}, stack.Unavailable(fmt.Errorf("no point was made: %w", err))
	} else if err != nil {
		return ledger.Point{}, err
	}
	point, err := await()
	if err != nil && v.Err() != nil {
		err = stack.Unavailable(fmt.Errorf("the point may or may not have been made: %w", err))
	}
	return point, err
}

// markBefore makes the point that undoes a verb. Its error is one that the app's settings, level and room do not explain.
func markBefore(ctx context.Context, v stack.Visit, cause app.Cause, out io.Writer) error {
	await, err := v.Mark(ctx, cause, "")
	switch {
	case errors.Is(err, epoch.ErrNoHistory), errors.Is(err, format.ErrTooLow):
		return nil
	case errors.Is(err, epoch.ErrNoHistoryRoom), err != nil && cause.Rank() == app.Automatic: // a deploy may be the cure
		tell(out, fmt.Sprintf("There will be no point to rewind to, since %v.\n", err))
		return nil
	case err == nil && cause.Rank() > app.Automatic:
		_, err = await()
		tell(out, Crowding(v.State()))
	}
	if err != nil {
		return fmt.Errorf("nothing was changed, since the present could not be kept as a point (`deploy --history none` does without): %w", err)
	}
	return nil
}

// Crowding has a line for each mark that has to make way for what a verb has just added.
func Crowding(state ledger.State) (lines string) {
	for _, p := range state.CrowdedOut() {
		lines += fmt.Sprintf("The history is full, so the point %d (%q) goes early.\n", p.ID, cmp.Or(p.Label, string(p.Cause)))
	}
	return lines
}

func tell(out io.Writer, text string) {
	if out != nil && text != "" {
		fmt.Fprint(out, text)
	}
}
