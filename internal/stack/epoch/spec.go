package epoch

import (
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// spec ties an instance to the epoch's log: it can run, write and send only by
// way of these functions.
func (e *Epoch) spec(release app.Release, bundleDir string) host.Spec {
	return host.Spec{
		ID: e.ID, Release: release, BundleDir: bundleDir, Sealed: e.Before.Sealed, Likely: e.Likely, IsWanted: e.wanted.Load,
		Renewing: e.stopsToSleep, Spares: e.spares, SparesKeys: e.sparesKeys, Spend: e.spend, Sync: e.syncVolume, Witness: &e.mounts[app.Web].witness,
		FindBundle: func(ctx context.Context) (string, error) { return e.node.BundleDir(ctx, release) },
		Servers:    e.servers,
		Volume: func(ctx context.Context, part app.Part, uid int) (string, error) {
			return e.mountVolume(ctx, part, uid, release.Limits.DiskBytes)
		},
		RemoveDeadSockets: func() error { return e.mounts[app.Web].get().RemoveDeadSockets() },
		LookUpAhead:       func(part app.Part, paths []string) { e.mounts[part].get().LookUpAhead(paths) },
		ReadBuffered:      func() { e.mounts[app.DB].get().ReadBuffered() },
		CheckpointDue:     e.mounts[app.DB].churn.AwaitDue,
		Unlimit:           e.unlimit, NewDatabase: e.lacksDatabase(), HasStaging: e.hasStaging, DataFileBytes: e.dataFileBytes, CloseIdle: e.Pool.CloseIdle,
		HasFiles: e.hasFiles, GuardFiles: e.mounts[app.Web].guards.Post, GuideToScratch: e.mounts[app.Web].guides.Post, Veil: e.mounts[app.Web].veils.Post,
		DurableCache: e.Before.DurableCache, HasCacheVolume: e.hasCacheVolume, RecordCache: e.recordCache,
		IsSuspended:    e.isSuspended,
		MayRunOnOldest: e.mayRunOnOldest, RecordStart: e.recordStart,
		Gate: func(ctx context.Context) error {
			e.calledOut.Store(true)
			if err := e.AwaitClaim(ctx); err != nil {
				return err
			}
			return e.Confirm(ctx, nil)
		},
		FetchBlock: e.node.FetchBlock, CopyFreeBytes: e.node.OthersDiskFree,
	}
}

func (e *Epoch) servers() (bundles []string) {
	for _, release := range e.State().Releases {
		if release.Static == "" {
			bundles = append(bundles, release.Bundle)
		}
	}
	return bundles
}

func (e *Epoch) lacksDatabase() bool {
	if e.Before.IsBlank() && wait.Closed(e.claimed) && e.claimErr == nil { // it may have become a fork in this epoch
		return e.State().DBWritten == 0
	}
	return e.Before.DBWritten == 0
}

func (e *Epoch) mayRunOnOldest() bool {
	if wait.Closed(e.claimed) && e.claimErr == nil {
		return e.tenure.Level() < format.Five
	}
	return e.Before.Level < format.Five
}

func (e *Epoch) isSuspended() bool {
	if wait.Closed(e.claimed) && e.claimErr == nil {
		return e.State().Suspended != 0
	}
	return e.Before.Suspended != 0
}

// AwaitClaim returns nil once the epoch has begun, unless it is over.
func (e *Epoch) AwaitClaim(ctx context.Context) error {
	if err := wait.On(ctx, e.claimed); err != nil {
		return err
	}
	if e.claimErr != nil {
		return e.claimErr
	}
	return context.Cause(e.ctx)
}

// spend returns once the log says that the part's image is used up.
func (e *Epoch) spend(ctx context.Context, part app.Part) error {
	if err := e.AwaitClaim(ctx); err != nil {
		return err
	}
	if err := e.tenure.Spend(part); err != nil {
		return fmt.Errorf("spend the image of %s: %w", part, err)
	}
	failpoint.Hit("wake.spent." + string(part))
	return nil
}

func (e *Epoch) recordStart(version int) error {
	if !e.State().Unstarted {
		return nil
	}
	return e.tenure.Commit(ledger.Record{Kind: ledger.KindResume, Part: app.Web, Starts: version})
}

func (e *Epoch) hasFiles(ctx context.Context) (bool, error) {
	if err := e.flushVolume(ctx, app.Web); err != nil {
		return false, err
	}
	store, err := e.tenure.Machine().Volume(app.Web)
	if err != nil {
		return false, err
	}
	return store.HasFiles()
}

func (e *Epoch) hasStaging() (bool, error) {
	store, err := e.tenure.Machine().Volume(app.Web)
	if err != nil {
		return false, err
	}
	return store.Has(service.StagingFolder)
}

func (e *Epoch) dataFileBytes(path string) (int64, error) {
	if err := e.AwaitClaim(e.ctx); err != nil {
		return 0, err
	}
	store, err := e.tenure.Machine().Volume(app.Web)
	if err != nil {
		return 0, err
	}
	return store.SizeOf(path)
}
