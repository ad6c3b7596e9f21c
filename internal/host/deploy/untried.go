package deploy

import (
	"context"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
)

// SetReleaseAndCache has the app's next start boot a release that may need another kind of cache. It makes the cache
// durable before it calls record. FitCache makes it volatile afterwards. After an error the current release stays.
func (d *Deployer) SetReleaseAndCache(ctx context.Context, release app.Release, bundleDir string, out io.Writer, record func() error) error {
	cache := d.stack.Cache
	place, err := d.stack.App.Place()
	if err != nil {
		return err
	} else if err := cache.GiveUpBrokenFile(ctx, release); err != nil {
		return err
	}
	g, err := d.stack.AdmitAsIs(ctx)
	if err != nil {
		return err
	}
	ctx = g.Context()
	out, finish := guest.Detach(ctx, out)
	defer finish(nil)
	c := d.newCandidate(g, release, bundleDir, place) // which never boots
	defer c.Abandon()
	if err = cache.Ensure(ctx); err == nil {
		err = cache.PrepareFor(ctx, release, func(reason string) error { return c.stopFirst(ctx, out, reason) })
	}
	if err != nil {
		return g.Blame(err)
	} else if err := record(); err != nil {
		return err
	}
	place.Promise(release, bundleDir)
	return nil
}

// FitCache makes the cache of the kind that the current release wants. It must follow the change of release.
func (d *Deployer) FitCache(ctx context.Context) error {
	g, err := d.stack.AdmitAsIs(ctx)
	if err != nil {
		return err
	}
	defer g.Leave()
	return g.Blame(d.stack.Cache.Fit(g.Context()))
}
