// Package route finds the node that serves an app: from a host name to the app's
// name, from the name to its replicas, and from a replica to its home.
//
// A kept name is a hint. The home checks each request against the stack's own log, and a
// name passes on only when its stack is destroyed or its era ends (see directory.Era).
// So a stale entry costs a retry and never a wrong answer. A domain is kept for a second,
// as a lease or as a hint: see package domain.
package route

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

const (
	cacheEntries = 16384
	// TrustTime is how long after its last answer a home gets requests without being asked where the app is.
	TrustTime = 500 * time.Millisecond
)

// ErrNoApp means that a quorum of the directory knows no such app.
var ErrNoApp = errors.New("no such app")

// Directory is what a Router reads of the cluster's directory.
type Directory interface {
	HintApp(ctx context.Context, name string) (directory.App, error)
	Lookup(ctx context.Context, name string) (directory.App, error)
	Get(ctx context.Context, key string) (directory.Entry, error)
	Era(name string) uint64
}

// Replicas is how a Router reaches the nodes that hold a stack.
type Replicas interface {
	Locate(ctx context.Context, node peer.ID, ask stack.Ask) (stack.Answer, error)
	Ping(ctx context.Context, node peer.ID) error
	Detour(to, via peer.ID)
}

// OverPeers returns the Replicas that a node reaches through its transport.
func OverPeers(peers *peer.Transport) Replicas { return overPeers{peers} }

type overPeers struct{ *peer.Transport }

func (o overPeers) Locate(ctx context.Context, node peer.ID, ask stack.Ask) (stack.Answer, error) {
	if began := time.Now(); ask.Wake != "" {
		if err := Herald(ctx, o.Transport, node, ask); err != nil {
			return stack.Answer{}, err
		}
		ask.Waited += time.Since(began) // or a wake that is over by then would not be reported
	}
	return stack.Locate(ctx, o.Transport, node, ask)
}

// Router finds homes. It is safe for concurrent use.
type Router struct {
	directory Directory
	replicas  Replicas
	silences  *peer.Silences
	isDown    func(peer.ID) bool // may be nil
	suffix    string             // ".DOMAIN"
	homes     *lru.Cache[string, *Home]

	domains                  *lru.Cache[string, *domainOwner]
	domainReads, domainHints singleflight.Group
	hints                    DomainHints // may be nil
}

// New returns a router for apps that are served at NAME.domain.
func New(dir Directory, replicas Replicas, domain string) *Router {
	homes, _ := lru.New[string, *Home](cacheEntries) // fails only for a size below 1
	domains, _ := lru.New[string, *domainOwner](cacheEntries)
	return &Router{
		directory: dir, replicas: replicas, silences: peer.NewSilences(replicas.Ping),
		suffix: "." + CanonicalHost(domain), homes: homes, domains: domains,
	}
}

// UseHealth spares the first request through each entry its wait for a node that is listed as down. Call it before the router is used.
func (r *Router) UseHealth(isDown func(peer.ID) bool) { r.isDown = isDown }

// Home is where an app was last found.
type Home struct {
	directory.App
	Node peer.ID

	era          uint64       // of the name, before it was read
	trustedUntil atomic.Int64 // on the clock of sinceStart
}

var started = time.Now()

func sinceStart() int64 { return int64(time.Since(started)) }

// Answered notes that the app has just answered a request at this home.
func (h *Home) Answered() { h.trustedUntil.Store(sinceStart() + int64(TrustTime)) }

// Silent returns how long ago that was.
func (h *Home) Silent() time.Duration {
	return time.Duration(sinceStart()-h.trustedUntil.Load()) + TrustTime
}

// Doubt makes the next request ask where the app is.
func (h *Home) Doubt() { h.trustedUntil.Store(0) }

func (h *Home) isTrusted() bool {
	until := h.trustedUntil.Load()
	return until != 0 && sinceStart() < until
}

// Trusted returns the app's home if it has only just answered, and otherwise nil.
func (r *Router) Trusted(name string) *Home {
	if home := r.Known(name); home != nil && home.isTrusted() {
		return home
	}
	return nil
}

// Known returns what is kept of the app, or nil. It asks nobody.
func (r *Router) Known(name string) *Home {
	if home, ok := r.homes.Peek(name); ok && home.era == r.directory.Era(name) {
		return home
	}
	return nil
}

// IsAlive reports whether a trusted home answers a new ping before the trust runs out. A request sent to
// a dead home cannot be retried, and its sockets may take requests for a while. Requests for all of a node's apps share pings.
func (r *Router) IsAlive(ctx context.Context, home *Home) bool {
	return r.silences.AnswersAnew(ctx, home.Node, time.Duration(home.trustedUntil.Load()-sinceStart()))
}

// Guess returns the app's last known home, or the one that it prefers.
func (r *Router) Guess(ctx context.Context, name string) (*Home, error) {
	if home, ok := r.homes.Get(name); ok && home.era == r.directory.Era(name) {
		return home, nil
	}
	return r.load(ctx, name, r.directory.HintApp)
}

// Refresh is Guess from a quorum of the directory, not from what is kept.
func (r *Router) Refresh(ctx context.Context, name string) (*Home, error) {
	return r.load(ctx, name, r.directory.Lookup)
}

func (r *Router) load(ctx context.Context, name string, read func(context.Context, string) (directory.App, error)) (*Home, error) {
	era := r.directory.Era(name)
	entry, err := read(ctx, name)
	if errors.Is(err, directory.ErrNotFound) {
		r.homes.Remove(name)
		return nil, fmt.Errorf("%w: %s", ErrNoApp, name)
	}
	if err != nil {
		return nil, fmt.Errorf("look up %s: %w", name, err)
	}
	if len(entry.Replicas) == 0 {
		return nil, fmt.Errorf("look up %s: its directory entry names no replica", name)
	}
	return r.keep(entry, era), nil
}

// Note keeps the entry of a stack that has just been given its name.
func (r *Router) Note(entry directory.App) *Home {
	return r.keep(entry, r.directory.Era(entry.ID.Name()))
}

// keep returns the app's likely home.
func (r *Router) keep(entry directory.App, era uint64) *Home {
	home := &Home{App: entry, Node: entry.Replicas[0], era: era}
	if old, ok := r.homes.Peek(entry.ID.Name()); ok && old.ID == entry.ID && slices.Contains(entry.Replicas, old.Node) {
		home.Node = old.Node
	}
	r.homes.Add(entry.ID.Name(), home)
	return home
}
