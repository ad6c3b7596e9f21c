// Package epoch holds what one epoch of a stack has on its home: the tenure, the volumes, the
// processes and the gate. It carries out what package life decides, and decides nothing itself.
//
// Claim, Save, Thaw, Seal and TearDown are called one at a time. All else is safe for concurrent use.
package epoch

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host/service"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/usage"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// Epoch lasts from a claim to the seal or the fence.
type Epoch struct {
	Bid
	ID    app.ID
	Began time.Time // like the nonce, it is set just before Claim
	// Pool has the kept connections to the app.
	Pool *upstream.Pool
	// Unwell says that the app failed its last health check.
	Unwell atomic.Bool
	// WakeBytes were faulted in before the first answer.
	WakeBytes atomic.Int64
	// OnlyNoise says that no visitor has come, so that the save is to keep what earlier wakes have shown.
	OnlyNoise atomic.Bool
	// OwesWake says that the app has come with work for which no seal has named a wake.
	OwesWake atomic.Bool
	// Meter counts what the epoch costs.
	Meter usage.Meter

	node   Node
	ctx    context.Context
	mounts map[app.Part]*lazyMount // the map itself never changes
	draft  draft

	grant         volume.Grant
	renewingGrant sync.Mutex

	wanted  atomic.Bool // Claim has begun
	opening sync.Mutex  // guards log until then

	// The fields of this block are set before claimed is closed.
	claimed   chan struct{}
	claimErr  error
	claimTook time.Duration
	log       *group.Handle
	tenure    *ledger.Tenure

	calledOut  atomic.Bool // the stack has opened a connection or sent a query, so answers may come at any time
	forReboot  atomic.Bool // the latest save is to keep the cache's keys
	sparing    atomic.Bool // see sparesKeys
	pointIsDue atomic.Bool // followWrites runs

	saving    atomic.Pointer[life.Save] // that is under way
	clockLead atomic.Int64              // a time.Duration, as checkClock last found it

	mu        sync.Mutex    // guards the fields below
	instance  Instance      // nil until something must run
	resealing chan struct{} // closed once a save that found no instance is undone
	deferred  *deferredRelease
	sampler   *time.Timer // of the usage
	loss      error       // of the cache, in the seal

	rewind      *Rewind
	rewindTaken bool // from a Save until its Thaw
}

// New returns an epoch that is yet to be claimed, and that lasts until ctx ends.
func New(ctx context.Context, node Node, id app.ID, bid Bid) *Epoch {
	e := &Epoch{
		Bid: bid, ID: id, node: node, ctx: ctx, claimed: make(chan struct{}),
		mounts: map[app.Part]*lazyMount{app.Web: {}, app.DB: {}, app.Cache: {quotaBytes: service.RedisVolumeBytes}},
	}
	e.grant.Renew = e.renewGrant
	e.Unwell.Store(bid.Before.Unwell)
	e.Pool = upstream.NewPool(func(ctx context.Context) (net.Conn, error) { return e.Running().Dial(ctx, app.Web) })
	return e
}

// Context ends with the epoch.
func (e *Epoch) Context() context.Context { return e.ctx }

// Tenure, Log and State may be called once the claim has succeeded.
func (e *Epoch) Tenure() *ledger.Tenure { return e.tenure }

// Log returns the stack's log.
func (e *Epoch) Log() *group.Handle { return e.log }

// State returns what the stack's log holds.
func (e *Epoch) State() ledger.State { return e.tenure.Machine().State() }

// Prepare begins to rebuild the likely parts, and loads the log. It spends nothing, so it may come before anything has asked for the stack.
func (e *Epoch) Prepare(ctx context.Context, groups *group.Host) (err error) {
	if release, _ := e.Before.Release(); len(e.Likely) > 0 {
		if _, err := e.InstanceFor(ctx, release, slices.Contains(e.Likely, app.Web)); err != nil {
			return err
		}
	}
	e.opening.Lock()
	defer e.opening.Unlock()
	if e.log != nil || e.ctx.Err() != nil {
		return context.Cause(e.ctx)
	}
	if e.log, err = groups.Open(directory.GroupID(e.ID)); err != nil {
		return err
	}
	if machine, ok := e.log.Machine().(*ledger.Machine); ok && slices.Contains(e.Likely, app.DB) {
		go func() {
			if store, err := machine.Volume(app.DB); err == nil {
				store.Warm()
			}
		}()
	}
	return nil
}

// Claim commits the activation while the likely parts are rebuilt. Nothing of them runs until spend lets it.
func (e *Epoch) Claim(ctx context.Context, groups *group.Host, self peer.ID) (err error) {
	defer func() {
		e.claimErr, e.claimTook = err, time.Since(e.Began)
		close(e.claimed)
	}()
	e.wanted.Store(true)
	if err := e.Prepare(ctx, groups); err != nil {
		return err
	}
	failpoint.Hit("wake.claiming")
	if e.Before.Owner != 0 && e.Before.Owner != self {
		failpoint.DelayWithout(failpoint.Takeover, 10*time.Second)
	}
	e.tenure, err = ledger.Claim(ctx, e.log, ledger.Activation{Owner: self, Revision: e.Before.Revision, Nonce: e.Nonce, Resume: e.Likely})
	if err == nil {
		e.watchUsage()
		failpoint.Hit("wake.claimed")
	}
	return err
}

// Claimed returns the epoch's number and how long its claim took, or zeros while that is on its way.
func (e *Epoch) Claimed() (number uint64, took time.Duration) {
	if !wait.Closed(e.claimed) {
		return 0, 0
	} else if e.tenure == nil {
		return 0, e.claimTook
	}
	return e.tenure.Epoch(), e.claimTook
}

// IsSealed reports whether this replica has applied the epoch's own seal.
func (e *Epoch) IsSealed() bool {
	state := e.State()
	return state.Epoch == e.tenure.Epoch() && !state.Open
}

// TearDown follows the end of the context. It aborts the volumes before it kills the parts, so that the
// dirty pages of a fenced copy die with it. The log stays open until afterKill has returned.
func (e *Epoch) TearDown(afterKill func()) {
	if e.tenure != nil {
		e.tenure.End(context.Cause(e.ctx))
	}
	e.stopWatchingUsage()
	e.Pool.CloseIdle()
	for _, part := range app.Parts {
		e.mounts[part].abort()
	}
	if instance := e.Running(); instance != nil {
		instance.Kill()
	}
	afterKill()
	e.opening.Lock()
	defer e.opening.Unlock()
	if e.log != nil {
		e.log.Close()
	}
}
