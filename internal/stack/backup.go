package stack

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/store/volume"
)

// instance returns the stack's instance and its release, once the epoch is ours.
func (g Guest) instance(ctx context.Context) (Instance, app.Release, error) {
	s := g.user.session
	if err := s.awaitClaim(ctx); err != nil {
		return nil, app.Release{}, unavailable(err)
	}
	current, ok := s.tenure.Machine().State().Release()
	if !ok {
		return nil, current, ErrNoRelease
	}
	instance, err := s.instanceFor(ctx, current, false)
	return instance, current, err
}

// DumpDatabase writes the database in pg_dump's custom format.
func (g Guest) DumpDatabase(ctx context.Context, dump, notes io.Writer) (app.Dump, error) {
	instance, _, err := g.instance(ctx)
	if err != nil {
		return app.Dump{}, err
	}
	s := g.user.session
	return instance.DumpDatabase(ctx, s.gated(ctx, dump), s.gated(ctx, notes))
}

// ArchiveData writes /data as of one instant, as a tar archive. If a cluster is named, it must still be the app's.
func (g Guest) ArchiveData(ctx context.Context, cluster string, archive io.Writer) error {
	instance, _, err := g.instance(ctx)
	if err != nil {
		return err
	}
	s := g.user.session
	snapshot, err := s.snapshotData(ctx, instance, cluster)
	if errors.Is(err, host.ErrReplaced) {
		return err
	} else if err != nil {
		return unavailable(err)
	}
	defer snapshot.Close()
	buffered := bufio.NewWriterSize(s.gated(ctx, archive), 256<<10)
	if err := snapshot.WriteTar(ctx, buffered, service.StagingFolder); err != nil {
		return err
	}
	return buffered.Flush()
}

func (s *session) snapshotData(ctx context.Context, instance Instance, cluster string) (*volume.Snapshot, error) {
	store, err := s.tenure.Machine().Volume(app.Web)
	if err != nil {
		return nil, err
	}
	if err := s.flush(ctx); err != nil { // so that little is left for the pause
		return nil, err
	}
	var snapshot *volume.Snapshot
	err = instance.WhilePaused(ctx, cluster, func(ctx context.Context) (err error) {
		if err = s.flush(ctx); err == nil {
			snapshot, err = store.Snapshot()
		}
		return err
	})
	return snapshot, err
}

// LoadBackup replaces the database, and perhaps /data, and restarts the app. It fills in backup's functions.
func (g Guest) LoadBackup(ctx context.Context, backup host.Backup) error {
	s := g.user.session
	if !s.deploying.TryLock() {
		return ErrDeploying
	}
	defer s.deploying.Unlock()
	instance, current, err := g.instance(ctx)
	if err != nil {
		return err
	}
	limit := current.Limits.DiskBytes
	if err := s.flush(ctx); err != nil { // or what was just deleted would count
		return err
	}
	before, err := s.usedBytes()
	if err != nil {
		return err
	}
	s.setQuota(host.RestoreRoom * limit)
	defer s.setQuota(limit)
	backup.Notes, backup.Flush = s.gated(ctx, backup.Notes), s.flush
	backup.CheckSize = func() error {
		after, err := s.usedBytes()
		for part := range after {
			if added := after[part] - before[part]; limit > 0 && added > max(limit, before[part]) {
				return fmt.Errorf("it takes %d MiB of the %s volume, whose limit is %d: raise that with `tidewell deploy --disk`", added>>20, part, limit>>20)
			}
		}
		return err
	}
	return instance.LoadBackup(ctx, backup)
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

func (s *session) usedBytes() (map[app.Part]int64, error) {
	used := map[app.Part]int64{}
	for part := range s.mounts {
		store, err := s.tenure.Machine().Volume(part)
		if err != nil {
			return nil, err
		}
		used[part] = store.UsedBytes()
	}
	return used, nil
}
