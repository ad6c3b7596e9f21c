package verb

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack"
)

// Run runs a command beside the app and returns its exit status. It fills
// in spec's release, unless spec names one, and its folder.
func Run(ctx context.Context, v stack.Visit, spec host.RunSpec) (int, error) {
	instance, current, err := v.Instance(ctx)
	if err != nil {
		return 0, err
	}
	if spec.Release.Bundle == "" {
		spec.Release = current
	}
	if spec.BundleDir, err = v.BundleDir(ctx, spec.Release); err != nil {
		return 0, err
	}
	spec.Stdout, spec.Stderr = v.Gated(ctx, spec.Stdout), v.Gated(ctx, spec.Stderr)
	asked := time.Now()
	spec.Starting = func() {
		v.CommandStarts(instance, asked)
		if !v.State().Unstarted { // an app that has no image is not woken otherwise
			instance.WakeForQueues(app.DB)
			instance.WakeForQueues(app.Cache)
		}
	}
	status, err := instance.Run(ctx, spec)
	if err != nil {
		return 0, err
	}
	// Users take a finished command's files as stored, and its status is output too.
	if err := v.Flush(ctx); err != nil {
		return 0, stack.Unavailable(err)
	}
	return status, stack.Unavailable(v.Confirm(ctx))
}
