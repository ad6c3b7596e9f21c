package verb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
)

// rewindPatience is longer than all of an eviction's graces.
const rewindPatience = time.Minute

var errNotAtRest = errors.New("it did not come to rest within a minute")

// Rewound is the result of a rewind.
type Rewound struct {
	Release app.Release
	// Undo is the point that has all which was written until the rewind, or 0 if that could not be learned.
	Undo uint64
}

// Rewind takes the database and the files back to a point, and empties the cache. Edit turns the point's release into the next.
// Requests get an eviction's grace, and new ones wait. One record decides it all, so a failure changes nothing,
// unless it says that it may have. The stack is left asleep with no image.
func Rewind(ctx context.Context, m *stack.Manager, id app.ID, to ledger.Rewind, edit func(current app.Release, version int) (app.Release, error)) (Rewound, error) {
	v, err := m.Visit(ctx, id, stack.ToRewind)
	if err != nil {
		return Rewound{}, err
	}
	if failpoint.Removed(failpoint.Caller) {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, callOff := context.WithCancelCause(ctx)
	defer callOff(nil)
	next, withdraw, err := planRewind(ctx, v, to, edit)
	if err != nil {
		v.LeaveAsFound(ctx)
		return Rewound{}, err
	}
	v.Leave()
	defer time.AfterFunc(rewindPatience, func() { callOff(stack.Unavailable(errNotAtRest)) }).Stop()
	for waiting := ctx; err == nil || v.Err() == nil && !withdraw(); {
		if err != nil { // a save has begun, and the caller must learn how it ends
			waiting = context.WithoutCancel(ctx)
		}
		if err = v.Sleep(waiting, stack.Order{Evict: true}); v.Err() != nil {
			break
		}
	}
	state := v.State()
	switch {
	case hasRelease(state, next):
	case withdraw():
		return Rewound{}, fmt.Errorf("the app was not rewound: %w", cmp.Or(context.Cause(ctx), err, stack.Unavailable(v.Err())))
	default:
		if err := learnFate(ctx, v, next, v.Err()); err != nil {
			return Rewound{}, err
		}
		hint, _ := m.Peek(id)
		state = hint.State
	}
	return Rewound{next, undoOf(state.History.Points, next.Version)}, nil
}

func planRewind(ctx context.Context, v stack.Visit, to ledger.Rewind, edit func(app.Release, int) (app.Release, error)) (next app.Release, withdraw func() bool, _ error) {
	done, err := v.BeginChange()
	if err != nil {
		return next, nil, err
	}
	defer done()
	state := v.State()
	point, err := state.History.Find(app.Moment{ID: to.To})
	if err != nil {
		return next, nil, err
	} else if to.LoadCache && !state.IsWayBackWithCache(to.To) {
		return next, nil, fmt.Errorf("%w with a cache: only the way back from a rewind has one, if that was durable", ledger.ErrNoPoint)
	}
	current, _ := state.Release()
	if next, err = edit(current, point.Version); cmp.Or(err, ctx.Err()) != nil {
		return next, nil, cmp.Or(err, ctx.Err())
	}
	next.StampAs(current.Version + 1)
	withdraw, err = v.PlanRewind(epoch.Rewind{To: to.To, LoadCache: to.LoadCache, Release: next, Wanted: ctx})
	return next, withdraw, err
}

func undoOf(points []ledger.Point, version int) uint64 {
	for _, p := range slices.Backward(points) {
		if p.Cause == app.BeforeRewind && p.Version == version-1 {
			return p.ID
		}
	}
	return 0
}

// Boot starts the app after a rewind or a fork, so that its workers run and its user learns how that went.
// It goes on if the user leaves: nothing else would start the workers.
func Boot(ctx context.Context, m *stack.Manager, id app.ID, purpose stack.Purpose) error {
	ctx = context.WithoutCancel(ctx)
	_, err := withInstance(ctx, m, id, purpose, func(instance stack.Instance) error { return instance.Ensure(ctx, app.Web) })
	return err
}

// CountJobs returns how many a rewind would drop with the cache. It wakes that part alone.
func CountJobs(ctx context.Context, m *stack.Manager, id app.ID, state ledger.State) (jobs int64, err error) {
	kept := state.HasImage(app.Cache) || state.DurableCache
	if !kept && !state.Open {
		return 0, nil
	}
	_, err = withInstance(ctx, m, id, stack.ToRewind, func(instance stack.Instance) (err error) {
		if kept || instance.Parts()[app.Cache].Origin != "" {
			jobs, err = instance.CountJobs(ctx)
		}
		return err
	})
	return jobs, err
}
