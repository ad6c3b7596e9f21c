package epoch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// pointAfter is how long a write waits for a point, and roomLook how often the history's room is checked meanwhile.
const pointAfter, roomLook = time.Minute, 2 * time.Second

// Why no point is made.
var (
	ErrNoHistory     = errors.New("the app keeps no history: deploy it with --history 7d")
	ErrNoHistoryRoom = fmt.Errorf("%w, and takes no new point", room.ErrShort)
)

// watchedLog has a point follow each write.
type watchedLog struct {
	volume.Log
	epoch *Epoch
}

func (l watchedLog) Append(batch []byte) <-chan error {
	done := l.Log.Append(batch)
	if e := l.epoch; !e.pointIsDue.Load() && !e.pointIsDue.Swap(true) {
		go e.followWrites()
	}
	return done
}

// followWrites needs no outcome: the next write or the seal tries again.
func (e *Epoch) followWrites() {
	for due := time.Now().Add(pointAfter); time.Until(due) > 0; {
		if !wait.For(e.ctx, min(wait.Beat(roomLook), time.Until(due))) {
			return
		}
		if edit, _ := e.planEdit("", ""); edit != nil && !e.isRewinding() {
			e.tenure.Append(ledger.Record{Kind: ledger.KindPoint, History: edit})
		}
	}
	if e.pointIsDue.Store(false); !e.isRewinding() {
		_, _ = e.proposePoint(app.AfterWrites, "")
	}
}

// PendingPoint waits until a quorum has a point. Whatever is written after it was proposed commits after it, waited for or not.
type PendingPoint func() (ledger.Point, error)

// Mark proposes a point with all that was written before the call.
func (e *Epoch) Mark(ctx context.Context, cause app.Cause, label string) (PendingPoint, error) {
	if err := e.flushConfirmed(ctx); err != nil {
		return nil, err
	}
	return e.proposePoint(cause, label)
}

// RenewPoint proposes a point of the present in place of an earlier one, and drops no other.
func (e *Epoch) RenewPoint(ctx context.Context, earlier ledger.Point) (PendingPoint, error) {
	if err := e.flushConfirmed(ctx); err != nil {
		return nil, err
	}
	edit, err := e.planEdit(earlier.Cause, earlier.Label)
	if err != nil {
		return nil, err
	}
	edit.Forget, edit.Squeeze = []uint64{earlier.ID}, ledger.Squeeze{}
	return e.proposeEdit(edit), nil
}

// flushConfirmed brings into the volumes all that the app has been told is written.
func (e *Epoch) flushConfirmed(ctx context.Context) error {
	if instance := e.Running(); instance != nil {
		instance.FlushCommits(ctx)
	}
	return e.flushVolume(ctx, app.Web)
}

func (e *Epoch) proposePoint(cause app.Cause, label string) (PendingPoint, error) {
	edit, err := e.planEdit(cause, label)
	if err != nil {
		return nil, err
	}
	if cause == app.BeforeRewind {
		edit.Forget, edit.Squeeze = nil, ledger.Squeeze{} // one of them may be where it goes
	}
	return e.proposeEdit(edit), nil
}

func (e *Epoch) proposeEdit(edit *ledger.Edit) PendingPoint {
	var committed <-chan error
	propose := func() {
		edit.Add.UnixMS = e.now().UnixMilli()
		committed = e.tenure.Append(ledger.Record{Kind: ledger.KindPoint, History: edit})
	}
	if files := e.mounts[app.Web].get(); files != nil {
		files.Cut(propose) // so that no row in the point speaks of a file that is not
	} else {
		propose()
	}
	return func() (ledger.Point, error) {
		if err := <-committed; err != nil {
			return ledger.Point{}, err
		}
		return e.State().History.Made(edit.Add)
	}
}

// planEdit returns how the history is to change now, or nil. With a cause that includes a new point, unless the error says why not.
func (e *Epoch) planEdit(cause app.Cause, label string) (*ledger.Edit, error) {
	return e.planEditWhile(false, cause, label)
}

func (e *Epoch) planEditWhile(sealing bool, cause app.Cause, label string) (_ *ledger.Edit, refusal error) {
	if err := e.tenure.Level().Require(format.Five, "history"); err != nil {
		return nil, err
	}
	var now time.Time // by which no point is old
	if e.checkClock(cause) {
		now = e.now()
	}
	state := e.State()
	release, deployed := state.Release()
	period := release.KeepsHistoryFor()
	outlived, overdue := ledger.Outlived(state.History.Points, now, period+e.node.UnconfirmedTime(period)), state.HistoryIsOverdue(now)
	bases, archived := e.node.ArchiveBases()
	if !deployed || release.KeepsHistoryFor() == app.NoHistory {
		if !deployed || !archived {
			return forgetAll(state.History), ErrNoHistory
		} else if cause != "" && !cause.IsRoutine() {
			return nil, ErrNoHistory
		}
		outlived = ledger.NotForArchive(state.History.Points, bases)
		overdue = true
	}
	fitted, err := e.fit(state, sealing)
	if err != nil {
		return nil, err
	}
	excess, edit := fitted.excess, ledger.Edit{Bytes: fitted.bytes}
	if archived {
		edit.Offered = state.History.NextOffered(bases)
	}
	if fitted.takesNone || fitted.isShort && !cause.IsRoutine() {
		refusal = ErrNoHistoryRoom
	} else if cause != "" {
		edit.Add = ledger.Point{UnixMS: e.now().UnixMilli(), Cause: cause, Label: label}
	}
	if len(excess) == 0 && edit.Add.Cause == "" && (len(outlived) == 0 || cause == "" && !overdue) {
		return nil, refusal
	}
	edit.Forget, edit.Squeeze = state.Thin(outlived, excess, e.now())
	return &edit, refusal
}

// ForgetPoints returns once a quorum has dropped them.
func (e *Epoch) ForgetPoints(ids []uint64) error {
	return <-e.tenure.Append(ledger.Record{Kind: ledger.KindPoint, History: &ledger.Edit{Forget: ids, Bytes: e.State().History.Bytes}})
}

func forgetAll(history ledger.History) *ledger.Edit {
	if len(history.Points) == 0 {
		return nil
	}
	var edit ledger.Edit
	for _, p := range history.Points {
		edit.Forget = append(edit.Forget, p.ID)
	}
	return &edit
}

// now is the time for points.
func (e *Epoch) now() time.Time { return time.Now().Add(-time.Duration(e.clockLead.Load())) }

// checkClock keeps one node's wrong clock from dropping points. It asks the others only if the time matters or looks wrong.
func (e *Epoch) checkClock(cause app.Cause) (confirmed bool) {
	state, now := e.State(), e.now()
	release, _ := state.Release()
	if cause == "" && !state.HistoryIsOverdue(now) {
		return false
	}
	if e.clockLead.Load() == 0 && !now.Before(state.History.Newest().Time()) && len(ledger.Outlived(state.History.Points, now, release.KeepsHistoryFor())) == 0 {
		return false
	}
	lead, known := e.node.ClockLead()
	e.clockLead.Store(int64(lead))
	return known
}

// editAtSeal rides on the seal's record. A sleep does without a point that cannot be made.
func (e *Epoch) editAtSeal() *ledger.Edit {
	var cause app.Cause
	if e.State().DiffersFromNewestPoint() {
		if cause = app.AtSleep; e.OnlyNoise.Load() && e.tenure.Level() >= format.Seven {
			cause = app.AfterNoise
		}
	}
	edit, _ := e.planEditWhile(true, cause, "")
	return edit
}
