package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/api"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/wait"
)

// sweepEvery is how often all that follows from the set of replicas is checked afresh.
const sweepEvery = 10 * time.Minute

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
