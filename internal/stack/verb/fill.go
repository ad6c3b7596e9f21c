package verb

import (
	"cmp"
	"context"
	"errors"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

// Why a stack is not filled.
var (
	ErrDeployed   = errors.New("an app of that name exists, and was left as it is")
	ErrHalfFilled = errors.New("an earlier restore from the archive was cut short, and has now been cleared away: try again")
)

// Fill gives a new stack the content of volumes, and then its first release, before which it serves nothing.
// It calls note before the first write, and again before the release is recorded. Its error ends the work.
// With wake the app then boots by itself.
func Fill(ctx context.Context, m *stack.Manager, id app.ID, volumes map[app.Part]*volume.Store, release app.Release, wake bool, note func(whole bool) error) error {
	var bytes int64
	for _, store := range volumes {
		bytes += store.UsedBytes()
	}
	filling, done, err := m.ClaimRoom(ctx, id, bytes)
	if err != nil {
		return err
	}
	defer done()
	v, err := m.Visit(ctx, id, stack.ToDeploy)
	if err != nil {
		return err
	}
	if err = fillVolumes(filling, v, volumes, note); err != nil {
		err = cmp.Or(context.Cause(filling), err)
	}
	failpoint.Hit("fill.copied")
	if v.Leave(); err != nil {
		return err
	}
	if err := v.Sleep(ctx, stack.Order{Evict: true}); err != nil { // this epoch began with empty volumes, and would boot accordingly
		return err
	}
	_, err = Deploy(ctx, m, id, func(current app.Release) (app.Release, error) {
		if current.Version != 0 {
			return release, ErrDeployed
		}
		return release, nil
	}, DeployOptions{NoStart: true, WakeAfter: wake, Recording: func(app.Release) error { return note(true) }})
	return err
}

func fillVolumes(ctx context.Context, v stack.Visit, volumes map[app.Part]*volume.Store, note func(whole bool) error) error {
	done, err := v.BeginChange()
	if err != nil {
		return err
	}
	defer done()
	if state := v.State(); len(state.Releases) > 0 {
		return ErrDeployed
	} else if state.DataWritten+state.DBWritten > 0 {
		return ErrHalfFilled
	} else if err := note(false); err != nil {
		return err
	}
	for _, part := range ledger.PointParts {
		log, err := v.VolumeLog(part)
		if err != nil {
			return err
		}
		if err := volumes[part].CopyTo(ctx, log); err != nil {
			return err
		}
		failpoint.Hit("fill.copied." + string(part))
	}
	return nil
}
