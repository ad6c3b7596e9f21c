package stack

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// spec ties an instance to the session's log: it can run, write and send only by
// way of these functions.
func (s *session) spec(release app.Release, bundleDir string) host.Spec {
	return host.Spec{
		ID: s.id, Release: release, BundleDir: bundleDir, Sealed: s.before.Sealed, Likely: s.likely,
		Spend: s.spend, Sync: s.flushVolume,
		Volume: func(ctx context.Context, part app.Part, uid int) (string, error) {
			return s.mountVolume(ctx, part, uid, release.Limits.DiskBytes)
		},
		Gate: func(ctx context.Context) error {
			s.calledOut.Store(true)
			if err := s.awaitClaim(ctx); err != nil {
				return err
			}
			return s.tenure.Confirm(ctx)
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

// lazyMount is a volume that is mounted at most once in an epoch, on first use.
type lazyMount struct {
	mu    sync.Mutex
	mount Mount
	// quotaBytes, unless zero, stands in for the limit of the release that the instance began with.
	quotaBytes int64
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
			return "", err
		}
		mount, err := s.manager.Runner.Mount(store, s.tenure.VolumeLog(part), volume.MountOptions{
			Dir: fmt.Sprintf("%s.%d.%s", s.id, s.tenure.Epoch(), part), UID: uid, QuotaBytes: cmp.Or(lazy.quotaBytes, quotaBytes),
			DeviceName: s.deviceName(part, store),
		})
		if err != nil {
			err = fmt.Errorf("mount %s volume: %w", part, err)
			if len(s.manager.otherReplicas(s.id)) > 0 { // the fault is this node's, such as a full disk
				s.giveUp(err)
			}
			return "", err
		}
		lazy.mount = mount
	}
	return lazy.mount.Dir(), nil
}

// setQuota changes the limit of both volumes, whether or not they are mounted yet.
func (s *session) setQuota(bytes int64) {
	for _, lazy := range s.mounts {
		lazy.mu.Lock()
		if lazy.quotaBytes = bytes; lazy.mount != nil {
			lazy.mount.SetQuota(bytes)
		}
		lazy.mu.Unlock()
	}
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
