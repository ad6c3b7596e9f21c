// Package domain keeps a stack's own list of its domains in step with the directory, so that a hint is
// enough to route a request, and the directory's quorum is not on its path.
//
// The rule is that a stack lists a domain only while the directory gives it that domain. Each side
// fences the other, whichever node stalls or is deposed between the two steps:
//
//	to list:   on the home, write the directory's entry again, with a guard; then commit the list with the domain
//	to remove: read the entry; on the home, commit the list without it; then delete that version of the entry
//
// The guard keeps out an earlier release, which would delete the entry and not tell the stack.
// A stack's list may lack a domain, which then needs the directory's quorum until a request has it listed.
package domain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/front/route"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	editCall = "domain.edit"
	// editTimeout outlasts a takeover.
	editTimeout, retryGap = 10 * time.Second, 50 * time.Millisecond
)

// Keeper is one node's end of that.
type Keeper struct {
	cluster *cluster.Cluster
	stacks  *stack.Manager
	router  *route.Router

	listings, doors singleflight.Group
	editing         sync.Map // app.ID to a channel that is closed when its edit on this node ends
}

// New serves other nodes' edits, and has the router use hints.
func New(c *cluster.Cluster, stacks *stack.Manager, router *route.Router) *Keeper {
	k := &Keeper{cluster: c, stacks: stacks, router: router}
	peer.Handle(c.Peers, editCall, k.serveEdit)
	router.UseDomainHints(k)
	return k
}

// Usable implements route.DomainHints. An earlier release checks no list, and cannot hold a shard with guards.
func (k *Keeper) Usable() bool { return k.cluster.Members.Level() >= format.Five }

// Hint implements route.DomainHints.
func (k *Keeper) Hint(ctx context.Context, host string) (app.ID, error) {
	entry, err := k.cluster.Directory.Peek(ctx, route.DomainKey(host))
	if err == nil && !entry.Guarded { // never listed, or its shard was recovered from a copy that had missed that
		err = directory.ErrUnguarded
	}
	return app.ID(entry.Value), err
}

// List implements route.DomainHints.
func (k *Keeper) List(id app.ID, host string) {
	k.list(edit{ID: id, Host: host, Add: true, ForRequest: true})
}

// Added is List for a domain that the directory has just given to the stack.
func (k *Keeper) Added(id app.ID, host string) { k.list(edit{ID: id, Host: host, Add: true}) }

// list has a stack list a domain, if the directory gives it that. A failure costs only the hints.
func (k *Keeper) list(e edit) {
	id, host := e.ID, e.Host
	_, _, _ = k.listings.Do(string(id)+" "+host, func() (any, error) {
		if !k.Usable() {
			return nil, nil
		}
		if err := k.editAtHome(k.cluster.Context(), e); err != nil {
			slog.Warn("an app could not note its domain, which needs the directory's quorum until it does", "app", id.Name(), "host", host, "error", err)
		}
		go k.mendDoor(id, host, 0)
		return nil, nil
	})
}

// Remove takes a domain from a stack, and leaves alone one that another has.
func (k *Keeper) Remove(ctx context.Context, id app.ID, host string) error {
	return k.free(ctx, id, host, func() error {
		if err := k.editAtHome(ctx, edit{ID: id, Host: host}); err != nil {
			return fmt.Errorf("the app must give it up first, or be destroyed: %w", err)
		}
		failpoint.Hit("domain.given-up")
		return k.cluster.Directory.Retire(ctx, route.DomainKey(host), string(id))
	})
}

// RemoveFromDestroyed is Remove for a stack that serves nothing any more.
func (k *Keeper) RemoveFromDestroyed(ctx context.Context, id app.ID, host string) error {
	return k.free(ctx, id, host, func() error { return nil })
}

func (k *Keeper) free(ctx context.Context, id app.ID, host string, first func() error) error {
	for {
		version, err := k.heldAt(ctx, id, host)
		if err != nil || version == directory.Absent {
			return err
		}
		if err := first(); err != nil {
			return err
		}
		k.dropDoor(host)
		if err := k.cluster.Directory.Delete(ctx, route.DomainKey(host), version); !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
}

// heldAt returns the version of the domain's entry, or Absent unless it is the stack's.
func (k *Keeper) heldAt(ctx context.Context, id app.ID, host string) (uint64, error) {
	entry, err := k.cluster.Directory.Get(ctx, route.DomainKey(host))
	if errors.Is(err, directory.ErrNotFound) || err == nil && app.ID(entry.Value) != id {
		return directory.Absent, nil
	}
	return entry.Version, err
}

type edit struct {
	ID   app.ID `cbor:"1,keyasint"`
	Host string `cbor:"2,keyasint"`
	Add  bool   `cbor:"3,keyasint,omitempty"`
	// ForRequest says that a wake is on its way.
	ForRequest bool `cbor:"4,keyasint,omitempty"`
}

func (k *Keeper) editAtHome(ctx context.Context, e edit) error {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	for {
		home, err := k.router.Refresh(ctx, e.ID.Name())
		if err == nil {
			home, _, err = k.router.Locate(ctx, home, stack.Ask{})
		}
		if err != nil {
			return err
		} else if home.ID != e.ID {
			return fmt.Errorf("%w: %s was destroyed meanwhile", route.ErrNoApp, e.ID.Name())
		}
		_, err = peer.Call[struct{}](ctx, k.cluster.Peers, home.Node, editCall, e)
		if remote, ok := errors.AsType[*peer.RemoteError](err); ok && remote.Unserved && k.cluster.Members.LevelOf(home.Node) < format.Five {
			return nil // a stack on an earlier release lists nothing
		}
		if err == nil || !wait.For(ctx, retryGap) {
			return err
		}
	}
}

func (k *Keeper) serveEdit(ctx context.Context, _ peer.ID, e edit) (none struct{}, _ error) {
	unlock, err := k.lock(ctx, e.ID)
	if err != nil {
		return none, err
	}
	defer unlock()
	wasAsleep := !k.stacks.Active(e.ID)
	v, err := k.stacks.Visit(ctx, e.ID, stack.ToEditDomains)
	if errors.Is(err, stack.ErrDestroyed) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	defer func() {
		if v.Leave(); wasAsleep && !e.ForRequest && !v.InUse() && !v.HasAnswered() {
			_ = v.Sleep(ctx, stack.Order{}) // or else it sleeps when it is idle
		}
	}()
	hosts := slices.DeleteFunc(slices.Clone(v.State().Domains), func(host string) bool { return host == e.Host })
	if e.Add {
		version, err := k.heldAt(ctx, e.ID, e.Host)
		if err != nil || version == directory.Absent {
			return none, err
		}
		if err := k.cluster.Directory.PutGuarded(ctx, route.DomainKey(e.Host), []byte(e.ID), version); err != nil {
			return none, err
		}
		hosts = append(hosts, e.Host)
		failpoint.Hit("domain.noting")
	}
	return none, v.SetDomains(ctx, hosts)
}

func (k *Keeper) lock(ctx context.Context, id app.ID) (unlock func(), _ error) {
	for done := make(chan struct{}); ; {
		other, busy := k.editing.LoadOrStore(id, done)
		if !busy {
			return func() { k.editing.Delete(id); close(done) }, nil
		}
		if err := wait.On(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}
