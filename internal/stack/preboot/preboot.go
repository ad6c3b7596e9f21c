// Package preboot boots the stacks whose next visitor would have to wait for that, and has them sleep again.
// An app that needs over 4.5 s to boot would refuse that visitor. See journal/design/booting-ahead.md.
package preboot

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
)

const (
	// settleTime is how long a stack must have needed a boot. After a fault its visitors go first.
	settleTime = time.Minute
	// OwnerPatience is how long a silent home keeps stacks that nobody asks for. It may be cut off, with their caches.
	OwnerPatience = 5 * time.Minute
	retryPause    = 10 * time.Minute
	bootTimeout   = 5 * time.Minute
)

// purpose is what status shows as the cause of the wake.
const purpose stack.Purpose = "boot ahead"

// Booter is not safe for concurrent use.
type Booter struct {
	Stacks *stack.Manager
	// Lost reports whether a node has been down for so long.
	Lost   func(peer.ID, time.Duration) bool
	Logger *slog.Logger

	cases map[app.ID]*need
}

// need is a stack that would boot, as of one revision.
type need struct {
	revision uint64
	due      time.Time   // zero once its boot has been tried, and has left it as it is
	leftAt   chan uint64 // gets the revision at which that boot has left it, after its rest
}

// Note takes in what this replica knows of a stack. Each round is to name every stack, and to end with BootDue.
func (b *Booter) Note(ctx context.Context, id app.ID, state ledger.State) {
	known := b.cases[id]
	if known != nil && known.leftAt != nil {
		select {
		case revision := <-known.leftAt:
			*known = need{revision: revision}
		default:
			return
		}
	}
	switch {
	case !b.wouldBoot(ctx, id, state):
		delete(b.cases, id)
	case known == nil || known.revision != state.Revision:
		if b.cases == nil {
			b.cases = map[app.ID]*need{}
		}
		b.cases[id] = &need{revision: state.Revision, due: time.Now().Add(settleTime)}
	}
}

// Covers reports whether a stack is of a kind that is booted ahead. One that only a tunnel or a command has had open is not.
func Covers(state ledger.State) bool {
	release, deployed := state.Release()
	return deployed && release.Static == "" && !state.Destroyed && state.Suspended == 0 && !state.Unstarted &&
		(!release.Untried || slices.Contains(state.Used, app.Web))
}

// wouldBoot reports whether the app has run and has no image now, and whether it is for this node to see to that.
// One that was deployed with --no-start, or that always sleeps by a clean stop, is sealed in none of these ways.
func (b *Booter) wouldBoot(ctx context.Context, id app.ID, state ledger.State) bool {
	m := b.Stacks
	release, _ := state.Release()
	if !Covers(state) || m.ExpectsReboot() || !m.TakesCopies(id) {
		return false
	}
	if state.Open { // its home has died, or has given it up
		return state.Owner == m.Peers.Self() || b.Lost(state.Owner, OwnerPatience) || !slices.Contains(m.Replicas(id), state.Owner)
	}
	if !m.Keeper.AnswersFor(id, state) {
		return false
	}
	if web := state.Sealed.Parts[app.Web]; !state.HasImage(app.Web) {
		return state.Failure != "" || host.IsToBoot(web.Note) && web.Version == release.Version
	}
	if m.Platform != nil && !state.Sealed.RunsOn(m.Platform(m.Peers.Self())) && m.Runner.Has(id, state.Sealed) {
		return true // it would boot here, with its cache's spare keys
	}
	// As after a new kernel. A replica that is away may yet run them, as may one that has lost its vote.
	isAway := func(node peer.ID) bool { return b.Lost(node, 0) }
	return !m.Runner.Has(id, state.Sealed) && !slices.ContainsFunc(m.Replicas(id), isAway) && len(m.Learners(id)) == 0 &&
		m.Keeper.FindHolder(ctx, id, state) == 0
}

// BootDue returns once the boots that are due have ended.
func (b *Booter) BootDue(ctx context.Context) {
	var boots errgroup.Group
	boots.SetLimit(1 + runtime.NumCPU()/16)
	for _, id := range slices.Sorted(maps.Keys(b.cases)) {
		if _, err := b.Stacks.Peek(id); errors.Is(err, stack.ErrUnknown) {
			delete(b.cases, id)
		} else if n := b.cases[id]; !n.due.IsZero() && !time.Now().Before(n.due) {
			boots.Go(func() error { b.try(ctx, id, n); return nil })
		}
	}
	_ = boots.Wait()
}

func (b *Booter) try(ctx context.Context, id app.ID, n *need) {
	m := b.Stacks
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	m.Pace.MakeWay(ctx, string(id))
	state, err := m.Peek(id)
	if err != nil || state.Revision != n.revision || m.Active(id) || m.Pace.Shortfall() > 0 || ctx.Err() != nil {
		return // the next round looks again
	}
	v, err := m.Visit(ctx, id, purpose)
	if err != nil {
		// The others leave an open epoch to its owner, whose disk may have failed. Only a wake goes on to another replica.
		if _, isElsewhere := errors.AsType[*stack.Elsewhere](err); !isElsewhere && state.Open && state.Owner == m.Peers.Self() {
			_, _ = m.Locate(ctx, stack.Ask{ID: id, Wake: app.Web, Cause: string(purpose)})
		}
		n.due = time.Now().Add(retryPause)
		return
	}
	instance, _, err := v.Instance(ctx)
	if err == nil {
		err = instance.Ensure(ctx, app.Web)
	}
	if v.Leave(); err == nil {
		v.SleepOnceRested(ctx)
	} else {
		if !v.HasAnswered() && !v.InUse() {
			_ = v.Sleep(ctx, stack.Order{}) // or else it sleeps when it is idle
		}
		b.Logger.Warn("stack was not booted ahead", "stack", id, "error", err)
	}
	leftAt := make(chan uint64, 1)
	*n = need{leftAt: leftAt}
	m.AfterRest(id, func() { // an app that fails again is left alone until something else has happened to it
		state, _ := m.Peek(id)
		leftAt <- state.Revision
	})
}
