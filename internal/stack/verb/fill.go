package verb

import (
	"context"
	"errors"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

// Why a stack is not filled.
var (
	ErrDeployed   = errors.New("an app of that name exists, and was left as it is")
	ErrHalfFilled = errors.New("an earlier try was cut short, and has now been cleared away: try again")
)

// Fill gives a new stack the content of volumes, and then its first release, before which it serves nothing.
// Recording is that of DeployOptions.
func Fill(ctx context.Context, m *stack.Manager, id app.ID, volumes map[app.Part]*volume.Store, release app.Release, recording func(app.Release) error) error {
	v, err := m.Visit(ctx, id, stack.ToDeploy)
	if err != nil {
		return err
	}
	err = fillVolumes(ctx, v, volumes)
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
	}, DeployOptions{NoStart: true, Recording: recording})
	return err
}

func fillVolumes(ctx context.Context, v stack.Visit, volumes map[app.Part]*volume.Store) error {
	done, err := v.BeginChange()
	if err != nil {
		return err
	}
	defer done()
	if state := v.State(); len(state.Releases) > 0 {
		return ErrDeployed
	} else if state.DataWritten+state.DBWritten > 0 {
		return ErrHalfFilled
	}
	for _, part := range ledger.PointParts {
		log, err := v.VolumeLog(part)
		if err != nil {
			return err
		}
		if err := volumes[part].CopyTo(ctx, log); err != nil {
			return err
		}
	}
	return nil
}
