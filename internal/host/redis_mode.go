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

func (c *redisPart) changeMode(change func(*cacheMode)) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	change(&c.mode)
}

func (c *redisPart) record(durable bool) error {
	if err := c.in.spec.RecordCache(durable); err != nil {
		return fmt.Errorf("record whether it is durable: %w", err)
	}
	c.changeMode(func(mode *cacheMode) { mode.durable = durable })
	return nil
}

// mustBeDurable must follow a Spend.
func (c *redisPart) mustBeDurable(release app.Release, isDurable bool) bool {
	return release.WantsDurableCacheAfter(isDurable) && c.in.spec.HasCacheVolume != nil && c.in.spec.HasCacheVolume()
}

// durability returns whether the cache is durable, and whether its next boot is to be. It must follow a Spend.
func (c *redisPart) durability() (is, wanted bool) {
	c.in.mu.Lock()
	mode, release := c.mode, c.in.release
	c.in.mu.Unlock()
	return mode.durable, mode.obstacle == nil && (mode.forCandidate || c.mustBeDurable(release, mode.durable))
}

// IsDurable must follow a Spend.
func (c *redisPart) IsDurable() bool {
	is, _ := c.durability()
	return is
}

// keepVolatile calls off a change to durable, and reports whether one was due.
func (c *redisPart) keepVolatile(why error) bool {
	if is, wanted := c.durability(); is || !wanted {
		return false
	}
	why = fmt.Errorf("%s stays volatile, which `deploy --redis volatile` accepts: %w", app.Cache, why)
	c.in.log.Printf("%v", why)
	c.changeMode(func(mode *cacheMode) { mode.obstacle = why })
	return true
}

func (c *redisPart) programFor(was, durable bool) program {
	programs, password := c.in.host.opts.Programs, c.readerPassword()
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

// programToBoot returns what the cache's next boot runs.
func (c *redisPart) programToBoot() (_ program, err error) {
	c.in.mu.Lock()
	mode := c.mode
	c.in.mu.Unlock()
	if mode.durable && mode.forsaken {
		err = c.record(false)
	}
	return c.programFor(c.durability()), err
}

// settle comes between the boot of a cache and its first caller.
func (c *redisPart) settle(ctx context.Context, p *process) error {
	if p.Settle != nil {
		if _, err := p.converse(ctx, p.Settle); err != nil {
			return err
		}
	}
	// A Redis that was killed may have written more than it synced, and this one has loaded that.
	if c.in.spec.Sync != nil {
		if err := c.in.spec.Sync(ctx, app.Cache); err != nil {
			return err
		}
	}
	if was, _ := c.durability(); was == p.durable {
		return nil
	}
	if err := c.record(p.durable); err != nil {
		return err
	}
	if !p.durable {
		c.emptyVolume(ctx)
	}
	return nil
}

// Fit restarts the cache, with its keys, if it is to become durable or to cease to be.
// The app must not run, as it would lose its connections. Its old versions are waited for.
func (c *redisPart) Fit(ctx context.Context) error {
	select {
	case c.fitting <- struct{}{}: // stops of one process must not overlap
		defer func() { <-c.fitting }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		if is, wanted := c.durability(); is == wanted {
			return nil
		}
		if err := c.in.web.awaitOldVersions(ctx, 0); err != nil {
			return err
		}
		proc, err := c.ensure(ctx)
		if err != nil {
			return err
		}
		switch _, wanted := c.durability(); {
		case wanted == proc.durable:
		case !wanted:
			proc.stop("it was restarted to become volatile")
		default:
			if err := c.checkRestartKeepsKeys(ctx, proc); err != nil {
				c.keepVolatile(err)
				continue
			}
			proc.restart("it was restarted to become durable")
			if err := c.in.wait(ctx, proc.gone); err != nil {
				return err
			} else if proc.lostData { // no deploy may pass over that
				c.keepVolatile(errors.New("it did not save its keys when it was stopped, and they are lost"))
			}
		}
	}
}

// PrepareFor makes the cache durable before a candidate that needs it so can take a job. stopApp ends the current version.
func (c *redisPart) PrepareFor(ctx context.Context, next app.Release, stopApp func(reason string) error) error {
	if !queuesJobs(next) {
		return nil
	} else if !c.mustBeDurable(next, false) {
		return c.Ensure(ctx)
	}
	if !c.IsDurable() {
		if err := stopApp("Redis restarts with its keys to become durable, so the current version"); err != nil {
			return err
		}
	}
	c.changeMode(func(mode *cacheMode) { mode.forCandidate, mode.obstacle = true, nil })
	err := c.Fit(ctx)
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return cmp.Or(err, c.mode.obstacle)
}
