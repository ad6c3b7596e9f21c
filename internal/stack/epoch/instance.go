package epoch

import (
	"context"
	"fmt"

	"tidewell/internal/app"
)

// deferredRelease was recorded without being tried. An instance that starts afterwards must
// have it, also for a request that looked the release up before.
type deferredRelease struct {
	release   app.Release
	bundleDir string
}

// Running returns the epoch's instance, or nil if nothing has been started.
func (e *Epoch) Running() Instance {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.instance
}

// InstanceFor returns the epoch's instance, starting it on release if there is none. Unless it is
// started for the app, it does without the release's files for as long as it can: a deploy is the cure for their loss.
func (e *Epoch) InstanceFor(ctx context.Context, release app.Release, forApp bool) (_ Instance, err error) {
	if instance := e.Running(); instance != nil {
		return instance, nil
	}
	var bundleDir string
	if forApp {
		if bundleDir, err = e.node.BundleDir(ctx, release); err != nil {
			return nil, err
		}
	}
	if err := e.lockBetweenReseals(ctx); err != nil {
		return nil, err
	}
	defer e.mu.Unlock()
	if e.instance != nil || e.ctx.Err() != nil {
		return e.instance, context.Cause(e.ctx)
	}
	if d := e.deferred; d != nil && d.release.Version > release.Version {
		release, bundleDir = d.release, d.bundleDir
	}
	instance, err := e.node.Start(e.spec(release, bundleDir))
	if err != nil {
		return nil, fmt.Errorf("start stack: %w", err)
	}
	e.instance = instance
	return instance, nil
}

// instanceToSave returns the epoch's instance. If there is none, none starts until the thaw:
// it would run the images that the seal names.
func (e *Epoch) instanceToSave() Instance {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.instance == nil {
		e.resealing = make(chan struct{})
	}
	return e.instance
}

func (e *Epoch) lockBetweenReseals(ctx context.Context) error {
	for {
		e.mu.Lock()
		thawed := e.resealing
		if thawed == nil || e.ctx.Err() != nil {
			return nil
		}
		e.mu.Unlock()
		select {
		case <-thawed:
		case <-e.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SetRelease retires the current version, so that the next request boots a release that is recorded.
func (e *Epoch) SetRelease(release app.Release, bundleDir string) {
	e.mu.Lock()
	instance := e.instance
	e.deferred = &deferredRelease{release, bundleDir}
	e.mu.Unlock()
	if instance != nil {
		instance.SetRelease(release, bundleDir)
		e.Pool.CloseIdle()
	}
}
