// Package peer carries everything that nodes say to each other, over mutual TLS
// keyed by the cluster key, on one TCP port.
//
// Messages and calls to a node share one connection, made on demand and closed
// when idle, unless it is kept. Each stream has a connection of its own, so bulk data never delays
// a commit. Nodes are addressed by ID, and the handshake proves the ID: whoever
// takes over an address never receives what was meant for its predecessor.
//
// Lock order: Transport.mu, then conn.mu, then socket.mu.
package peer

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// ID names one node for as long as its disk lasts. Zero is no node.
type ID uint64

// NewID draws a fresh ID. Its top bit is clear, as Raft reserves the largest values.
func NewID() ID {
	var b [8]byte
	_, _ = rand.Read(b[:])
	return ID(binary.BigEndian.Uint64(b[:])>>1 | 1)
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID reverses String.
func ParseID(text string) (ID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	return ID(id), err
}

// ErrUnreachable reports that a node did not answer. After a Call it leaves open
// whether the handler ran.
var ErrUnreachable = errors.New("node unreachable")

// Options configures a Transport.
type Options struct {
	Self ID
	// Key is the cluster's shared secret, of at least MinKeyBytes.
	Key []byte
	// NextKey, if set, is as good, so that nodes can change to it one by one.
	NextKey []byte
	// Listener accepts other nodes' connections. The Transport closes it.
	Listener net.Listener
	// Resolve returns a node's address, or "" if it is not known. It must not block.
	Resolve func(ID) string
	// Dial replaces TCP in simulations. Writes to its connections must not block.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Seed lets this node's calls by address pass a crowd of joining nodes.
	Seed bool
	// Shun, if set, names nodes that get answers but no other traffic. It must not block.
	Shun func(ID) bool
	// Prefacer may be nil.
	Prefacer Prefacer
	// Starting makes the node fail Ping until SetReady is called.
	Starting bool
	// Silence is how long a node in use may say nothing before it counts as gone,
	// and Idle is how long an unused connection stays open. Zero means the default.
	Silence, Idle time.Duration
}

const (
	defaultSilence = 3 * time.Second
	defaultIdle    = 30 * time.Second
	// redialGap spaces attempts on a node that refuses connections.
	redialGap = 20 * time.Millisecond
)

// Transport is one node's end of the peer protocol. It is safe for concurrent use.
type Transport struct {
	opts      Options
	keys      keyring
	ctx       context.Context
	cancel    context.CancelFunc
	ready     atomic.Bool
	strangers atomic.Int32 // see maxStrangers
	relayed   atomic.Int32 // streams and calls that are being passed on

	channels sync.Map // name -> func(ID, []byte)
	handlers sync.Map // name -> handler
	services sync.Map // name -> *listener
	vacated  sync.Map // of residences where another node has just answered
	detours  sync.Map // ID -> *detour

	messagesSent, messagesReceived, callsSent atomic.Uint64
	bytesSent, handshakes                     atomic.Uint64

	mu      sync.RWMutex
	current map[ID]*conn // where new traffic to a node goes
	conns   map[*conn]struct{}
	streams map[*stream]struct{}
	// watchesStreams says that endLostStreams runs.
	watchesStreams bool
}

// New starts serving on opts.Listener.
func New(opts Options) (*Transport, error) {
	keys, err := newKeyring(opts.Key, opts.NextKey)
	if err != nil {
		return nil, err
	}
	if opts.Silence == 0 {
		opts.Silence = defaultSilence
	}
	if opts.Idle == 0 {
		opts.Idle = defaultIdle
	}
	t := &Transport{
		opts: opts, keys: keys,
		current: map[ID]*conn{}, conns: map[*conn]struct{}{}, streams: map[*stream]struct{}{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.ready.Store(!opts.Starting)
	Handle(t, pingCall, func(context.Context, ID, struct{}) (bool, error) { return t.ready.Load(), nil })
	Handle(t, relayCall, t.serveRelayedCall)
	go t.acceptLoop()
	return t, nil
}

// Self returns this node's ID.
func (t *Transport) Self() ID { return t.opts.Self }

// SetReady makes a Transport that was opened as Starting answer Ping.
func (t *Transport) SetReady() { t.ready.Store(true) }

// OnMessage routes a channel's messages to fn, which owns the payload. It runs on
// the connection's reader, so it must not block. Messages without a route are dropped.
func (t *Transport) OnMessage(channel string, fn func(from ID, payload []byte)) {
	t.channels.Store(channel, fn)
}

// Send delivers payload at most once, and in order unless the connection is
// replaced. It never waits for the network and does not keep payload. A message
// to this node itself is delivered before Send returns.
func (t *Transport) Send(to ID, channel string, payload []byte) {
	t.messagesSent.Add(1)
	if to == t.opts.Self {
		t.deliver(to, channel, append([]byte(nil), payload...))
		return
	}
	c := t.lockedConn(to)
	defer c.mu.Unlock()
	_ = c.write(frame{kind: kindMessage, name: channel, body: payload}) // best effort
	c.unanswered = true
}

func (t *Transport) deliver(from ID, channel string, payload []byte) {
	t.messagesReceived.Add(1)
	if fn, ok := t.channels.Load(channel); ok {
		fn.(func(ID, []byte))(from, payload)
	}
}

const pingCall = "peer.ping"

// Ping returns nil if the node is up and serving. It fails at once if the node's
// process is gone; give ctx a deadline for one that is paused or cut off.
func (t *Transport) Ping(ctx context.Context, id ID) error {
	ready, err := CallDirect[bool](ctx, t, id, pingCall, struct{}{})
	if err == nil && !ready {
		return unreachable(id, errStarting)
	}
	return err
}

// Watch keeps probing a node until stop is called. The channel is closed when the
// node's connection breaks or it stays silent. It is cheap enough for every request.
func (t *Transport) Watch(id ID) (gone <-chan struct{}, stop func()) {
	if id == t.opts.Self {
		return t.ctx.Done(), func() {}
	}
	c := t.lockedConn(id)
	defer c.mu.Unlock()
	c.watchers++
	c.markActive()
	return c.ctx.Done(), sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.watchers--
	})
}

// Connect starts connecting to a node that is about to be needed.
func (t *Transport) Connect(id ID) {
	if id != t.opts.Self {
		t.lockedConn(id).mu.Unlock()
	}
}

// lockedConn returns the connection for new traffic to id, locked. It may still
// be dialling, or have failed already.
func (t *Transport) lockedConn(id ID) *conn {
	t.mu.RLock()
	c := t.current[id]
	t.mu.RUnlock()
	if c != nil && c.lockIfUsable() {
		return c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.current[id]
	if old != nil && old.lockIfUsable() {
		return old
	}
	var pause time.Duration
	if old != nil {
		pause = redialGap - time.Since(old.created)
	}
	c = t.addConn(id)
	t.current[id] = c
	c.mu.Lock()
	go c.dial("", pause)
	return c
}

// addConn needs t.mu.
func (t *Transport) addConn(id ID) *conn {
	c := newConn(t, id)
	t.conns[c] = struct{}{}
	return c
}

// forget drops a closed connection, late enough for lockedConn to see its age.
func (t *Transport) forget(c *conn) {
	time.AfterFunc(redialGap, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.conns, c)
		if t.current[c.peer] == c {
			delete(t.current, c.peer)
		}
	})
}

// Stats counts a Transport's open connections, and its traffic since it started.
type Stats struct {
	Connections      int    `json:"connections"`
	Streams          int    `json:"streams"`
	Handshakes       uint64 `json:"handshakes"`
	MessagesSent     uint64 `json:"messages_sent"`
	MessagesReceived uint64 `json:"messages_received"`
	CallsSent        uint64 `json:"calls_sent"`
	BytesSent        uint64 `json:"bytes_sent"` // streams aside
}

// Stats returns the current counts.
func (t *Transport) Stats() Stats {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return Stats{
		Connections: len(t.conns), Streams: len(t.streams), Handshakes: t.handshakes.Load(),
		MessagesSent: t.messagesSent.Load(), MessagesReceived: t.messagesReceived.Load(),
		CallsSent: t.callsSent.Load(), BytesSent: t.bytesSent.Load(),
	}
}

// Close stops listening and breaks every connection and stream.
func (t *Transport) Close() error {
	t.cancel()
	err := t.opts.Listener.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	for c := range t.conns {
		c.close(net.ErrClosed)
	}
	for s := range t.streams {
		_ = s.NetConn().Close()
	}
	return err
}

// unreachable keeps cause as text only, so that a dial's own timeout is not taken
// for the end of the caller's context.
func unreachable(id ID, cause error) error {
	if errors.Is(cause, ErrOtherNode) || errors.Is(cause, ErrCrowded) {
		return fmt.Errorf("%w: %s: %w", ErrUnreachable, id, cause)
	}
	if id == 0 {
		return fmt.Errorf("%w: %s", ErrUnreachable, cause.Error())
	}
	return fmt.Errorf("%w: %s: %s", ErrUnreachable, id, cause.Error())
}
