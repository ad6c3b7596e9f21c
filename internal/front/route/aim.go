package route

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
)

// ErrMoved ends the context of a hinted Target once the directory's quorum has said otherwise.
var ErrMoved = errors.New("the domain has left that app")

// DomainHints lets a Router follow a domain without the directory's quorum, as the stack will check it.
type DomainHints interface {
	// Usable reports whether the whole cluster keeps to that.
	Usable() bool
	// Hint returns whose a domain is, by any one copy of the directory. With directory.ErrUnguarded that stack must list it first.
	Hint(ctx context.Context, host string) (app.ID, error)
	// HintWithDoor is Hint, and also returns the Target's Door.
	HintWithDoor(ctx context.Context, host string) (_ app.ID, door peer.ID, _ error)
	// List has a stack learn a domain that is its own.
	List(id app.ID, host string)
}

// UseDomainHints must be called before the router is used.
func (r *Router) UseDomainHints(hints DomainHints) { r.hints = hints }

// Target is the app that a host name leads to.
type Target struct {
	Name string
	// ID is set for a custom domain: a later app of the same name does not inherit it.
	ID app.ID
	// Hinted is that domain if only a hint has led here. It must then go in the stack.Ask.
	Hinted string
	// Door, if set, is the replica that the lookup of the name will probably give. It is only for dialling ahead.
	Door peer.ID

	read <-chan singleflight.Result
}

// Aim is Resolve, but does not wait for the directory's quorum if there is a hint. A hint is kept no longer than a lease:
// a recovered shard may have forgotten a domain, and given it out again, with no word to the stack that lists it.
func (r *Router) Aim(ctx context.Context, hostHeader string) (Target, error) {
	host := CanonicalHost(hostHeader)
	if _, own := r.ownName(host); own || r.hints == nil {
		return r.Settle(ctx, host, Target{})
	}
	arrived := time.Now()
	owner, known := r.domains.Get(host)
	if known && owner.needsNoRenewal() || !validHost(host) || !r.hints.Usable() {
		return r.Settle(ctx, host, Target{})
	}
	if known { // the request that renews a lease goes by the hint, so that a busy domain gets listed too
		owner.renewing.Store(true)
	}
	read := r.readDomain(host)
	if !known || !owner.isFreshAt(arrived) {
		select {
		case hinted := <-r.hintDomain(host):
			if owner = hinted.Val.(*domainOwner); errors.Is(hinted.Err, directory.ErrUnguarded) {
				return r.Settle(ctx, host, Target{ID: owner.id, Hinted: host})
			} else if hinted.Err != nil || !owner.isFreshAt(arrived) {
				return r.Settle(ctx, host, Target{})
			}
		case <-ctx.Done():
			return Target{}, ctx.Err()
		}
	}
	target := Target{Name: owner.id.Name(), ID: owner.id, Hinted: host, read: read}
	if !r.homes.Contains(target.Name) {
		target.Door = owner.door
	}
	return target, nil
}

func (o *domainOwner) needsNoRenewal() bool {
	age := time.Since(o.asked)
	return !o.hinted && (age < DomainLease/2 || age < DomainLease && o.renewing.Load())
}

// Settle is Resolve for a domain whose hint the stack has not borne out. If it is that stack's all the same, the stack is told.
func (r *Router) Settle(ctx context.Context, hostHeader string, hinted Target) (Target, error) {
	name, id, err := r.Resolve(ctx, hostHeader)
	if hinted.Hinted != "" && id == hinted.ID {
		go r.hints.List(id, hinted.Hinted)
	}
	return Target{Name: name, ID: id}, err
}

// WhileLikely returns ctx, cut short with ErrMoved if the quorum contradicts the hint. The old app may be slow to, or dead.
func (t Target) WhileLikely(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case got := <-t.read:
			if errors.Is(got.Err, directory.ErrNotFound) || got.Err == nil && got.Val.(*domainOwner).id != t.ID {
				cancel(ErrMoved)
			}
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

// hintDomain keeps the hint, but not in place of a lease.
func (r *Router) hintDomain(host string) <-chan singleflight.Result {
	return r.domainHints.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), domainReadTimeout)
		defer cancel()
		owner := &domainOwner{asked: time.Now(), hinted: true}
		var err error
		if kept, ok := r.domains.Peek(host); ok && r.homes.Contains(kept.id.Name()) {
			owner.id, err = r.hints.Hint(ctx, host)
		} else {
			owner.id, owner.door, err = r.hints.HintWithDoor(ctx, host)
		}
		if kept, ok := r.domains.Peek(host); err == nil && (!ok || !kept.isFreshAt(owner.asked)) {
			r.domains.Add(host, owner)
		}
		return owner, err
	})
}
