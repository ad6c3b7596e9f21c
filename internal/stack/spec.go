package stack

import (
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// spec ties an instance to the session's log: it can run, write and send only by
// way of these functions.
func (s *session) spec(release app.Release, bundleDir string) host.Spec {
	return host.Spec{
		ID: s.id, Release: release, BundleDir: bundleDir, Sealed: s.before.Sealed, Likely: s.likely,
		Renewing: s.stopsToSleep, Spend: s.spend, Sync: s.flushVolume, Witness: &s.mounts[app.Web].witness,
		FindBundle: func(ctx context.Context) (string, error) { return s.manager.bundleDir(ctx, s.id, release) },
		Volume: func(ctx context.Context, part app.Part, uid int) (string, error) {
			return s.mountVolume(ctx, part, uid, release.Limits.DiskBytes)
		},
		RemoveDeadSockets: func() error { return s.mounts[app.Web].get().RemoveDeadSockets() },
		CheckpointDue:     s.mounts[app.DB].churn.AwaitDue,
		Unlimit:           s.unlimit, NewDatabase: s.before.DBWritten == 0, HasStaging: s.hasStaging, DataFileBytes: s.dataFileBytes, CloseIdle: s.pool.CloseIdle,
		HasFiles: s.hasFiles, GuardFiles: s.mounts[app.Web].guards.Post, GuideToScratch: s.mounts[app.Web].guides.Post,
		DurableCache: s.before.DurableCache, HasCacheVolume: s.hasCacheVolume, RecordCache: s.recordCache,
		Gate: func(ctx context.Context) error {
			s.calledOut.Store(true)
			if err := s.awaitClaim(ctx); err != nil {
				return err
			}
			return s.confirm(ctx, nil)
		},
		FetchBlock: func(ctx context.Context, part app.Part, ref image.Ref, block image.BlockID) ([]byte, error) {
			return s.manager.Standby.FetchBlock(ctx, s.id, part, ref, block, s.manager.Replicas(s.id))
		},
	}
}

func (s *session) awaitClaim(ctx context.Context) error {
	if err := wait.On(ctx, s.claimed); err != nil {
		return err
	}
	if s.claimErr != nil {
		return s.claimErr
	}
	return context.Cause(s.ctx)
}

// spend returns once the log says that the part's image is used up.
func (s *session) spend(ctx context.Context, part app.Part) error {
	if err := s.awaitClaim(ctx); err != nil {
		return err
	}
	if err := s.tenure.Spend(part); err != nil {
		return fmt.Errorf("spend the image of %s: %w", part, err)
	}
	failpoint.Hit("wake.spent." + string(part))
	return nil
}

func (s *session) hasFiles(ctx context.Context) (bool, error) {
	if err := s.flushVolume(ctx, app.Web); err != nil {
		return false, err
	}
	store, err := s.tenure.Machine().Volume(app.Web)
	if err != nil {
		return false, err
	}
	return store.HasFiles()
}

func (s *session) hasStaging() (bool, error) {
	store, err := s.tenure.Machine().Volume(app.Web)
	if err != nil {
		return false, err
	}
	return store.Has(service.StagingFolder)
}

func (s *session) dataFileBytes(path string) (int64, error) {
	if err := s.awaitClaim(s.ctx); err != nil {
		return 0, err
	}
	store, err := s.tenure.Machine().Volume(app.Web)
	if err != nil {
		return 0, err
	}
	return store.SizeOf(path)
}
