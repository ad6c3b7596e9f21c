package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/service"
)

// A restore changes two volumes, and commits by one rename in the database's. The files that it has staged
// in /data are pledged to it before that, and moved into place after. If it is interrupted, nothing
// of the app's sees /data until SettleRestore has moved or dropped them.

// staging guards the folder of /data in which a restore keeps its files.
type staging struct {
	mu      sync.Mutex
	inUse   bool // by a restore that will see to it
	loading atomic.Bool
}

func (s *staging) setInUse(inUse bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inUse = inUse
}

// swapIn stops the app first, since it has the old files open and may save as it leaves. Requests wait.
// Ending the guest calls the swap off, until it has come to the commit. stage, unless nil, runs once nothing can write.
func (k *Keeper) swapIn(g *guest.Guest, r replacement, b Source, stage func() error) (cameToCommit bool, err error) {
	readmit, err := g.EndOthers(r.endsGuests)
	defer readmit()
	if err != nil {
		return false, err
	}
	letBoot, err := k.stack.App.Evict(g.Context())
	defer func() {
		k.staging.setInUse(err == nil || !cameToCommit) // before a boot can begin
		letBoot()
	}()
	if err != nil {
		return false, err
	}
	letIn, err := k.stack.Database.ShutOut(g.Context()) // what it confirmed from here on would be in no point
	defer letIn()
	if err != nil {
		return false, err
	}
	if b.BeforeSwap != nil {
		if err := b.BeforeSwap(g.Context()); err != nil {
			return false, err
		}
	}
	if stage != nil {
		if err := stage(); err != nil {
			return false, err
		}
	}
	restore := rand.Text()
	step := func(volume app.Part, name string) error {
		if volume == app.Web && b.DataBytes == 0 {
			return nil
		} else if err := k.step(k.opts.Lifetime, volume, nil, nil, name, restore); err != nil {
			return err
		}
		defer failpoint.Hit("restore." + name)
		return b.Flush(k.opts.Lifetime)
	}
	if err := cmp.Or(step(app.Web, "pledge_data"), g.Context().Err()); err != nil {
		return false, err
	}
	if err := k.emptyCache(g.Context(), b); err != nil {
		return false, fmt.Errorf("empty the cache: %w", err)
	}
	k.stack.Runner.Logf("the %s is swapping its data in", r.name)
	if err := step(app.DB, "commit_cluster"); err != nil {
		return true, err
	}
	// The old server goes first, as its next boot discards what it takes from here on.
	if err := k.stack.Database.Restart(k.opts.Lifetime, r.note); err != nil {
		return true, err
	}
	if b.MoveAll != nil && b.DataBytes > 0 {
		if err := k.moveAhead(b); err != nil {
			return true, err
		}
	}
	return true, step(app.Web, "swap_data")
}

// moveAhead leaves the step swap_data only the names that need more care.
func (k *Keeper) moveAhead(b Source) error {
	if err := b.MoveAll("", service.StagingFolder+"/old"); err != nil {
		return err
	} else if err := k.step(k.opts.Lifetime, app.Web, nil, nil, "put_data_aside"); err != nil {
		return err
	}
	return b.MoveAll(service.StagingFolder+"/new", "")
}

// checkRedisIsSettled does not choose for a durable Redis, as nothing tells its jobs from values of the replaced database.
func (k *Keeper) checkRedisIsSettled(b Source) error {
	if k.stack.Cache.IsDurable() && b.Redis == "" {
		return errors.New("nothing was changed, since Redis is durable and in no backup: give --redis empty to drop its jobs and cached values, or --redis keep")
	}
	return nil
}

// emptyCache drops what the app has derived from the data that is being replaced.
func (k *Keeper) emptyCache(ctx context.Context, b Source) error {
	if err := k.checkRedisIsSettled(b); err != nil || b.Redis == "keep" {
		return err
	}
	conn, err := k.stack.Cache.Dial(ctx)
	if k.stack.Cache.IsAtFault(err) { // it serves nothing
		return nil
	} else if err != nil {
		return err
	}
	defer conn.Close()
	if err := service.EmptyRedis(conn); err != nil { // the app may have locked it
		return fmt.Errorf("%w: give --redis keep to restore without that", err)
	}
	return nil
}

// IsLoadingBackup reports whether a boot of the database must spare the cluster that a restore is filling.
func (k *Keeper) IsLoadingBackup() bool { return k.staging.loading.Load() }

// SettleRestore finishes an interrupted restore if it had committed, and removes what it has left.
func (k *Keeper) SettleRestore(ctx context.Context) error {
	k.staging.mu.Lock()
	defer k.staging.mu.Unlock()
	if k.staging.inUse || k.opts.HasStaging == nil {
		return nil
	}
	if left, err := k.opts.HasStaging(); err != nil || !left {
		return err
	}
	defer k.opts.Unlimit(app.Web)() // the volume holds both the old files and the new
	var commit string
	restore, err := k.askStep(ctx, app.Web, "pledged_restore")
	if err == nil && restore != "" {
		commit, err = k.askStep(ctx, app.DB, "find_commit", restore)
	}
	if err == nil && commit != "" {
		err = k.step(ctx, app.Web, nil, nil, "swap_data")
	}
	if err == nil {
		err = k.step(ctx, app.Web, nil, nil, "drop_staging")
	}
	if err != nil {
		return fmt.Errorf("settle an interrupted restore: %w", err)
	}
	return k.opts.Sync(ctx, app.Web)
}
