package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/preboot"
	"tidewell/internal/stack/verb"
)

const (
	// pointPatience outlasts the minute after which a running stack makes a point of its writes.
	pointPatience = 75 * time.Second
	// A seal would keep a crashed stack from being booted ahead, which makes a point too. That is given bootPatience.
	bootPatience = 15 * time.Minute
)

// unpointed is a stack that may have writes, or a release, that its newest point lacks.
type unpointed struct {
	after   uint64    // that point
	since   time.Time // zero if nothing is lacking
	crashed bool
	tried   time.Time
	refusal error
}

func (u unpointed) isLate() bool {
	return u.crashed || u.refusal != nil || !u.since.IsZero() && time.Since(u.since) > pointPatience
}

// hasCrashed reports an epoch that nothing here will seal. Its log may have writes that this replica has not applied.
func (a *Archiver) hasCrashed(id app.ID, state ledger.Hint) bool {
	return state.Open && !a.Stacks.Active(id)
}

// makeLatePoint makes the point that a crash, an upgrade or a deploy that was cut short has left out, once nothing else will.
func (a *Archiver) makeLatePoint(ctx context.Context, id app.ID, state ledger.Hint, u unpointed) unpointed {
	newest, crashed := state.History.Newest(), a.hasCrashed(id, state)
	if _, deployed := state.Release(); !deployed || state.Destroyed || !crashed && !state.DiffersFromNewestPoint() {
		return unpointed{}
	} else if u.since.IsZero() || u.after != newest.ID {
		u = unpointed{after: newest.ID, since: time.Now()}
	}
	u.crashed = crashed
	if time.Since(u.since) < a.patienceFor(id, state) || time.Since(u.tried) < pointPatience || slices.ContainsFunc(a.Stacks.Replicas(id), a.isTooOld) {
		return u
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, u.refusal = verb.Mark(ctx, a.Stacks, id, app.AfterWrites, ""); u.refusal != nil {
		u.refusal = fmt.Errorf("no point could be made of its latest writes: %w", u.refusal)
	}
	u.tried = time.Now()
	return u
}

func (a *Archiver) patienceFor(id app.ID, state ledger.Hint) time.Duration {
	switch crashed := a.hasCrashed(id, state); {
	case crashed && preboot.Covers(state.State):
		return bootPatience
	case state.Owner != a.Cluster.Peers.Self() && slices.Contains(a.Stacks.Replicas(id), state.Owner):
		return preboot.OwnerPatience
	case !state.Open && time.Since(state.History.Newest().Time()) > pointPatience:
		return 0
	}
	return pointPatience
}

func (a *Archiver) isTooOld(node peer.ID) bool { return a.Cluster.Members.LevelOf(node) < format.Five }
