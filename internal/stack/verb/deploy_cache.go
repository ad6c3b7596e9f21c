package verb

import (
	"context"
	"fmt"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/stack"
)

// A cache becomes durable before its release is recorded, and volatile afterwards. In the other order
// a crash would lose acknowledged jobs, or bring the old workers back to empty queues.

func endsDurability(v stack.Visit, next app.Release) bool {
	return next.Redis == app.RedisVolatile && v.State().DurableCache
}

// changesCache reports whether the cache could be of the wrong kind once next is recorded.
func changesCache(v stack.Visit, current, next app.Release) bool {
	state := v.State()
	if !next.WantsDurableCache() {
		return endsDurability(v, next)
	} else if current.Version == 0 { // only a deploy that failed can have made one
		return state.HasImage(app.Cache) || v.Running() != nil
	}
	return !state.DurableCache || !current.WantsDurableCache()
}

// deferWithCache records a release without trying it, and changes the cache with it: commands and tunnels do not wait for the app's boot.
func deferWithCache(ctx context.Context, v stack.Visit, current, next app.Release, bundleDir string, opts DeployOptions) error {
	if current.Version == 0 {
		current = next
	}
	instance, err := v.InstanceOn(ctx, current)
	if err != nil {
		return err
	}
	err = instance.SetReleaseAndCache(ctx, next, bundleDir, opts.Out, func() error { return commitRelease(ctx, v, next, opts) })
	if err == nil && endsDurability(v, next) {
		tellOfCache(opts.Out, instance.FitCache(ctx))
	}
	return err
}

// bootAgain lets the cache of a version that runs become volatile.
func bootAgain(ctx context.Context, v stack.Visit, release app.Release) error {
	bundleDir, err := v.BundleDir(ctx, release)
	if err != nil {
		return err
	}
	v.SetRelease(release, bundleDir)
	instance, err := v.InstanceOn(ctx, release)
	if err != nil {
		return err
	}
	return instance.Ensure(ctx, app.Web)
}

// tellOfCache reports a failure that has come after the release's record, and so cannot fail the deploy.
func tellOfCache(out io.Writer, err error) {
	if err != nil && out != nil {
		fmt.Fprintf(out, "The release is recorded, but the restart that makes Redis volatile did not finish. The next request tries again: %v\n", err)
	}
}
