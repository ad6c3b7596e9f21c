package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewell/internal/app"
)

// cacheMode says whether the cache is durable. That changes only in a boot, while its callers are held.
// It is guarded by Instance.mu.
type cacheMode struct {
	// durable is what the stack's log says: the file on the cache's volume has every value that was served.
	durable bool
	// forCandidate says that a release which is being tried needs it so.
	forCandidate bool
	// forsaken has a boot give the file up.
	forsaken bool
	// obstacle is why the cache would lose its keys by becoming durable. It stands until the next deploy or wake.
	obstacle error
}

func (in *Instance) changeCache(change func(*cacheMode)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change(&in.cache)
}

func (in *Instance) recordCache(durable bool) error {
	if err := in.spec.RecordCache(durable); err != nil {
		return fmt.Errorf("record whether it is durable: %w", err)
	}
	in.changeCache(func(mode *cacheMode) { mode.durable = durable })
	return nil
}

// needsDurableCache must follow a Spend.
func (in *Instance) needsDurableCache(release app.Release, isDurable bool) bool {
	return release.WantsDurableCacheAfter(isDurable) && in.spec.HasCacheVolume != nil && in.spec.HasCacheVolume()
}

// cacheDurability returns whether the cache is durable, and whether its next boot is to be. It must follow a Spend.
func (in *Instance) cacheDurability() (is, wanted bool) {
	in.mu.Lock()
	mode, release := in.cache, in.release
	in.mu.Unlock()
	return mode.durable, mode.obstacle == nil && (mode.forCandidate || in.needsDurableCache(release, mode.durable))
}

// keepCacheVolatile calls off a change to durable, and reports whether one was due.
func (in *Instance) keepCacheVolatile(why error) bool {
	if is, wanted := in.cacheDurability(); is || !wanted {
		return false
	}
	why = fmt.Errorf("%s stays volatile, which `deploy --redis volatile` accepts: %w", app.Cache, why)
	in.log.Printf("%v", why)
	in.changeCache(func(mode *cacheMode) { mode.obstacle = why })
	return true
}

// bootFromKeys boots the cache from what its clean stop has left. It stays volatile if only that keeps them.
func (s *start) bootFromKeys(ctx context.Context) (proc *process, err error) {
	boot := func() (err error) {
		proc, err = s.boot(ctx)
		return err
	}
	err = persist(ctx, boot)
	if err != nil && ctx.Err() == nil && s.in.keepCacheVolatile(fmt.Errorf("its append-only file could not be made, perhaps for lack of disk: %w", err)) {
		s.in.emptyCacheVolume(ctx)
		err = persist(ctx, boot)
	}
	if err == nil || ctx.Err() != nil {
		return proc, err
	}
	s.giveUpData(err) // it is damaged, or a later Redis has written it
	s.in.changeCache(func(mode *cacheMode) { mode.obstacle = nil })
	return s.boot(ctx)
}

func (in *Instance) cacheProgram(was, durable bool) program {
	programs, password := in.host.opts.Programs, in.readerPassword()
	p := program{source: string(app.Cache), volume: app.Cache, durable: durable}
	switch {
	case was && durable:
		p.Service = programs.DurableRedis(password)
	case durable:
		p.Service = programs.NewlyDurableRedis(password)
	case was:
		p.Service = programs.FormerlyDurableRedis(password)
	default:
		p.Service, p.volume = programs.Redis(password), ""
	}
	return p
}

// cacheToBoot returns what the cache's next boot runs.
func (in *Instance) cacheToBoot() (_ program, err error) {
	in.mu.Lock()
	mode := in.cache
	in.mu.Unlock()
	if mode.durable && mode.forsaken {
		err = in.recordCache(false)
	}
	return in.cacheProgram(in.cacheDurability()), err
}

// settleCache comes between the boot of a cache and its first caller.
func (p *process) settleCache(ctx context.Context) error {
	in := p.in
	if p.Settle != nil {
		if _, err := p.converse(ctx, p.Settle); err != nil {
			return err
		}
	}
	// A Redis that was killed may have written more than it synced, and this one has loaded that.
	if in.spec.Sync != nil {
		if err := in.spec.Sync(ctx, app.Cache); err != nil {
			return err
		}
	}
	if was, _ := in.cacheDurability(); was == p.durable {
		return nil
	}
	if err := in.recordCache(p.durable); err != nil {
		return err
	}
	if !p.durable {
		in.emptyCacheVolume(ctx)
	}
	return nil
}

// fitCache restarts the cache, with its keys, if it is to become durable or to cease to be.
// The app must not run, as it would lose its connections. Its old versions are waited for.
func (in *Instance) fitCache(ctx context.Context) error {
	select {
	case in.fitting <- struct{}{}: // stops of one process must not overlap
		defer func() { <-in.fitting }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		if is, wanted := in.cacheDurability(); is == wanted {
			return nil
		}
		if err := in.awaitOldVersions(ctx, 0); err != nil {
			return err
		}
		proc, err := in.ensure(ctx, app.Cache)
		if err != nil {
			return err
		}
		switch _, wanted := in.cacheDurability(); {
		case wanted == proc.durable:
		case !wanted:
			proc.stop("it was restarted to become volatile")
		default:
			if err := proc.checkRestartKeepsKeys(ctx); err != nil {
				in.keepCacheVolatile(err)
				continue
			}
			proc.restart("it was restarted to become durable")
			if err := in.wait(ctx, proc.gone); err != nil {
				return err
			} else if proc.lostData { // no deploy may pass over that
				in.keepCacheVolatile(errors.New("it did not save its keys when it was stopped, and they are lost"))
			}
		}
	}
}

// prepareCache makes the cache durable before a candidate that needs it so can take a job. stopFirst ends the current version.
func (c *Candidate) prepareCache(ctx context.Context, stopFirst func(reason string) error) error {
	in := c.in
	if !queuesJobs(c.release) {
		return nil
	} else if !in.needsDurableCache(c.release, false) {
		return in.Ensure(ctx, app.Cache)
	}
	if is, _ := in.cacheDurability(); !is {
		if err := stopFirst("Redis restarts with its keys to become durable, so the current version"); err != nil {
			return err
		}
	}
	in.changeCache(func(mode *cacheMode) { mode.forCandidate, mode.obstacle = true, nil })
	err := in.fitCache(ctx)
	in.mu.Lock()
	defer in.mu.Unlock()
	return cmp.Or(err, in.cache.obstacle)
}
