package peer

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/wait"
)

// In a large fleet a node has no connection to most others. A new one costs three round trips, and
// the first packet to a machine can take far longer than that. But the kept connections lead from
// any node to any other in a few hops, each of which is nearer to the goal on the ring of IDs.
const (
	forwardCall = "peer.forward"
	// relayPatience is how long a relayed call goes unanswered before it is made directly as well.
	relayPatience = 25 * time.Millisecond
	// dialPatience is how long a connection may take before streams go by the kept ones.
	dialPatience = 50 * time.Millisecond
	// strides is how many nodes are kept on each side at each scale. The nearest include those that share stacks with this one.
	strides = 8
)

// KeptPlaces returns the places on a ring that the node at self should stay connected to: those 1 to 8 away on either
// side, then 16, 32 and so on to 128, then 256 and its multiples. Their nodes choose this one too.
func KeptPlaces(self, nodes int) (places []int) {
	for scale := 1; scale <= nodes/2; scale *= 2 * strides {
		for away := scale; away <= min(strides*scale, nodes/2); away += scale {
			places = append(places, (self+away)%nodes, (self-away+nodes)%nodes)
		}
	}
	return slices.Compact(places)
}

// parcel is a call on its way over kept connections, or its reply on the way back.
type parcel struct {
	To   ID        `cbor:"1,keyasint,omitempty"`
	Kind frameKind `cbor:"2,keyasint"`
	Name string    `cbor:"3,keyasint,omitempty"`
	Body []byte    `cbor:"4,keyasint"`
}

func (p parcel) frame() frame { return frame{kind: p.Kind, name: p.Name, body: p.Body} }

// Reach is Call for a handler that may run twice, and does not care who calls. It needs no new
// connection. A relay that fails or stalls costs a moment, and never makes the node seem unreachable.
func Reach[Resp any](ctx context.Context, t *Transport, to ID, name string, req any) (Resp, error) {
	return call[Resp](t, name, req, func(request frame) (frame, error) {
		hop := t.towards(to)
		if hop == to {
			return t.exchange(ctx, to, request)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		relayed, over := make(chan frame, 1), make(chan struct{})
		go func() {
			defer close(over)
			if reply, err := Call[parcel](ctx, t, hop, forwardCall, parcel{to, request.kind, request.name, request.body}); err == nil {
				relayed <- reply.frame()
				cancel()
			}
		}()
		select {
		case <-over:
		case <-time.After(relayPatience):
		}
		reply, err := frame{}, ctx.Err()
		if err == nil {
			reply, err = t.exchange(ctx, to, request)
		}
		if err != nil && len(relayed) > 0 {
			return <-relayed, nil
		}
		return reply, err
	})
}

func (t *Transport) serveForward(ctx context.Context, _ ID, p parcel) (parcel, error) {
	if hop := t.towards(p.To); hop != p.To {
		return Call[parcel](ctx, t, hop, forwardCall, p)
	}
	reply, err := t.exchange(ctx, p.To, frame{kind: kindRequest, name: p.Name, body: p.Body})
	return parcel{Kind: reply.kind, Body: reply.body}, err
}

// Approach comes before streams to a node that Reach has got an answer from. If
// no connection to it comes about quickly, they take a detour by the kept ones.
func (t *Transport) Approach(ctx context.Context, to ID) {
	if t.towards(to) == to || t.FirstHop(to) != to {
		return
	}
	c := t.lockedConn(to)
	c.mu.Unlock()
	ctx, cancel := context.WithDeadline(ctx, c.created.Add(dialPatience))
	defer cancel()
	if wait.On(ctx, c.attached) != nil {
		t.Detour(to, t.towards(to))
	}
}

// towards returns the next node on the way to another: itself, if that is best or there is no other way.
// Each hop is nearer by a measure on which all nodes agree, so nothing goes in a circle.
func (t *Transport) towards(to ID) ID {
	if t.opts.Kept == nil || to == t.opts.Self || t.isConnected(to) {
		return to
	}
	kept := t.opts.Kept()
	if slices.Contains(kept, to) {
		return to
	}
	hop, least := to, Distance(t.opts.Self, to)
	for _, id := range kept {
		if distance := Distance(id, to); distance < least && t.isConnected(id) {
			hop, least = id, distance
		}
	}
	return hop
}

// Distance measures the shorter way round the ring. IDs have 63 bits.
func Distance(a, b ID) ID { return min((a-b)<<1, (b-a)<<1) }

// isConnected reports whether a connection to the node can be used without waiting.
func (t *Transport) isConnected(id ID) bool {
	t.mu.RLock()
	c := t.current[id]
	t.mu.RUnlock()
	if c == nil || !wait.Closed(c.attached) || !c.lockIfUsable() {
		return false
	}
	c.mu.Unlock()
	return true
}

// keepConnections leaves no kept connection quiet for the idle time, after which networks forget it too.
func (t *Transport) keepConnections() {
	for wait.For(t.ctx, t.opts.Idle*6/10) {
		if !t.ready.Load() {
			continue
		}
		for _, id := range t.opts.Kept() {
			c := t.lockedConn(id)
			if c.tls != nil && !c.ticking && time.Since(c.activeAt) > t.opts.Idle*3/10 {
				_ = c.write(frame{kind: kindPing}) // if it fails, the next round dials
				c.unanswered = true
			}
			c.mu.Unlock()
		}
	}
}
