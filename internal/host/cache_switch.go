package host

import (
	"context"
	"io"

	"tidewell/internal/app"
)

// SetReleaseAndCache is SetRelease for a release that may need another kind of cache. It makes the cache durable before
// it calls record. FitCache makes it volatile afterwards. After an error the current release stays.
func (in *Instance) SetReleaseAndCache(ctx context.Context, release app.Release, bundleDir string, out io.Writer, record func() error) error {
	network, err := in.network()
	if err != nil {
		return err
	} else if err := in.cache.giveUpBrokenFile(ctx, release); err != nil {
		return err
	}
	g, err := in.addGuest(ctx)
	if err != nil {
		return err
	}
	out, finish := detach(g.ctx, out)
	defer finish(nil)
	c := &Candidate{in: in, release: release, bundleDir: bundleDir, leave: g.leave} // which never boots
	defer c.Abandon()
	if err = in.Ensure(g.ctx, app.Cache); err == nil {
		err = c.prepareCache(g.ctx, func(reason string) error { return c.stopFirst(g.ctx, network, out, reason) })
	}
	if err != nil {
		return g.blame(err)
	} else if err := record(); err != nil {
		return err
	}
	if c.standIn == nil {
		in.SetRelease(release, bundleDir)
		in.web.closeIdle()
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.release, in.bundleDir, c.evicted = release, bundleDir, false // the version that it stopped is not to come back
	in.limitCPU(network.box, release)
	return nil
}

// FitCache makes the cache of the kind that the current release wants. It must follow a SetRelease.
func (in *Instance) FitCache(ctx context.Context) error {
	g, err := in.addGuest(ctx)
	if err != nil {
		return err
	}
	defer g.leave()
	return g.blame(in.cache.fit(g.ctx))
}
