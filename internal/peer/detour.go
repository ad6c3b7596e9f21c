package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// A stream on a detour goes to the relayService of a third node, and from there to that of
// its goal. It begins with a waybill, which the goal answers with one byte if it has the service.
//
//	from u64 | to u64 | service length u8 | service
const relayService = "peer.relay"

// detourCheckGap is how often a detour's direct link is tried.
const detourCheckGap = 500 * time.Millisecond

type detour struct {
	via  atomic.Uint64
	used atomic.Bool // since the last check
}

type waybill struct {
	from, to ID
	service  string
}

func (w waybill) encode() []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(w.from))
	b = binary.BigEndian.AppendUint64(b, uint64(w.to))
	return append(append(b, uint8(len(w.service))), w.service...)
}

func readWaybill(r io.Reader) (waybill, error) {
	var head struct {
		From, To     ID
		ServiceBytes uint8
	}
	if err := binary.Read(r, binary.BigEndian, &head); err != nil {
		return waybill{}, err
	}
	service := make([]byte, head.ServiceBytes)
	_, err := io.ReadFull(r, service)
	return waybill{head.From, head.To, string(service)}, err
}

// Detour sends new streams and calls to a node by way of another, until the node answers directly, the other
// is gone, or nothing has used the detour for the idle time. Messages stay direct, since Raft has its own way around.
func (t *Transport) Detour(to, via ID) {
	if via == 0 || via == to || via == t.opts.Self || to == t.opts.Self {
		return
	}
	fresh := new(detour)
	fresh.via.Store(uint64(via))
	if known, ok := t.detours.LoadOrStore(to, fresh); ok {
		known.(*detour).via.Store(uint64(via))
		return
	}
	go func() {
		defer t.detours.Delete(to)
		for usedAt := time.Now(); time.Since(usedAt) < t.opts.Idle && t.stillNeeded(to, fresh); {
			if fresh.used.Swap(false) {
				usedAt = time.Now()
			}
		}
	}()
}

// stillNeeded takes detourCheckGap, unless the detour should end.
func (t *Transport) stillNeeded(to ID, d *detour) bool {
	via := d.via.Load()
	gone, stop := t.Watch(ID(via))
	defer stop()
	ctx, cancel := context.WithTimeout(t.ctx, detourCheckGap)
	defer cancel()
	if t.Ping(ctx, to) == nil {
		return false
	}
	_ = wait.On(ctx, gone)
	return t.ctx.Err() == nil && (!wait.Closed(gone) || d.via.Load() != via)
}

// FirstHop returns the node that a new stream to the given one is made with. Watch that one: a
// relay ends the stream if the goal falls silent.
func (t *Transport) FirstHop(to ID) ID {
	found, ok := t.detours.Load(to)
	if !ok {
		return to
	}
	d := found.(*detour)
	d.used.Store(true)
	return ID(d.via.Load())
}

// dialHop opens a stream to the next node on a detour, and returns once the goal has taken it.
func (t *Transport) dialHop(ctx context.Context, hop ID, bill waybill) (*tls.Conn, error) {
	tc, err := t.connect(ctx, "", hello{to: hop, service: relayService}, nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = tc.NetConn().Close() })
	if _, err = tc.Write(bill.encode()); err == nil {
		_, err = io.ReadFull(tc, make([]byte, 1))
	}
	if !keep() || err != nil {
		_ = tc.NetConn().Close()
		return nil, fmt.Errorf("go by way of %s: %w", hop, errors.Join(err, ctx.Err()))
	}
	return tc, nil
}

// serveRelay takes a stream from the node before this one on a detour.
func (t *Transport) serveRelay(s *stream) {
	_ = s.SetReadDeadline(time.Now().Add(acceptTimeout))
	bill, err := readWaybill(s)
	_ = s.SetReadDeadline(time.Time{})
	_, offered := t.services.Load(bill.service)
	switch {
	case err == nil && bill.to != t.opts.Self:
		t.passOn(s, bill)
	case err == nil && offered:
		t.Detour(bill.from, s.peer) // the service may call back, as a deploy does for its files
		s.peer = bill.from
		_, _ = s.Write([]byte{1}) // the service meets any error
		t.offerStream(bill.service, s)
		return
	}
	_ = s.Close()
}

// AwaitRelays returns once no other node's stream or call goes by way of this one, or ctx has ended.
func (t *Transport) AwaitRelays(ctx context.Context) {
	for t.relayed.Load() > 0 && wait.For(ctx, 10*time.Millisecond) {
	}
}

// passOn copies both ways until both have closed the stream, or either node is gone.
func (t *Transport) passOn(caller *stream, bill waybill) {
	t.relayed.Add(1)
	defer t.relayed.Add(-1)
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	for _, node := range []ID{bill.from, bill.to} {
		gone, stop := t.Watch(node)
		defer stop()
		go func() {
			_ = wait.On(ctx, gone)
			cancel()
		}()
	}
	tc, err := t.dialHop(ctx, bill.to, bill)
	if err != nil {
		return
	}
	goal := t.newStream(tc, bill.to)
	_, _ = caller.Write([]byte{1}) // the splice meets any error
	t.spliceFor(bill.service)(ctx, duplex.Stream{Conn: caller, Reader: caller}, duplex.Stream{Conn: goal, Reader: goal})
}
