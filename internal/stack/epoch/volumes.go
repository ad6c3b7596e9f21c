package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/engine/trap"
	"tidewell/internal/format"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/store/volume"
)

// formerHomesExit is how long a large app may take to end on a home that has handed it over. On the same machine it holds the device until then.
const formerHomesExit = 10 * time.Second

// lazyMount is a volume that is mounted at most once in an epoch, on first use.
type lazyMount struct {
	mu    sync.Mutex
	mount Mount
	// quotaBytes is at first the limit of the release that the instance began with.
	quotaBytes int64
	unlimited  int // callers for whom the limit is lifted
	stage      atomic.Pointer[volume.Stage]
	witness    trap.Witness
	churn      volume.Churn
	refusedAt  atomic.Pointer[time.Time] // when a disk last had no room for a write
	guards     volume.Posts[volume.Guard]
	guides     volume.Posts[volume.Guide]
	veils      volume.Posts[volume.Veil]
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

// HasRefusedWrite reports whether a disk has had no room for a write of the app's or its database's since then.
// The cache's volume does not count: one that cannot become durable stays volatile, with its keys.
func (e *Epoch) HasRefusedWrite(since time.Time) bool {
	return slices.ContainsFunc([]app.Part{app.Web, app.DB}, func(part app.Part) bool {
		at := e.mounts[part].refusedAt.Load()
		return at != nil && at.After(since)
	})
}

func (e *Epoch) mountVolume(ctx context.Context, part app.Part, uid int, quotaBytes int64) (string, error) {
	// Whoever has the files can change them, and the part's image would not match.
	if err := e.spend(ctx, part); err != nil {
		return "", err
	}
	lazy := e.mounts[part]
	lazy.mu.Lock()
	defer lazy.mu.Unlock()
	if err := context.Cause(e.ctx); err != nil {
		return "", err
	}
	if lazy.mount == nil {
		store, err := e.tenure.Machine().Volume(part)
		if err != nil {
			e.leaveFailedReplica(err)
			return "", err
		}
		lazy.quotaBytes = cmp.Or(lazy.quotaBytes, quotaBytes)
		opts := volume.MountOptions{
			Unlisted: service.StagingFolder, OnDiskFull: func() { lazy.refusedAt.Store(new(time.Now())) },

			Dir: fmt.Sprintf("%s.%d.%s", e.ID, e.tenure.Epoch(), part), UID: uid, QuotaBytes: lazy.quota(), Stage: &lazy.stage,
			DiskFree: e.node.DiskFree, OwnDiskFree: e.node.OwnDiskFree, Grant: &e.grant,
			OnLoss: func(err error) { e.loseVolume(fmt.Errorf("%s volume: %w", part, err)) },
		}
		if part != app.Web {
			opts.BeforeWrite = func() error { return e.settleSyncs(e.ctx) } // a row or a job may say that a file is stored
		}
		switch part {
		case app.DB:
			opts.Overdraft, opts.SparedFolder, opts.Churn = service.PostgresOverdraft, service.WALFolder, &lazy.churn
			opts.Buffering = postgresBuffering
		case app.Web:
			opts.Guards, opts.Veils, opts.OweFlush = &lazy.guards, &lazy.veils, lazy.witness.Owe
			opts.Detours = volume.Detours{Names: service.ScratchFolders, Dir: service.ScratchDir, Guides: &lazy.guides}
			// Any app may come to depend on its files' device number; the servers do not.
			opts.DeviceName = cmp.Or(e.Before.Sealed.Parts[part].DeviceName, string(e.ID))
			opts.StoresBirths = func() bool { return e.tenure.Level() >= format.Five }
			opts.SpareDeviceName = opts.Dir // a paused former home on this machine keeps the other
			if e.node.WasHandedOver() && e.Before.HasImage(app.Web) {
				opts.DevicePatience = formerHomesExit
			}
		}
		mount, err := e.node.Mount(store, watchedLog{e.tenure.VolumeLog(part), e}, opts)
		if err != nil {
			err = fmt.Errorf("mount %s volume: %w", part, err)
			e.leaveFailedReplica(err)
			return "", err
		}
		lazy.mount = mount
	}
	return lazy.mount.Dir(), nil
}

// postgresBuffering counts on the rehearsal, which reads the catalog.
func postgresBuffering(file string) volume.Buffering {
	switch isRelation, isOfApp := service.ClassifyRelation(file); {
	case isOfApp:
		return volume.Buffered
	case isRelation:
		return volume.BufferedSoon
	}
	return volume.Unbuffered
}

// noteDevice has the app's next wake ask for the device that its image knows.
func (e *Epoch) noteDevice(sealed host.Sealed) {
	mount, web := e.mounts[app.Web].get(), sealed.Parts[app.Web]
	if mount != nil && web.HasProcess() && mount.DeviceName() != string(e.ID) {
		web.DeviceName = mount.DeviceName()
		sealed.Parts[app.Web] = web
	}
}

// leaveFailedReplica has another node take the stack after a fault of this one's, such as a full or damaged disk.
// That costs the images, so a lack of descriptors is waited out instead.
func (e *Epoch) leaveFailedReplica(cause error) {
	if !e.node.IsAlone() && !damage.LacksDescriptors(cause) {
		e.node.GiveUp(cause)
	}
}

func (e *Epoch) loseVolume(cause error) {
	if errors.Is(cause, volume.ErrReplicaFailed) {
		e.leaveFailedReplica(cause)
	}
	e.node.End(cause)
}

// SetQuota changes the limit of /data and of the database. The cache's is fixed.
func (e *Epoch) SetQuota(bytes int64) {
	for _, lazy := range []*lazyMount{e.mounts[app.Web], e.mounts[app.DB]} {
		lazy.changeQuota(func() { lazy.quotaBytes = bytes })
	}
}

// SetStage gives a volume room for a restore, or with nil takes that back.
func (e *Epoch) SetStage(part app.Part, stage *volume.Stage) {
	lazy := e.mounts[part]
	lazy.changeQuota(func() { lazy.stage.Store(stage) })
}

// MoveAll is that of the app's volume, which some program of this epoch has used.
func (e *Epoch) MoveAll(from, to string) error { return e.mounts[app.Web].get().MoveAll(from, to) }

// SetTimes dates a file of the app's, which some program of this epoch has written.
func (e *Epoch) SetTimes(path string, times volume.Times) error {
	return e.mounts[app.Web].get().SetTimes(path, times)
}

// unlimit lifts the limits of a part's volume until limit is called.
func (e *Epoch) unlimit(part app.Part) (limit func()) {
	lazy := e.mounts[part]
	lazy.changeQuota(func() { lazy.unlimited++ })
	return func() { lazy.changeQuota(func() { lazy.unlimited-- }) }
}

// get returns nil if the volume was never mounted.
func (l *lazyMount) get() Mount {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mount
}

// abort must follow the end of the epoch's context, which keeps new mounts out.
func (l *lazyMount) abort() {
	if mount := l.get(); mount != nil {
		mount.Abort()
	}
	l.witness.Close()
}

// Flush returns once all that the parts have written is committed.
func (e *Epoch) Flush(ctx context.Context) error {
	for _, part := range app.Parts {
		if err := e.flushVolume(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// settleSyncs completes any sync of /data that a signal has cut short, and any removal there, which the app may take for done.
func (e *Epoch) settleSyncs(ctx context.Context) error {
	return e.mounts[app.Web].witness.Settle(func() error { return e.flushVolume(ctx, app.Web) })
}

// syncVolume is flushVolume at a program's wish.
func (e *Epoch) syncVolume(ctx context.Context, part app.Part) error {
	if mount := e.mounts[part].get(); mount != nil {
		mount.NoteSync()
	}
	return e.flushVolume(ctx, part)
}

func (e *Epoch) flushVolume(ctx context.Context, part app.Part) error {
	mount := e.mounts[part].get()
	if mount == nil {
		return nil
	}
	err := mount.Flush(ctx)
	if err != nil {
		err = fmt.Errorf("flush %s volume: %w", part, err)
		if ctx.Err() == nil {
			e.node.End(err) // the parts remember writes that the volume lacks, so they must never be sealed
		}
	}
	return err
}
