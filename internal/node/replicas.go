package node

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/engine/kept"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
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
		h.node.fetchBundle(h.node.ctx, id, release)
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
}

// checkReplica is a chore.
func (n *node) checkReplica(_ context.Context, id app.ID) {
	n.replicaAdded(id)
	if err := n.cluster.Groups.Verify(directory.GroupID(id)); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("replica could not be checked", "stack", id, "error", err)
	}
	n.tend(id)
	n.cluster.Reweigh(id) // one that stays awake grows unseen
}

func (n *node) replicaArrived(id app.ID) {
	n.replicaAdded(id)
	n.noteForArchive(id)
	n.fetchBundles(n.ctx, id)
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

// tend follows a change of a stack's replicas, which may leave its uploads to this node.
func (n *node) tend(id app.ID) {
	n.noteForArchive(id)
	n.stacks.Tend(n.ctx, id)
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

// cacheRefused is host.Options.CacheRefused.
func (n *node) cacheRefused(id app.ID) {
	if wait.On(n.ctx, n.wired) == nil {
		n.mover.Refused(n.ctx, id)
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
