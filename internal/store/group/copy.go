package group

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

const (
	copyStallLimit = 30 * time.Second // without a byte
	vouchTimeout   = 5 * time.Second
)

// stream is a copy's connection: paced, and ended by a stall.
type stream struct {
	conn net.Conn
	pace func(bytes int) error
}

func (h *Host) newStream(ctx context.Context, id ID, conn net.Conn) *stream {
	return &stream{conn: conn, pace: func(bytes int) error {
		if h.opts.Throttle != nil && bytes >= 4096 && !h.awaitsDiff(id) {
			if err := h.opts.Throttle(ctx, id, bytes); err != nil {
				return err
			}
		}
		return conn.SetDeadline(time.Now().Add(copyStallLimit))
	}}
}

func (s *stream) Read(p []byte) (int, error) {
	if err := s.pace(len(p)); err != nil {
		return 0, err
	}
	return io.ReadFull(s.conn, p) // sections are read by exact lengths, and so paced by them
}

func (s *stream) Write(p []byte) (int, error) {
	if err := s.pace(len(p)); err != nil {
		return 0, err
	}
	return s.conn.Write(p)
}

// ServeCopy serves one stream opened by another node's Transport.Dial, and closes it.
func (h *Host) ServeCopy(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { _ = conn.Close() })()
	request, err := wire.ReadCopyRequest(h.newStream(h.ctx, "", conn))
	if err != nil {
		h.opts.Logger.Warn("dropped a request for a replica's copy", "err", err)
		return
	}
	var r *replica
	var cp *core.Copy
	if s := h.find(ID(request.Group)); s != nil {
		r = (&Handle{slot: s}).use(func(c *core.Core) {
			cp = c.BeginCopy(request.For, request.Since)
			s.live.tasks.Add(1)
		})
	}
	if cp == nil {
		_ = wire.WriteSection(h.newStream(h.ctx, "", conn), strings.NewReader(ErrNotLeader.Error()))
		return
	}
	defer r.tasks.Done()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()
	err = r.sendCopy(h.newStream(r.ctx, r.slot.id, conn), cp, request.ReadsHistory)
	whole := err == nil
	if !errors.Is(err, ErrDamaged) {
		err = nil // the receiver logs it
	}
	r.finish(err, func(c *core.Core) { c.EndCopy(cp, whole) })
}

func (r *replica) sendCopy(w io.Writer, cp *core.Copy, withHistory bool) error {
	log, snapshot, answer, err := r.snapshot(cp)
	if err != nil {
		return errors.Join(err, wire.WriteSection(w, strings.NewReader(err.Error())))
	}
	defer snapshot.Close()
	if !withHistory {
		log.History = nil
	}
	var encoded bytes.Buffer
	if err := log.Encode(&encoded); err != nil {
		return err
	}
	for _, section := range []io.WriterTo{strings.NewReader(answer), &encoded, snapshot} {
		if err := wire.WriteSection(w, section); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) snapshot(cp *core.Copy) (log wal.Contents, data SnapshotData, answer string, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, vouchTimeout)
	defer cancel()
	if err := r.slot.host.awaitShared(ctx, cp.Vouched); err != nil {
		return log, nil, "", err
	}
	if <-r.opened; r.openErr != nil {
		return log, nil, "", r.openErr
	}
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	index, data, answer, err := diffOrSnapshot(r.machine, cp.Since)
	if err != nil {
		err = fmt.Errorf("take snapshot: %w", err)
		r.finish(err, nil) // it may have left the machine unusable
		return log, nil, "", err
	}
	err = ErrNotLeader
	r.finish(nil, func(c *core.Core) { log, err = c.CopyLog(cp, index) })
	if err != nil {
		return log, nil, "", errors.Join(err, data.Close())
	}
	return log, data, answer, nil
}
