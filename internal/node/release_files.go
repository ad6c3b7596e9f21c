package node

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
	"tidewell/internal/wait"
)

const (
	// A release's files are checked this often while they are current, and when they boot or fail to.
	checkBundleEvery, checkFailingBundleEvery = 24 * time.Hour, time.Minute
	// bootWaitsForCheck keeps a large release, or a busy disk, from costing the requests that wait for the boot.
	bootWaitsForCheck = time.Second
	// poolAfter lets a deploy end before its files are pooled.
	poolAfter = 2 * time.Second
)

func (n *node) fetchBundles(ctx context.Context, id app.ID) {
	state, _ := n.stacks.Peek(id) // a damaged replica arrives anew
	for _, release := range state.AllReleases() {
		n.fetchBundle(ctx, id, release)
	}
}

func (n *node) isShortOfDisk() bool {
	return room.IsShort(0, n.cluster.DiskFree(n.cluster.Peers.Self()))
}

// fetchOnceRoomy makes up for the fetches that were put off.
func (n *node) fetchOnceRoomy() {
	const roomLook = 10 * time.Second
	for wait.For(n.ctx, wait.Beat(roomLook)) {
		for id := range n.putOff.Range {
			if n.isShortOfDisk() {
				break
			}
			n.putOff.Delete(id)
			n.fetchBundles(n.ctx, id.(app.ID))
		}
	}
}

// fetchBundle is put off on a short disk that the stack can do without. A wake here would fetch the files itself.
func (n *node) fetchBundle(ctx context.Context, id app.ID, release app.Release) {
	if n.isShortOfDisk() && n.stacks.IsOutvoted(id, n.cluster.Peers.Self()) {
		n.putOff.Store(id, nil)
	} else if _, err := n.bundles.Ensure(ctx, release.Bundle, n.stacks.Replicas(id)); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("release files are not here yet", "stack", id, "version", release.Version, "error", err)
	} else if err == nil && release.Static != "" {
		_, _ = n.bundles.Listing(ctx, release.Bundle) // ahead of the first request, which tries again
	}
}

func (n *node) poolSoon(id app.ID) {
	if wait.On(n.ctx, n.wired) == nil && wait.For(n.ctx, poolAfter) {
		state, _ := n.stacks.Peek(id)
		n.poolBundles(id, state.State)
	}
}

// poolBundles waits for level 7, after which the stack's replicas cannot go back to a release that would not read the result.
func (n *node) poolBundles(id app.ID, state ledger.State) {
	if state.Level < format.Seven {
		return
	}
	for _, release := range state.AllReleases() {
		if err := n.bundles.Pool(n.ctx, release.Bundle); err != nil && n.ctx.Err() == nil {
			n.logger.Warn("release files keep their own copies of packages", "stack", id, "version", release.Version, "error", err)
		}
	}
}

// checkBeforeBoot is host.Options.CheckFiles. A long check goes on beside the boot.
func (n *node) checkBeforeBoot(ctx context.Context, id app.ID, release app.Release) {
	if !wait.Closed(n.wired) || n.bundles.ArrivedWithin(release.Bundle, checkFailingBundleEvery) {
		return
	}
	checking, done := context.WithTimeout(ctx, bootWaitsForCheck)
	go func() {
		defer done()
		n.mendBundle(id, release, checkFailingBundleEvery)
	}()
	<-checking.Done()
}

// mendBeforeCopy is host.Options.MendFiles.
func (n *node) mendBeforeCopy(ctx context.Context, id app.ID, release app.Release) error {
	if err := wait.On(ctx, n.wired); err != nil {
		return err
	}
	return n.awaitMending(ctx, id, release, 0)
}

// awaitMending lets the mending go on if ctx ends, as others may share it.
func (n *node) awaitMending(ctx context.Context, id app.ID, release app.Release, maxAge time.Duration) error {
	ended := make(chan error, 1)
	go func() { ended <- n.tryToMend(id, release, maxAge) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// bootFailed is host.Options.BootFailed.
func (n *node) bootFailed(id app.ID, release app.Release) {
	if wait.On(n.ctx, n.wired) == nil {
		n.mendBundle(id, release, checkFailingBundleEvery)
	}
}

func (n *node) mendBundle(id app.ID, release app.Release, maxAge time.Duration) {
	_ = n.tryToMend(id, release, maxAge) // which has logged it
}

func (n *node) tryToMend(id app.ID, release app.Release, maxAge time.Duration) error {
	mended, err := n.bundles.Mend(n.ctx, release.Bundle, n.stacks.Replicas(id), maxAge)
	if len(mended) > 0 {
		n.host.Mended(release.Bundle)
		n.logger.Warn("release files were damaged, and are mended", "stack", id, "version", release.Version, "count", len(mended), "first", mended[0])
	}
	if err != nil && n.ctx.Err() == nil {
		n.logger.Error("release files could not be checked or mended", "stack", id, "version", release.Version, "error", err)
	}
	return err
}

// checkBundles finds the damage that stops no boot, and pools what is not yet. It leaves to its next round what it has no time for.
func (n *node) checkBundles() {
	began := time.Now()
	for _, id := range n.stacks.Held() {
		state, _ := n.stacks.Peek(id)
		if release, ok := state.Release(); ok && time.Since(began) < sweepEvery && !n.bundles.ArrivedWithin(release.Bundle, checkBundleEvery) {
			n.mendBundle(id, release, checkBundleEvery)
		}
		if time.Since(began) < sweepEvery {
			n.poolBundles(id, state.State)
		}
	}
}
