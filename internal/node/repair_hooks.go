package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/wait"
)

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

// handOver is repair.Hooks.Leave. Only a drain is worth disturbing a stack for.
func (n *node) handOver(ctx context.Context, id app.ID, successor peer.ID, membersIndex uint64, swap func() error) error {
	if err := wait.On(ctx, n.wired); err != nil {
		return err
	}
	err := n.stacks.Cede(ctx, id, stack.Succession{To: successor, Members: membersIndex, IfAsleep: !n.cluster.Members.Self().Draining, Swap: func() error {
		n.stacks.SettleBeforeLeaving(ctx, id)
		if err := n.bequeathLogs(ctx, id, successor); err != nil {
			return err
		}
		err := swap()
		if errors.Is(err, repair.ErrMayHaveLeft) {
			return stack.Unsettled{Err: err}
		}
		return err
	}})
	if errors.Is(err, stack.ErrInUse) {
		return repair.ErrInUse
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
			lost := errors.Is(n.awaitMending(ctx, id, release, checkFailingBundleEvery), bundle.ErrMissing)
			if current, _ := state.Release(); !lost || release.Bundle == current.Bundle {
				return fmt.Errorf("copy the files of version %d: %w", release.Version, err)
			}
		}
	}
	return ctx.Err()
}
