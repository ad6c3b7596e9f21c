package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
)

// Why a rewind is called off.
var (
	ErrChangedMeanwhile = errors.New("another deploy or rewind came first, so nothing was rewound")
	ErrNoWayBack        = errors.New("the history has no room for the way back, so nothing was rewound")
)

// Rewind is a sleep that saves no image, and whose seal takes the volumes back to a point.
type Rewind struct {
	To        uint64
	LoadCache bool
	Release   app.Release // the next
	// Wanted calls the rewind off if it ends before the seal.
	Wanted context.Context
}

// PlanRewind makes every sleep a rewind, until withdraw succeeds. That fails while a Save has taken it up.
func (e *Epoch) PlanRewind(plan Rewind) (withdraw func() bool, _ error) {
	if err := e.checkWayBack(plan.To); err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.rewind != nil {
		return nil, ErrChangedMeanwhile
	}
	e.rewind = &plan
	return func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.rewind == &plan && !e.rewindTaken {
			e.rewind = nil
		}
		return e.rewind != &plan
	}, nil
}

// checkWayBack bounds what rewinds abandon, since no lack of room drops it afterwards.
func (e *Epoch) checkWayBack(to uint64) error {
	state := e.State()
	if release, _ := state.Release(); release.KeepsHistoryFor() == app.NoHistory {
		return ErrNoHistory
	}
	room := e.node.HistoryRoom(state)
	bytes, err := e.tenure.Machine().AbandonedBytes(state, to, room)
	if err == nil && bytes > room.Bytes {
		return fmt.Errorf("%w: those of earlier rewinds take %d MiB of %d; deploy with a larger --disk, or use `tidewell fork --at`", ErrNoWayBack, bytes>>20, room.Bytes>>20)
	}
	return err
}

func (e *Epoch) isRewinding() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.rewind != nil
}

func (e *Epoch) takeRewind() *Rewind {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.rewindTaken = e.rewind != nil
	return e.rewind
}

// saveForRewind keeps the present as a point. The parts stay frozen, so none ever reads the volumes of the past.
func (e *Epoch) saveForRewind(ctx context.Context, instance Instance, plan Rewind) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(plan.Wanted, cancel)()
	if instance != nil {
		instance.FlushCommits(ctx) // even if the app looks idle, since no image will have them
		if err := e.freeze(ctx, instance); err != nil {
			return err
		}
	}
	if current, _ := e.State().Release(); current.Version+1 != plan.Release.Version {
		return ErrChangedMeanwhile
	}
	await, err := e.proposePoint(app.BeforeRewind, "")
	if err == nil {
		_, err = await()
	}
	if err != nil {
		return fmt.Errorf("keep the present as a point: %w", err)
	}
	failpoint.Hit("rewind.marked")
	_, err = e.State().History.Find(app.Moment{ID: plan.To})
	return cmp.Or(err, context.Cause(plan.Wanted))
}

func (r Rewind) record(used []app.Part, now time.Time) ledger.Record {
	seal := ledger.Seal{Used: used}
	if r.Release.RunsUnasked() { // the node that would boot them may die first
		seal.WakeUnix = now.Unix()
	}
	return ledger.Record{
		Kind: ledger.KindSeal, Seal: seal, Release: r.Release,
		Rewind: ledger.Rewind{To: r.To, UnixMS: now.UnixMilli(), LoadCache: r.LoadCache},
	}
}
