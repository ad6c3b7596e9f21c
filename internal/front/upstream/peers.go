package upstream

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
)

// PeerIdleTime is how long a stream to another node is kept. That node's server must wait longer.
const PeerIdleTime = 20 * time.Second

// ErrServerGone is the cause of a context that WhileAlive has ended.
var ErrServerGone = errors.New("the app's node is gone, or no longer owns it")

// Peers keeps a pool for each node that is in use, of streams to one of its services.
type Peers struct {
	transport *peer.Transport
	service   string

	mu      sync.RWMutex
	remotes map[peer.ID]*Remote
}

// NewPeers returns the pools for a service that speaks HTTP/1.1.
func NewPeers(transport *peer.Transport, service string) *Peers {
	return &Peers{transport: transport, service: service, remotes: map[peer.ID]*Remote{}}
}

// Remote is the pool for another node. Alive ends when that node dies or falls silent.
type Remote struct {
	*Pool
	Alive context.Context
	gone  <-chan struct{}
	users atomic.Int64
}

// Users counts those who watch the node, each of whom may have a stream to it.
func (r *Remote) Users() int { return int(r.users.Load()) }

// Watch returns the way to a node, which is probed until stop is called, once.
func (p *Peers) Watch(node peer.ID) (_ *Remote, stop func()) {
	hop := p.transport.FirstHop(node)
	gone, unwatch := p.transport.Watch(hop)
	r := p.remote(node, hop, gone)
	r.users.Add(1)
	return r, func() { r.users.Add(-1); unwatch() }
}

// remote returns the pool that goes with the shared connection whose end is gone.
func (p *Peers) remote(node, hop peer.ID, gone <-chan struct{}) *Remote {
	p.mu.RLock()
	r := p.remotes[node]
	p.mu.RUnlock()
	if r != nil && r.gone == gone {
		return r
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.remotes[node]; r != nil && r.gone == gone {
		return r
	} else if r != nil {
		r.CloseIdle() // the way has changed, and a relay that is stopping waits for these
	}
	alive, lose := context.WithCancel(context.Background())
	r = &Remote{gone: gone, Alive: alive, Pool: NewPool(func(ctx context.Context) (net.Conn, error) {
		ctx, release := WhileAlive(ctx, alive)
		defer release()
		return p.transport.Dial(ctx, node, p.service)
	})}
	r.toNode, r.idleTime = true, PeerIdleTime
	p.remotes[node] = r
	go func() {
		<-gone
		r.CloseIdle()
		p.mu.Lock()
		if p.remotes[node] == r {
			delete(p.remotes, node)
		}
		p.mu.Unlock()
		p.transport.OutlastCongestion(hop, func() bool { return r.Users() > 0 })
		lose()
		r.CloseIdle()
	}()
	return r
}

// WhileAlive returns ctx, cut short with ErrServerGone when alive ends.
func WhileAlive(ctx, alive context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	if alive.Err() != nil {
		cancel(ErrServerGone) // at once, so that nothing is sent
	}
	stop := context.AfterFunc(alive, func() { cancel(ErrServerGone) })
	return ctx, func() { stop(); cancel(nil) }
}
