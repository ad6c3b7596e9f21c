package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/codec"
)

// maxServing bounds the calls that one connection may have in progress.
const maxServing = 8192

var (
	errStarting = errors.New("it is starting, or does not offer this")
	errBusy     = errors.New("it has too many calls in progress")

	// These options are constant and valid, so this cannot fail.
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
)

type handler func(ctx context.Context, from ID, request []byte) ([]byte, error)

// Handle serves calls of the given name, each on its own goroutine. Req and Resp
// travel as CBOR. The context ends when the caller gives up or is gone.
func Handle[Req, Resp any](t *Transport, name string, fn func(ctx context.Context, from ID, req Req) (Resp, error)) {
	t.handlers.Store(name, handler(func(ctx context.Context, from ID, request []byte) ([]byte, error) {
		var req Req
		if err := codec.Decode(request, &req); err != nil {
			return nil, fmt.Errorf("decode %s request: %w", name, err)
		}
		resp, err := fn(ctx, from, req)
		if err != nil {
			return nil, err
		}
		return encoding.Marshal(resp)
	}))
}

// Call runs a handler on a node, which may be this one, at most once. It fails
// with the context's error, ErrUnreachable, or the handler's as a *RemoteError. It takes a Detour, if there is one.
func Call[Resp any](ctx context.Context, t *Transport, to ID, name string, req any) (Resp, error) {
	hop := t.FirstHop(to)
	if hop == to {
		return CallDirect[Resp](ctx, t, to, name, req)
	}
	return call[Resp](t, name, req, func(request frame) (frame, error) { return t.callByWayOf(ctx, hop, to, request) })
}

// CallDirect is Call for one who has a way around of its own, and needs to know who is silent.
func CallDirect[Resp any](ctx context.Context, t *Transport, to ID, name string, req any) (Resp, error) {
	return call[Resp](t, name, req, func(request frame) (frame, error) {
		if to != t.opts.Self {
			return t.lockedConn(to).roundTrip(ctx, request)
		}
		reply := t.serve(ctx, to, request)
		if reply.kind == kindFailure {
			return reply, ctx.Err()
		}
		return reply, nil
	})
}

// CallAddr is Call to whichever node listens at addr, on a connection of its own.
// Only ctx bounds the dial.
func CallAddr[Resp any](ctx context.Context, t *Transport, addr, name string, req any) (Resp, error) {
	return call[Resp](t, name, req, func(request frame) (frame, error) {
		t.mu.Lock()
		c := t.addConn(0)
		t.mu.Unlock()
		defer c.close(net.ErrClosed)
		c.mu.Lock()
		go c.dial(addr, 0)
		return c.roundTrip(ctx, request)
	})
}

func call[Resp any](t *Transport, name string, req any, exchange func(frame) (frame, error)) (resp Resp, err error) {
	body, err := encoding.Marshal(req)
	if err != nil {
		return resp, fmt.Errorf("encode %s request: %w", name, err)
	}
	t.callsSent.Add(1)
	reply, err := exchange(frame{kind: kindRequest, name: name, body: body})
	if err != nil {
		return resp, err
	}
	if reply.kind == kindFailure {
		return resp, decodeFailure(name, reply.body)
	}
	if err := codec.Decode(reply.body, &resp); err != nil {
		return resp, fmt.Errorf("decode %s reply: %w", name, err)
	}
	return resp, nil
}

// roundTrip needs c.mu, and releases it.
func (c *conn) roundTrip(ctx context.Context, request frame) (frame, error) {
	c.lastCall++
	request.call = c.lastCall
	err := ctx.Err()
	if err == nil {
		err = c.write(request)
	}
	if err != nil {
		c.mu.Unlock()
		return frame{}, err
	}
	reply := make(chan frame, 1)
	c.awaited[request.call] = reply
	c.mu.Unlock()

	var replaced <-chan struct{}
	if request.name == pingCall { // the one call that may run twice
		replaced = c.replaced
	}
	select {
	case f := <-reply:
		return f, nil
	case <-replaced:
		// After a partition this connection may hang for seconds more, and the node would pass for silent.
		c.abandon(request)
		return c.t.lockedConn(c.peer).roundTrip(ctx, request)
	case <-c.ctx.Done():
		if len(reply) > 0 {
			return <-reply, nil
		}
		return frame{}, unreachable(c.peer, context.Cause(c.ctx))
	case <-ctx.Done():
		c.abandon(request)
		return frame{}, ctx.Err()
	}
}

func (c *conn) abandon(request frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.awaited, request.call)
	_ = c.write(frame{kind: kindCancel, call: request.call})
	c.unanswered = true // impatient callers must not hide a dead connection
}

// startServing needs c.mu.
func (c *conn) startServing(request frame) {
	if len(c.serving) >= maxServing {
		c.reply(request, failure(&RemoteError{Message: errBusy.Error(), Unserved: true}))
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.serving[request.call] = cancel
	go func() {
		defer cancel()
		reply := c.t.serve(ctx, c.peer, request)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.serving, request.call)
		c.reply(request, reply)
	}()
}

// reply needs c.mu. A reply that cannot be sent ends the connection, or its caller would wait for ever.
func (c *conn) reply(request, reply frame) {
	reply.call = request.call
	if err := c.write(reply); err != nil {
		c.closeLocked(err)
	}
}

func (t *Transport) serve(ctx context.Context, from ID, request frame) frame {
	fn, ok := t.handlers.Load(request.name)
	if !ok {
		return failure(&RemoteError{Message: errStarting.Error(), Unserved: true})
	}
	body, err := fn.(handler)(ctx, from, request.body)
	reply := frame{kind: kindReply, body: body}
	if err == nil {
		err = reply.checkSize()
	}
	if err != nil {
		return failure(&RemoteError{Message: err.Error(), Causes: rootCauses(err)})
	}
	return reply
}

// RemoteError is a handler's error as its caller sees it. errors.Is finds the
// sentinel errors that the handler wrapped, by their text; types do not travel.
type RemoteError struct {
	Message  string   `cbor:"1,keyasint"`
	Causes   []string `cbor:"2,keyasint,omitempty"`
	Unserved bool     `cbor:"3,keyasint,omitempty"` // no handler ran
}

func (e *RemoteError) Error() string { return e.Message }

// Is matches ErrUnreachable only for the called node, not for one that its handler called.
func (e *RemoteError) Is(target error) bool {
	if target == ErrUnreachable {
		return e.Unserved
	}
	return slices.Contains(e.Causes, target.Error())
}

func failure(e *RemoteError) frame {
	body, _ := encoding.Marshal(e) // strings and a flag always encode
	return frame{kind: kindFailure, body: body}
}

func decodeFailure(name string, body []byte) error {
	remote := new(RemoteError)
	if err := codec.Decode(body, remote); err != nil {
		return fmt.Errorf("decode %s failure: %w", name, err)
	}
	if remote.Unserved {
		remote.Message = fmt.Sprintf("%s: call %s: %s", ErrUnreachable, name, remote.Message)
	}
	return remote
}

// rootCauses lists the texts of the errors at the ends of err's tree.
func rootCauses(err error) (causes []string) {
	switch err := err.(type) { //nolint:errorlint // this walks the tree itself
	case nil:
	case *RemoteError:
		causes = err.Causes
	case interface{ Unwrap() error }:
		causes = rootCauses(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, inner := range err.Unwrap() {
			causes = append(causes, rootCauses(inner)...)
		}
	default:
		causes = []string{err.Error()}
	}
	return causes
}
