package group

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

const (
	maxFetches      = 4                // copies that a node takes at once
	copyStallLimit  = 30 * time.Second // without a byte
	vouchTimeout    = 5 * time.Second
	maxCopyLogBytes = 512 << 20
)

// stream is a copy's connection: paced, and ended by a stall.
type stream struct {
	conn net.Conn
	pace func(bytes int) error
}

func (h *Host) newStream(ctx context.Context, id ID, conn net.Conn) *stream {
	return &stream{conn: conn, pace: func(bytes int) error {
		if h.opts.Throttle != nil && bytes >= 4096 {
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
			cp = c.BeginCopy(request.For)
			s.live.tasks.Add(1)
		})
	}
	if cp == nil {
		_ = wire.WriteSection(h.newStream(h.ctx, "", conn), strings.NewReader(ErrNotLeader.Error()))
		return
	}
	defer r.tasks.Done()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()
	err = r.sendCopy(h.newStream(r.ctx, r.slot.id, conn), cp)
	if !errors.Is(err, ErrDamaged) {
		err = nil // the receiver logs it
	}
	r.finish(err, (*core.Core).EndCopy)
}

func (r *replica) sendCopy(w io.Writer, cp *core.Copy) error {
	log, snapshot, err := r.snapshot(cp)
	if err != nil {
		return errors.Join(err, wire.WriteSection(w, strings.NewReader(err.Error())))
	}
	defer snapshot.Close()
	var encoded bytes.Buffer
	if err := log.Encode(&encoded); err != nil {
		return err
	}
	for _, section := range []io.WriterTo{strings.NewReader(""), &encoded, snapshot} {
		if err := wire.WriteSection(w, section); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) snapshot(cp *core.Copy) (log wal.Contents, data SnapshotData, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, vouchTimeout)
	defer cancel()
	if err := r.slot.host.awaitShared(ctx, cp.Vouched); err != nil {
		return log, nil, err
	}
	if <-r.opened; r.openErr != nil {
		return log, nil, r.openErr
	}
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	index, data, err := r.machine.Snapshot()
	if err != nil {
		return log, nil, fmt.Errorf("take snapshot: %w", err)
	}
	err = ErrNotLeader
	r.finish(nil, func(c *core.Core) { log, err = c.CopyLog(cp, index) })
	if err != nil {
		return log, nil, errors.Join(err, data.Close())
	}
	return log, data, nil
}

// fetchCopy starts fetching a copy, if there is room for one more. The caller holds s.mu.
func (s *slot) fetchCopy(donor peer.ID) {
	h := s.host
	if s.fetching || s.destroyed || !h.reserveFetch() {
		return
	}
	s.fetching = true
	forgotten := s.forgotten
	h.spawn(func() {
		err := s.fetch(donor, forgotten)
		h.mu.Lock()
		h.fetches--
		h.mu.Unlock()
		rest := time.Duration(0)
		if err != nil && h.ctx.Err() == nil {
			h.opts.Logger.Warn("cannot copy replica; it will be tried again", "group", s.id, "from", donor, "err", err)
			rest = failurePause
		}
		h.opts.Scheduler.After(rest, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.fetching = false
		})
	})
}

func (h *Host) reserveFetch() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fetches == maxFetches {
		return false
	}
	h.fetches++
	return true
}

func (s *slot) fetch(donor peer.ID, forgotten int) error {
	// The staged name may stand for the old replica, until an earlier exchange of folders is durable.
	if err := s.awaitJob(s.syncName); err != nil {
		return err
	}
	staged, err := s.stage(copySuffix)
	if err != nil {
		return err
	}
	log, err := s.download(donor, staged)
	if err == nil {
		err = s.awaitJob(func() error { return s.install(staged, log, forgotten) })
	}
	if syncErr := s.awaitJob(s.syncName); syncErr != nil {
		return errors.Join(err, syncErr)
	}
	return errors.Join(err, s.host.opts.FS.RemoveAll(staged))
}

// download fills a staged folder's machine, and returns the log that goes with it.
func (s *slot) download(donor peer.ID, staged string) (log wal.Contents, err error) {
	h := s.host
	ctx, cancel := context.WithTimeout(h.ctx, vouchTimeout)
	defer cancel()
	conn, err := h.opts.Transport.Dial(ctx, donor)
	if err != nil {
		return log, err
	}
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { _ = conn.Close() })()
	from := h.newStream(h.ctx, s.id, conn)
	if err := wire.WriteCopyRequest(from, string(s.id), h.opts.Self); err != nil {
		return log, err
	}
	if refusal, err := wire.ReadSection(from, 64<<10); err != nil {
		return log, err
	} else if len(refusal) > 0 {
		return log, fmt.Errorf("refused: %s", refusal)
	}
	encoded, err := wire.ReadSection(from, maxCopyLogBytes)
	if err == nil {
		log, err = wal.Decode(encoded)
	}
	if err == nil {
		err = log.Validate()
	}
	if err != nil {
		return log, fmt.Errorf("read log: %w", err)
	}
	return log, annotate("restore machine", s.restore(filepath.Join(staged, machineName), log.LastRecord, wire.Section(from)))
}

func (s *slot) restore(dir string, index uint64, data io.Reader) (err error) {
	machine, err := s.host.opts.Open(s.id, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	if err := machine.Restore(index, data); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, data); err != nil { // only the section's end proves that it is whole
		return err
	}
	return machine.Checkpoint()
}

// install is the job that puts a downloaded copy in the replica's place.
func (s *slot) install(staged string, log wal.Contents, forgotten int) error {
	opts := &s.host.opts
	s.halt(errors.New("replica is being replaced by a copy"))
	s.mu.Lock()
	added, intact := !s.onDisk, s.onDisk && !s.logLost
	// It may have spoken since it asked. If it has now forgotten that too, this copy does not cover it.
	stale := s.destroyed || s.forgotten != forgotten
	s.mu.Unlock()
	if stale {
		return nil
	}
	if intact {
		own, err := wal.Read(opts.FS, s.path(""))
		if err != nil {
			return err
		}
		var usable bool
		if log, usable = core.Merge(own, log); !usable {
			return nil
		}
	}
	if err := wal.Create(opts.FS, staged, log); err != nil {
		return err
	}
	if err := s.publish(staged, &log); err != nil {
		return err
	}
	opts.Logger.Debug("copied replica", "group", s.id, "index", log.Checkpoint)
	s.host.checks.add(s.id) // this node may have been dropped meanwhile, and told so while it had nothing to delete
	if added && opts.OnAdded != nil {
		opts.OnAdded(s.id)
	}
	s.tellMembers()
	return nil
}
