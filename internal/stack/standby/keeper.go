package standby

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/engine/platform"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// Images is a node's folder of images. Its methods are those of host.Host.
type Images interface {
	Has(app.ID, host.Sealed) bool
	CanOpen(app.ID, host.Sealed) bool
	Prune(id app.ID, keep host.Sealed) error
}

// Copies moves and tidies images. Its methods are those of Copier.
type Copies interface {
	Push(ctx context.Context, id app.ID, sealed host.Sealed, to peer.ID) error
	Compact(ctx context.Context, id app.ID, sealed host.Sealed) error
	ListOn(ctx context.Context, id app.ID, node peer.ID) (Held, error)
	DropOn(ctx context.Context, spent Held, node peer.ID) error
}

// KeeperOptions connects a Keeper to its node, and to the stacks' life cycle there.
type KeeperOptions struct {
	Peers  *peer.Transport
	Groups *group.Host
	Images Images
	Copies Copies
	Logger *slog.Logger
	// NoStandby keeps images here alone.
	NoStandby bool
	// Cramped, if set, reports whether a node is short of room.
	Cramped func(peer.ID) bool
	// DiskFree, if set, returns a node's free bytes, or 0 if that is not known.
	DiskFree func(peer.ID) int64
	// Platform, if set, returns a node's platform, or zero if that is not known.
	Platform func(peer.ID) platform.Platform
	// LacksPostgres, if set, reports whether a node could not run the stack's database.
	LacksPostgres func(app.ID, peer.ID) bool
	// RedisLoads is that of host.Host.
	RedisLoads func(ctx context.Context, format string) (bool, error)

	Peek          func(app.ID) (ledger.Hint, error)
	Confirmed     func(context.Context, app.ID) (ledger.State, error)
	OtherReplicas func(app.ID) []peer.ID
	// HasLeft reports whether the stack neither runs here nor may start here.
	HasLeft func(app.ID) bool
	// IfAtRest calls do, unless the stack runs here or the node is stopping. Neither begins meanwhile.
	IfAtRest func(id app.ID, do func())
}

// Keeper looks after the images that seals leave on a node: it drops older ones, and sees that they have a standby.
type Keeper struct {
	KeeperOptions
	self       peer.ID
	ctx        context.Context
	background sync.WaitGroup

	mu    sync.Mutex // no option is called under it
	notes map[app.ID]notes
}

// notes are what a Keeper has in mind about one stack. To lose them costs only time.
type notes struct {
	standby   standbyCopy
	preferred peer.ID // see Prefer
	upkeep    *upkeep
}

// NewKeeper returns a Keeper that works until ctx ends, and serves its peer call.
func NewKeeper(ctx context.Context, opts KeeperOptions) *Keeper {
	k := &Keeper{KeeperOptions: opts, self: opts.Peers.Self(), ctx: ctx, notes: map[app.ID]notes{}}
	peer.Handle(k.Peers, holdsCall, k.serveHolds)
	peer.Handle(k.Peers, loadsCall, k.serveLoads)
	return k
}

// Wait follows the end of the Keeper's context, and returns once its work has ended.
func (k *Keeper) Wait() { k.background.Wait() }

// Forget ends the work on a stack whose replica has gone from this node.
func (k *Keeper) Forget(id app.ID) {
	k.stopUpkeep(id)
	k.note(id, func(n *notes) { *n = notes{} })
}

func (k *Keeper) notesOn(id app.ID) notes {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.notes[id]
}

func (k *Keeper) note(id app.ID, change func(*notes)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	n := k.notes[id]
	if change(&n); n == (notes{}) {
		delete(k.notes, id)
	} else {
		k.notes[id] = n
	}
}

// upkeep is the background work that follows a seal.
type upkeep struct {
	cancel context.CancelFunc
	copied chan struct{} // closed when the copy has ended, well or not
	done   chan struct{}
}

// AfterSeal drops the older images, and starts to copy and compact the new ones.
// The stack's session must not have ended yet, so that no wake is using the folder.
func (k *Keeper) AfterSeal(id app.ID, state ledger.State) {
	k.stopUpkeep(id)
	if err := k.Images.Prune(id, state.Sealed); err != nil {
		k.Logger.Warn("old images could not be removed", "stack", id, "error", err)
	}
	if slices.ContainsFunc(app.Parts, state.HasImage) {
		k.note(id, func(n *notes) { n.upkeep = k.startUpkeep(id, state, n.standby.epoch != state.Epoch) })
	}
}

// Tend follows a change of the stack's replicas, with which the standby may have gone.
// It also makes up for a copy that failed. If all is known to be well it sends nothing.
func (k *Keeper) Tend(ctx context.Context, id app.ID) {
	if k.AwaitUpkeep(ctx, id) != nil { // it may be copying to the replica that has gone
		return
	}
	state, _ := k.Peek(id)
	members, _ := k.Groups.Members(directory.GroupID(id))
	if !k.doubtsStandby(id, state.State, members) {
		return
	}
	if holder := k.FindHolder(ctx, id, state.State); holder != 0 {
		k.noteStandby(id, standbyCopy{holder, state.Epoch, members.Index})
		return
	}
	now, _ := k.Peek(id)
	k.IfAtRest(id, func() {
		k.note(id, func(n *notes) {
			if now.Revision == state.Revision && n.upkeep == nil {
				n.upkeep = k.startUpkeep(id, state.State, true)
			}
		})
	})
	_ = k.AwaitUpkeep(ctx, id)
}

// doubtsStandby reports whether it is for this node to see that its images have a second copy.
func (k *Keeper) doubtsStandby(id app.ID, state ledger.State, members group.Members) bool {
	if len(members.Leaving) > 0 || len(members.Voters) > placement.Copies {
		return false // the end of the change tells who should have it
	}
	copied := k.notesOn(id).standby
	known := copied.epoch == state.Epoch && copied.membersIndex >= members.Index && k.canRun(copied.node, state)
	return k.AnswersFor(id, state) && !known && k.HasImages(id, state) && !k.HasLeft(id) && len(k.pushOrder(id, state)) > 0
}

// AnswersFor reports whether this node is to look after the images that it has. Once the
// replicas have changed every holder is, since the owner may be gone, or back without them.
func (k *Keeper) AnswersFor(id app.ID, state ledger.State) bool {
	members, _ := k.Groups.Members(directory.GroupID(id))
	return state.Owner == k.self || members.Index > state.Revision && state.SleepsInImages()
}

// startUpkeep needs mu.
func (k *Keeper) startUpkeep(id app.ID, state ledger.State, needsCopy bool) *upkeep {
	ctx, cancel := context.WithCancel(k.ctx)
	job := &upkeep{cancel, make(chan struct{}), make(chan struct{})}
	k.background.Go(func() {
		var err error
		if needsCopy {
			err = k.PushToStandby(context.WithValue(ctx, spareKey{}, !k.HasLeft(id)), id, state)
		}
		if close(job.copied); !k.HasLeft(id) {
			k.seeToOthers(ctx, id, state)
			err = errors.Join(err, k.Copies.Compact(ctx, id, state.Sealed))
		}
		if err != nil && ctx.Err() == nil {
			k.Logger.Warn("images were not copied or compacted", "stack", id, "error", err)
		}
		cancel()
		k.note(id, func(n *notes) { n.upkeep = nil })
		close(job.done)
	})
	return job
}

// seeToOthers follows a copy to the standby. Without one, the others' earlier images may yet spare most of it.
func (k *Keeper) seeToOthers(ctx context.Context, id app.ID, state ledger.State) {
	standby := k.StandbyOf(id, state)
	for _, node := range k.OtherReplicas(id) {
		if standby != 0 && node != standby {
			k.dropSpent(ctx, id, state.Sealed, node)
		}
	}
}

func (k *Keeper) stopUpkeep(id app.ID) {
	if job := k.notesOn(id).upkeep; job != nil {
		job.cancel()
		<-job.done
	}
}

// IsCopying reports whether the copy that follows a seal is under way.
func (k *Keeper) IsCopying(id app.ID) bool {
	job := k.notesOn(id).upkeep
	return job != nil && !wait.Closed(job.copied)
}

// AwaitCopy waits for the copy that follows a seal to end, well or not.
func (k *Keeper) AwaitCopy(ctx context.Context, id app.ID) error {
	if job := k.notesOn(id).upkeep; job != nil {
		return wait.On(ctx, job.copied)
	}
	return nil
}

// AwaitUpkeep is AwaitCopy, and waits for the compaction too.
func (k *Keeper) AwaitUpkeep(ctx context.Context, id app.ID) error {
	if job := k.notesOn(id).upkeep; job != nil {
		return wait.On(ctx, job.done)
	}
	return nil
}
