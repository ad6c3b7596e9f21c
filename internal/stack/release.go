package stack

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
)

// BeganWithImage reports whether the epoch found an image of the part.
func (v Visit) BeganWithImage(part app.Part) bool {
	return !v.user.Before.Sealed.Parts[part].Image.IsZero()
}

// AcceptsRelease fails if the release has a setting that one of the stack's replicas could not keep.
func (v Visit) AcceptsRelease(release app.Release) error {
	return v.user.Tenure().Accepts(ledger.Record{Kind: ledger.KindRelease, Release: release})
}

// SettleHome writes the default home into a release while a replica's node would give it another, and takes it out afterwards.
func (v Visit) SettleHome(release app.Release) app.Release {
	if release = service.WithoutHome(release); v.user.Tenure().Level() < format.Five {
		return service.WithHome(release)
	}
	return release
}

// CommitRelease records the next release. After an error it may commit all the same: see Conclude.
func (v Visit) CommitRelease(release app.Release) error {
	return v.CommitFork(release, ledger.Origin{})
}

// CommitFork is CommitRelease for a stack that has borrowed its volumes, unless origin is zero.
func (v Visit) CommitFork(release app.Release, origin ledger.Origin) error {
	s := v.user.session
	if err := s.Tenure().Commit(ledger.Record{Kind: ledger.KindRelease, Release: release, Origin: origin}); err != nil {
		return err
	}
	s.SetQuota(release.Limits.DiskBytes)
	s.Unwell.Store(false)
	s.setIdle()
	if len(release.Schedules) > 0 && s.Tenure().Level() >= format.Five {
		_ = s.Tenure().Commit(ledger.Record{Kind: ledger.KindWatch}) // or else the next call or seal brings it
	}
	return nil
}

// Promote sends requests to a candidate whose release is recorded.
func (v Visit) Promote(candidate Candidate) {
	candidate.Promote()
	v.user.Pool.CloseIdle()
}

// SetRelease retires the current version, so that the next request boots a release that is recorded.
func (v Visit) SetRelease(release app.Release, bundleDir string) {
	v.user.SetRelease(release, bundleDir)
}

// Conclude ends the epoch after a commit has failed, and asks the replicas for the state.
// That is final if nothing of the epoch can still commit, which takes a later epoch.
func (v Visit) Conclude(ctx context.Context, cause error) (_ ledger.State, final bool) {
	s := v.user.session
	s.end(cause)
	if awaitBefore(ctx, s.done, time.Now().Add(life.TearDownPatience)) == nil {
		if next, err := s.manager.Visit(ctx, s.ID, ToDeploy); err == nil {
			defer next.Leave()
		}
	}
	state, err := s.manager.Confirmed(ctx, s.ID)
	return state, err == nil && !state.Holds(s.Tenure().Epoch())
}

// OweWake has the stack woken after its next sleep, unless the app has run by then.
func (v Visit) OweWake() { v.user.OwesWake.Store(true) }

// SettleSchedulers leaves them out where the log would, so that the app does not stay awake before its owner can give sleep_anyway.
func (v Visit) SettleSchedulers(release app.Release) app.Release {
	if v.user.Tenure().Level() < format.Seven {
		release.Schedulers = nil
	}
	return release
}
