package verb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/service"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
)

const checkpointPatience = 1500 * time.Millisecond

// ErrNameTaken means that a fork would replace an app.
var ErrNameTaken = errors.New("there is an app of that name already: destroy it, or give the fork another")

// MarkForFork returns a point with all that the stack has confirmed so far. It wakes no part.
func MarkForFork(ctx context.Context, m *stack.Manager, id app.ID) (ledger.Point, error) {
	state, err := m.Confirmed(ctx, id)
	if points := state.History.Points; err == nil && len(points) > 0 && !state.Open && !state.DiffersFromNewestPoint() {
		return points[len(points)-1], nil
	}
	return Mark(ctx, m, id, app.AtFork, "")
}

// shortenRecovery has a running database write its buffers out, or else the fork's recovery would, into blocks of its own.
// The second checkpoint takes what has changed during the first. A failure costs only time and room.
func shortenRecovery(ctx context.Context, v stack.Visit) {
	ctx, cancel := context.WithTimeout(ctx, checkpointPatience)
	defer cancel()
	instance := v.Running()
	for range 2 {
		if instance == nil || instance.Parts()[app.DB].State != app.Awake {
			return
		}
		conn, err := instance.Dial(ctx, app.DB)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		_ = service.Checkpoint(conn)
	}
}

// Fork gives a blank stack the volumes of a point, and its first release, by one record. The parent must have its replicas on the same nodes.
// Nothing runs yet. A failure leaves the stack blank, unless it says that it may not have.
func Fork(ctx context.Context, m *stack.Manager, id app.ID, origin ledger.Origin, first app.Release) error {
	v, err := m.Visit(ctx, id, stack.ToFork)
	if err != nil {
		return err
	}
	defer leaveNewDatabase(ctx, v)
	done, err := v.BeginChange()
	if err != nil {
		return err
	}
	defer done()
	first.StampAs(1)
	first.Untried = false
	if !v.State().IsBlank() {
		return ErrNameTaken
	} else if err := v.AcceptsRelease(first); err != nil {
		return err
	}
	adopted, err := v.Borrow(ctx, origin)
	if err != nil {
		return err
	}
	failpoint.Hit("fork.lent")
	if err := v.CommitFork(first, origin); err != nil {
		if err := learnFate(ctx, v, first, err); err != nil {
			return err
		}
	}
	failpoint.Hit("fork.committed")
	return finishFork(ctx, v, adopted)
}

// leaveNewDatabase ends the epoch on a node that cannot run it, so that the next claim is another replica's.
func leaveNewDatabase(ctx context.Context, v stack.Visit) {
	if v.Leave(); v.LacksPostgres() {
		_ = v.Sleep(ctx, stack.Order{Evict: true}) // or else the boot says what is lacking
	}
}

// IsUnfinishedFork reports whether an untouched fork lacks the point with which Fork ends, and is too young to have lost it.
func IsUnfinishedFork(s ledger.State) bool {
	first, _ := s.Release()
	return s.Origin.Parent != "" && !s.Origin.Departed && first.Version == 1 && time.Since(first.Created) < min(time.Hour, first.KeepsHistoryFor()) &&
		s.History.Squeeze.UnixMS == 0 && !slices.ContainsFunc(s.History.Points, func(p ledger.Point) bool { return p.Cause == app.AtFork })
}

// FinishFork does what Fork does after its record.
func FinishFork(ctx context.Context, m *stack.Manager, id app.ID) error {
	v, err := m.Visit(ctx, id, stack.ToFork)
	if err != nil {
		return err
	}
	defer v.Leave()
	if !IsUnfinishedFork(v.State()) {
		return ErrNameTaken
	}
	return finishFork(ctx, v, v.Adopted)
}

func finishFork(ctx context.Context, v stack.Visit, adopted func(context.Context) error) error {
	if err := adopted(ctx); err != nil {
		return fmt.Errorf("the fork is recorded, but too few replicas have it yet: %w", err)
	}
	if await, err := v.Mark(ctx, app.AtFork, ""); err == nil { // so that it can be rewound to its beginning
		_, _ = await()
	}
	return nil
}
