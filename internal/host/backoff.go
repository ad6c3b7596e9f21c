package host

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/pace"
)

const firstPause, longestPause = time.Second, 30 * time.Second

// backOff spaces the starts of an app that keeps failing. Meanwhile callers get the last failure at once,
// so that nothing waits on the pause: no sleep, deploy or deadline. The zero value allows a start.
type backOff struct {
	failure error
	pause   time.Duration
	until   time.Time
}

// fail allows one more start at once, since a first failure may be chance.
func (b *backOff) fail(err error, now time.Time) {
	if b.failure != nil {
		b.pause = min(max(2*b.pause, firstPause), longestPause)
	}
	b.failure, b.until = err, now.Add(b.pause)
}

func (b *backOff) err(now time.Time) error {
	if now.Before(b.until) {
		return b.failure
	}
	return nil
}

// programError says that a program is at fault and not the platform.
type programError struct {
	error
	source string // see program
}

func (e programError) Unwrap() error { return e.error }

func (p *process) blame(err error) error {
	if err == nil {
		return nil
	}
	return programError{err, p.source}
}

// IsAtFault reports whether a start has failed through the part's own program.
func (p *part) IsAtFault(err error) bool {
	failed, ok := errors.AsType[programError](err)
	return ok && failed.source == string(p.name)
}

// noteFailure makes a pause only for the app's own failures, but a damaged release can fail a start earlier too.
func (a *appPart) noteFailure(err error) {
	if !errors.Is(err, pace.ErrBusy) {
		if a.IsAtFault(err) {
			a.backOff.fail(err, time.Now())
		}
		a.ReportFailedBoot(a.in.release)
	}
	a.revive(a.status.Asked)
}

func (a *appPart) ReportFailedBoot(release app.Release) {
	if tell := a.in.host.opts.BootFailed; tell != nil {
		go tell(a.in.spec.ID, release)
	}
}

func (a *appPart) CheckFiles(ctx context.Context, release app.Release) {
	if check := a.in.host.opts.CheckFiles; check != nil {
		check(ctx, a.in.spec.ID, release)
	}
}

// Mended lets the apps that run a bundle be tried again at once.
func (h *Host) Mended(bundle string) {
	for _, found := range h.instances.Range {
		in := found.(*Instance)
		in.mu.Lock()
		runsIt := in.release.Bundle == bundle
		in.mu.Unlock()
		if runsIt {
			_ = in.refreshFiles() // the next boot tries again
			in.web.endBackOff()
		}
	}
}

// endBackOff follows whatever may have mended the app.
func (a *appPart) endBackOff() {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	a.backOff = backOff{}
}
