package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/engine/kept"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/front/api"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
	"tidewell/internal/wait"
)

const (
	// sweepEvery is how often all that follows from the set of replicas is checked afresh.
	sweepEvery = 10 * time.Minute
	// A release's files are checked this often while they are current, and when they boot or fail to.
	checkBundleEvery, checkFailingBundleEvery = 24 * time.Hour, time.Minute
	// bootWaitsForCheck keeps a large release, or a busy disk, from costing the requests that wait for the boot.
	bootWaitsForCheck = time.Second
	// poolAfter lets a deploy end before its files are pooled.
	poolAfter = 2 * time.Second
)

// replicaHooks is what the ledgers call.
type replicaHooks struct {
	*stack.Manager
	node *node
}

// Released implements ledger.Hooks.
func (h replicaHooks) Released(id app.ID, release app.Release) {
	h.node.schedules.Set(id, release)
	go func() {
		h.node.fetchBundle(id, release)
		h.node.poolSoon(id)
	}()
	go h.node.watchExpiry(id)
}

// Alarmed implements ledger.Hooks.
func (h replicaHooks) Alarmed(id app.ID, wakeUnix int64) { h.node.schedules.SetAlarm(id, wakeUnix) }

// replicaAdded takes up a replica that has arrived as a copy, or was found on disk.
func (n *node) replicaAdded(id app.ID) {
	state, err := n.stacks.Peek(id)
	if release, ok := state.Release(); ok && err == nil {
		n.schedules.Set(id, release)
		n.schedules.SetAlarm(id, state.WakeUnix)
	}
	if state.Origin.ExpiresUnix != 0 {
		go n.watchExpiry(id)
	}
	for _, release := range state.AllReleases() {
		n.fetchBundle(id, release)
	}
}

func (n *node) replicaArrived(id app.ID) {
	n.replicaAdded(id)
	n.poolSoon(id)
}

func (n *node) watchExpiry(id app.ID) {
	if wait.On(n.ctx, n.serving) == nil {
		n.calls.WatchExpiry(id)
	}
}

func (n *node) replicaRemoved(id app.ID) {
	n.schedules.Set(id, app.Release{})
	n.schedules.SetAlarm(id, 0)
	if err := n.stacks.Forget(id); err != nil {
		n.logger.Warn("files of a removed stack were left", "stack", id, "error", err)
	}
}

func (n *node) replicasOf(id app.ID) []peer.ID { return n.stacks.Replicas(id) }

func (n *node) tend(id app.ID) { n.stacks.Tend(n.ctx, id) }

// movable lets rebalancing move only the replicas of stacks that do not run.
func (n *node) movable(id app.ID) bool {
	if !wait.Closed(n.wired) {
		return false
	}
	state, err := n.stacks.Peek(id)
	return err == nil && !state.Open && !n.stacks.Active(id)
}

// isCopying is repair.Hooks.Copying. A session outlasts its seal until the copy has begun.
func (n *node) isCopying(id app.ID) bool {
	return wait.Closed(n.wired) && (n.stacks.Active(id) || n.stacks.Keeper.IsCopying(id))
}

// useOf is repair.Hooks.Use.
func (n *node) useOf(id app.ID) repair.Use {
	if !wait.Closed(n.wired) || n.stacks.Active(id) {
		return repair.RunsHere
	}
	if state, _ := n.stacks.Peek(id); n.stacks.Keeper.HasImages(id, state.State) {
		return repair.SleepsHere
	}
	return repair.OnlyVotes
}

// dataBytes is repair.Hooks.DataBytes.
func (n *node) dataBytes(id app.ID) int64 {
	if !wait.Closed(n.wired) {
		return 0
	}
	state, _ := n.stacks.Peek(id) // a damaged replica holds nothing
	return state.HeldBytes()
}

// weigh is cluster.Config.Weigh. Once a home has left, either holder of the images may get the next wake.
func (n *node) weigh(id app.ID) (w placement.Weight) {
	if wait.On(n.ctx, n.wired) != nil {
		return w
	}
	state, _ := n.stacks.Peek(id) // a damaged replica is weighed again when it is rebuilt
	w.Bytes = state.HeldBytes() + state.History.Bytes
	hasImages := n.stacks.Keeper.HasImages(id, state.State)
	if w.HasImages = hasImages; state.SleepsInImages() || state.Open { // also a copy that is not whole yet
		for _, part := range app.Parts {
			w.Bytes += cluster.DiskBytes(n.host.ImageDir(id, part))
		}
	}
	if isHome := state.Owner == n.cluster.Peers.Self(); isHome && state.Open || hasImages && (isHome || !slices.Contains(n.stacks.Replicas(id), state.Owner)) {
		w.Wakes = 1
	}
	return w
}

// handOver is repair.Hooks.BeforeLeave. Only a drain is worth disturbing a stack for.
func (n *node) handOver(ctx context.Context, id app.ID, successor peer.ID, membersIndex uint64) error {
	if err := wait.On(ctx, n.wired); err != nil {
		return err
	}
	handOver := n.stacks.HandOverIfAsleep
	if n.cluster.Members.Self().Draining {
		handOver = n.stacks.HandOver
	}
	err := handOver(ctx, id, successor, membersIndex)
	if errors.Is(err, stack.ErrInUse) {
		return repair.ErrInUse
	} else if err == nil {
		n.stacks.SettleBeforeLeaving(ctx, id)
		err = n.bequeathLogs(ctx, id, successor)
	}
	return err
}

// supplyReleases is repair.Hooks.Supply. Files that no replica has must not keep the data from being copied.
func (n *node) supplyReleases(ctx context.Context, id app.ID, to peer.ID) error {
	if err := wait.On(ctx, n.wired); err != nil {
		return err
	}
	state, err := n.stacks.Peek(id)
	if err != nil {
		return err
	}
	if members := n.cluster.Members; state.Level > members.LevelOf(to) { // it would refuse each copy, for as long as the job lasts
		return fmt.Errorf("the app is at format level %d: upgrade %s", state.Level, members.Name(to))
	}
	for _, release := range state.AllReleases() {
		if _, err := n.bundles.Ensure(ctx, release.Bundle, n.stacks.Replicas(id)); err != nil {
			n.logger.Warn("release files are not here to be passed on", "stack", id, "version", release.Version, "error", err)
		} else if err := n.bundles.CopyTo(ctx, release.Bundle, to); err != nil {
			lost := errors.Is(n.tryToMend(id, release, checkFailingBundleEvery), bundle.ErrMissing)
			if current, _ := state.Release(); !lost || release.Bundle == current.Bundle {
				return fmt.Errorf("copy the files of version %d: %w", release.Version, err)
			}
		}
	}
	return ctx.Err()
}

// onceWired returns a callback that waits, off the caller's goroutine, for the node to be whole.
func (n *node) onceWired(callback func(app.ID)) func(app.ID) {
	return func(id app.ID) {
		go func() {
			if wait.On(n.ctx, n.wired) == nil {
				callback(id)
			}
		}()
	}
}

// fetchBundle waits for room on a short disk that the stack can do without. A wake here would fetch the files itself.
func (n *node) fetchBundle(id app.ID, release app.Release) {
	const roomLook = 10 * time.Second
	for self := n.cluster.Peers.Self(); room.IsShort(0, n.cluster.DiskFree(self)) && n.stacks.IsOutvoted(id, self); {
		if !wait.For(n.ctx, roomLook) || n.stacks.IsGone(id) {
			return
		}
	}
	if _, err := n.bundles.Ensure(n.ctx, release.Bundle, n.stacks.Replicas(id)); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("release files are not here yet", "stack", id, "version", release.Version, "error", err)
	} else if err == nil && release.Static != "" {
		_, _ = n.bundles.Listing(n.ctx, release.Bundle) // ahead of the first request, which tries again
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

// cacheRefused is host.Options.CacheRefused.
func (n *node) cacheRefused(id app.ID) {
	if wait.On(n.ctx, n.wired) == nil {
		n.mover.Refused(n.ctx, id)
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
	ended := make(chan error, 1)
	go func() { ended <- n.tryToMend(id, release, 0) }()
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

// checkBundles finds the damage that stops no boot, and pools what is not yet. It leaves to the next sweep what it has no time for.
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

func (n *node) takesCopies(id app.ID) bool {
	return n.cluster.Groups.Holds(directory.GroupID(id)) && n.stacks.TakesCopies(id)
}

func (n *node) needs(id app.ID) (ledger.Needs, error) { return n.stacks.Needs(id) }

// getFiles is standby.Options.GetFiles.
func (n *node) getFiles(id app.ID, sealed host.Sealed, from peer.ID) {
	if wait.On(n.ctx, n.wired) != nil {
		return
	}
	failpoint.Hit("standby.files")
	state, _ := n.stacks.Peek(id)
	release, _ := state.Release()
	n.host.KeepModules()
	for _, part := range app.Parts {
		if sealed := sealed.Parts[part]; sealed.HasProcess() {
			files, _ := n.host.FilesOf(id, part, sealed.Image, release) // the next survey makes up for it
			n.files.Ensure([]peer.ID{from}, files...)
		}
	}
}

// fetchFiles is host.Options.FetchFiles.
func (n *node) fetchFiles(ctx context.Context, id app.ID, files []kept.File) {
	if wait.On(ctx, n.wired) == nil {
		n.files.Await(ctx, n.stacks.Replicas(id), files)
	}
}

// keepSweeping makes up for callbacks that a crash or an absent peer cut short.
func (n *node) keepSweeping() {
	for ok := true; ok; ok = wait.For(n.ctx, failpoint.AtMost("SWEEP", n.stacks.ChoreGap(sweepEvery))) {
		n.sweepBuilds()
		if err := n.sweep(); err != nil {
			n.logger.Warn("unused files were not removed", "error", err)
		}
		n.checkBundles()
		n.compactDrafted()
	}
}

// compactDrafted tidies the images that stacks have left behind when they moved. It can take long.
func (n *node) compactDrafted() {
	for _, id := range n.stacks.Held() {
		if n.stacks.Active(id) {
			continue
		} else if err := n.host.CompactDrafted(n.ctx, id, time.Now().Add(-failpoint.AtMost("DRAFT", draftLife))); err != nil && n.ctx.Err() == nil {
			n.logger.Warn("images were not compacted", "stack", id, "error", err)
		}
	}
}

func (n *node) sweepBuilds() {
	const patience = 10 * time.Second // for all, so that a silent directory does not hold up the other chores
	ctx, cancel := context.WithTimeout(n.ctx, patience)
	defer cancel()
	n.builder.Sweep(func(owner string) bool { return api.IsCacheOwnerGone(ctx, n.cluster.Directory, owner) })
}

// draftLife outlasts the wait of a draft for the image that builds on it.
const draftLife = 5 * time.Minute

func (n *node) sweep() error {
	withImages, _ := os.ReadDir(filepath.Join(n.config.Dir, "images"))
	for _, folder := range withImages {
		if _, err := n.stacks.Peek(app.ID(folder.Name())); errors.Is(err, stack.ErrUnknown) {
			n.replicaRemoved(app.ID(folder.Name()))
		} else if err := n.host.DropStaleDrafts(app.ID(folder.Name()), time.Now().Add(-failpoint.AtMost("DRAFT", draftLife))); err != nil {
			n.logger.Warn("a draft was not removed", "stack", folder.Name(), "error", err)
		}
	}
	dirs, unlisted := n.cluster.DiscardedReplicas()
	discarded, err := n.stacks.DiscardedNeed(dirs)
	inUse, unread := n.stacks.ForksNeed() // before, as a fork can become a replica, and after, for the reverse
	inUse.Releases, unread = append(inUse.Releases, discarded.Releases...), errors.Join(unread, unlisted, err)
	for _, id := range n.stacks.Held() {
		n.replicaAdded(id)
		if err := n.cluster.Groups.Verify(directory.GroupID(id)); err != nil && n.ctx.Err() == nil {
			n.logger.Warn("replica could not be checked", "stack", id, "error", err)
		}
		n.tend(id)
		n.cluster.Reweigh(id) // one that stays awake grows unseen
		needs, err := n.stacks.Needs(id)
		inUse.Releases, unread = append(inUse.Releases, needs.Releases...), errors.Join(unread, err)
	}
	forks, err := n.stacks.ForksNeed()
	if err = errors.Join(unread, err); err != nil {
		return err
	}
	inUse.Releases = append(inUse.Releases, forks.Releases...)
	return n.bundles.Collect(inUse, bundle.Grace)
}
