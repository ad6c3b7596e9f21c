package verb

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
	"tidewell/internal/host/service"
	"tidewell/internal/stack"
	"tidewell/internal/store/volume"
)

// stages are the room in which a restore or an upgrade builds its copy. The running app keeps its own limit.
type stages map[app.Part]*volume.Stage

func setStages(v stack.Visit, limit int64) stages {
	all := stages{
		app.Web: {Folders: []string{service.StagingFolder}, QuotaBytes: backup.RestoreRoom * limit},
		app.DB:  {Folders: service.StagedClusters, QuotaBytes: backup.RestoreRoom * limit},
	}
	for part, stage := range all {
		v.SetStage(part, stage)
	}
	return all
}

// openingAfter returns a Source.BeforeSwap.
func (all stages) openingAfter(keepOld func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := keepOld(ctx); err != nil {
			return err
		}
		for _, stage := range all {
			stage.Open()
		}
		return nil
	}
}

func (all stages) end(v stack.Visit) {
	for part := range all {
		v.SetStage(part, nil)
	}
}
