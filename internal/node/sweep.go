package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/api"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
)

// keepSweeping frees room, and so waits neither for room nor for another node.
func (n *node) keepSweeping() {
	n.repeat("sweep", func() {
		if err := n.sweep(); err != nil {
			n.logger.Warn("unused files were not removed", "error", err)
		}
	})
}

// compactDrafted tidies the images that a stack has left behind when it moved. It can take long.
func (n *node) compactDrafted(ctx context.Context, id app.ID) {
	if n.stacks.Active(id) {
		return
	} else if err := n.host.CompactDrafted(ctx, id, time.Now().Add(-failpoint.AtMost("DRAFT", draftLife))); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("images were not compacted", "stack", id, "error", err)
	}
}

func (n *node) sweepBuilds() {
	const patience = 10 * time.Second // for all, as the directory may be silent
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
