package peer

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// A call on a new connection arrives after two and a half round trips. An early message arrives one sooner: it rides
// in the TLS hello, as more protocols on offer, sealed with a key of the cluster's. Earlier releases pass it over.
const (
	earlyPrefix     = "early/"
	earlyPieceBytes = 255 - len(earlyPrefix)
	maxEarlyBytes   = 600 // which keeps the hello in one packet

	keepChannel = "peer.keep"
	// keepTime is how long a Keep lasts.
	keepTime = 4 * time.Minute
)

// Herald returns once there is a connection to the node. If that has yet to be made, a message may go ahead of it.
// Whoever has seen the message can have it delivered again, so it must be safe to repeat at any time.
func (t *Transport) Herald(ctx context.Context, to ID, channel string, payload []byte) error {
	if to == t.opts.Self {
		return nil
	}
	c := t.lockedConn(to)
	if c.tls == nil && c.early == nil && len(channel)+len(payload) <= maxEarlyBytes {
		c.early = slices.Concat([]byte(channel), []byte{0}, payload)
	}
	c.mu.Unlock()
	select {
	case <-c.attached:
		return nil
	case <-c.replaced:
		return nil
	case <-c.ctx.Done():
		return unreachable(to, context.Cause(c.ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *conn) earlyMessage() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.early
}

// offerEarly binds the message to the two nodes of the hello.
func (k *keys) offerEarly(h hello, message []byte) (offered []string) {
	if message == nil {
		return nil
	}
	for piece := range slices.Chunk(k.early.Seal(nil, nil, message, []byte(h.String())), earlyPieceBytes) {
		offered = append(offered, earlyPrefix+string(piece))
	}
	return offered
}

func (t *Transport) deliverEarly(h hello, offered []string) {
	var sealed []byte
	for _, text := range offered {
		if piece, ok := strings.CutPrefix(text, earlyPrefix); ok {
			sealed = append(sealed, piece...)
		}
	}
	for _, k := range t.keys {
		if message, err := k.early.Open(nil, nil, sealed, []byte(h.String())); err == nil {
			channel, payload, _ := strings.Cut(string(message), "\x00")
			t.deliver(h.from, channel, []byte(payload))
			return
		}
	}
}

// Keep connects to a node, and has both ends keep that connection for some minutes though it is idle. Only
// TCP's keep-alive watches it meanwhile. Repeating the call costs a message in two minutes.
func (t *Transport) Keep(to ID) {
	if to == t.opts.Self {
		return
	}
	c := t.lockedConn(to)
	defer c.mu.Unlock()
	if time.Until(c.keptUntil) < keepTime/2 {
		c.keptUntil = time.Now().Add(keepTime)
		_ = c.write(frame{kind: kindMessage, name: keepChannel}) // a later call finds a new connection
	}
}

// RoundTrip returns the shortest that the connection to a node has seen, or zero if there is none.
func (t *Transport) RoundTrip(to ID) time.Duration {
	t.mu.RLock()
	c := t.current[to]
	t.mu.RUnlock()
	if c == nil || !wait.Closed(c.attached) {
		return 0
	}
	return duplex.ShortestRoundTrip(c.sock.Conn)
}
