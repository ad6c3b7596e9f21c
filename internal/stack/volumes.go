package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/engine/trap"
	"tidewell/internal/format"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

// lazyMount is a volume that is mounted at most once in an epoch, on first use.
type lazyMount struct {
	mu    sync.Mutex
	mount Mount
	// quotaBytes is at first the limit of the release that the instance began with.
	quotaBytes int64
	unlimited  int // callers for whom the limit is lifted
	witness    trap.Witness
	churn      volume.Churn
	guards     volume.Posts[volume.Guard]
	guides     volume.Posts[volume.Guide]
}

func (l *lazyMount) quota() int64 {
	if l.unlimited > 0 {
		return 0
	}
	return l.quotaBytes
}

// changeQuota works whether or not the volume is mounted yet.
func (l *lazyMount) changeQuota(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if change(); l.mount != nil {
		l.mount.SetQuota(l.quota())
	}
}

func (s *session) mountVolume(ctx context.Context, part app.Part, uid int, quotaBytes int64) (string, error) {
	// Whoever has the files can change them, and the part's image would not match.
	if err := s.spend(ctx, part); err != nil {
		return "", err
	}
	lazy := s.mounts[part]
	lazy.mu.Lock()
	defer lazy.mu.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return "", err
	}
	if lazy.mount == nil {
		store, err := s.tenure.Machine().Volume(part)
		if err != nil {
			s.leaveFailedReplica(err)
			return "", err
		}
		lazy.quotaBytes = cmp.Or(lazy.quotaBytes, quotaBytes)
		opts := volume.MountOptions{
			Unlisted: service.StagingFolder,

			Dir: fmt.Sprintf("%s.%d.%s", s.id, s.tenure.Epoch(), part), UID: uid, QuotaBytes: lazy.quota(),
			DiskFree: func() int64 { return s.manager.diskFree(s.id) },
			OnLoss:   func(err error) { s.loseVolume(fmt.Errorf("%s volume: %w", part, err)) },
		}
		if part != app.Web {
			opts.BeforeWrite = func() error { return s.settleSyncs(s.ctx) } // a row or a job may say that a file is stored
		}
		switch part {
		case app.DB:
			opts.Overdraft, opts.Churn = service.PostgresOverdraft, &lazy.churn
		case app.Web:
			opts.Guards = &lazy.guards
			opts.Detours = volume.Detours{Names: service.ScratchFolders, Dir: service.ScratchDir, Guides: &lazy.guides}
			// Any app may come to depend on its files' device number; the servers do not.
			opts.DeviceName = cmp.Or(s.before.Sealed.Parts[part].DeviceName, string(s.id))
			opts.StoresBirths = func() bool { return s.tenure.Level() >= format.Five }
			opts.SpareDeviceName = opts.Dir // a paused former home on this machine keeps the other
		}
		mount, err := s.manager.Runner.Mount(store, s.tenure.VolumeLog(part), opts)
		if err != nil {
			err = fmt.Errorf("mount %s volume: %w", part, err)
			s.leaveFailedReplica(err)
			return "", err
		}
		lazy.mount = mount
	}
	return lazy.mount.Dir(), nil
}

// noteDevice has the app's next wake ask for the device that its image knows.
func (s *session) noteDevice(sealed host.Sealed) {
	mount, web := s.mounts[app.Web].get(), sealed.Parts[app.Web]
	if mount != nil && web.HasProcess() && mount.DeviceName() != string(s.id) {
		web.DeviceName = mount.DeviceName()
		sealed.Parts[app.Web] = web
	}
}

// leaveFailedReplica has another node take the stack after a fault of this one's, such as a full or damaged disk.
// That costs the images, so a lack of descriptors is waited out instead.
func (s *session) leaveFailedReplica(cause error) {
	if len(s.manager.otherReplicas(s.id)) > 0 && !damage.LacksDescriptors(cause) {
		s.giveUp(cause)
	}
}

func (s *session) loseVolume(cause error) {
	if errors.Is(cause, volume.ErrReplicaFailed) {
		s.leaveFailedReplica(cause)
	}
	s.end(cause)
}

// setQuota changes the limit of /data and of the database. The cache's is fixed.
func (s *session) setQuota(bytes int64) {
	for _, lazy := range []*lazyMount{s.mounts[app.Web], s.mounts[app.DB]} {
		lazy.changeQuota(func() { lazy.quotaBytes = bytes })
	}
}

// unlimit lifts the limits of a part's volume until limit is called.
func (s *session) unlimit(part app.Part) (limit func()) {
	lazy := s.mounts[part]
	lazy.changeQuota(func() { lazy.unlimited++ })
	return func() { lazy.changeQuota(func() { lazy.unlimited-- }) }
}

// get returns nil if the volume was never mounted.
func (l *lazyMount) get() Mount {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mount
}

// abort must follow the end of the session's context, which keeps new mounts out.
func (l *lazyMount) abort() {
	if mount := l.get(); mount != nil {
		mount.Abort()
	}
	l.witness.Close()
}

// flush returns once all that the parts have written is committed.
func (s *session) flush(ctx context.Context) error {
	for part := range s.mounts {
		if err := s.flushVolume(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// settleSyncs completes any sync of /data that a signal has cut short, and that the app may take for done.
func (s *session) settleSyncs(ctx context.Context) error {
	return s.mounts[app.Web].witness.Settle(func() error { return s.flushVolume(ctx, app.Web) })
}

func (s *session) flushVolume(ctx context.Context, part app.Part) error {
	mount := s.mounts[part].get()
	if mount == nil {
		return nil
	}
	err := mount.Flush(ctx)
	if err != nil {
		err = fmt.Errorf("flush %s volume: %w", part, err)
		if ctx.Err() == nil {
			s.end(err) // the parts remember writes that the volume lacks, so they must never be sealed
		}
	}
	return err
}

// exhaustedDiskBytes is less than any volume leaves free. Such a disk has failed, and the stack goes on without it.
const exhaustedDiskBytes = 32 << 20

// diskFree returns the least room that a working disk with one of the stack's replicas is known to have.
func (m *Manager) diskFree(id app.ID) int64 {
	least := int64(volume.Unlimited)
	if m.DiskFree == nil {
		return least
	}
	for _, node := range m.Replicas(id) {
		if free := m.DiskFree(node); free >= exhaustedDiskBytes {
			least = min(least, free)
		}
	}
	return least
}

// describeVolumes says how much each volume holds, and why any is full.
func (m *Manager) describeVolumes(state ledger.State, status *Status) {
	limit, free := status.Release.Limits.DiskBytes, m.diskFree(status.ID)
	status.DiskUsedBytes = map[app.Part]int64{}
	for _, part := range app.Durable {
		used, name, limit, cure := *state.VolumeBytes(part), "/data", limit, ", or deploy with a larger --disk"
		switch {
		case part == app.DB:
			name = "the database"
		case part == app.Cache && state.DurableCache:
			name, limit, cure = "the cache's volume", service.RedisVolumeBytes, ""
		case part == app.Cache:
			continue
		}
		status.DiskUsedBytes[part] = used
		switch quota, disk := volume.Full(used, cmp.Or(limit, volume.Unlimited), free); {
		case quota:
			status.Full = append(status.Full, name+" is full: delete data"+cure)
		case disk:
			status.Full = append(status.Full, name+" is full, because a node is short of disk: delete data, or add disk")
		}
	}
}
