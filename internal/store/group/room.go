package group

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/store/room"
)

// A copy is built beside the old machine, and a diff keeps the blocks that it replaces until it is whole. Neither
// says beforehand what it needs, so a fetch stops when the disk runs short, and gives back what it took.
// It is then tried again while no other such fetch runs. If that fails too, the old machine makes way.
const (
	// leastFreeBytes is what fetches leave to the logs and to the node's own files.
	leastFreeBytes = 48 << 20
	// smallFetchBytes are never refused. A quorum may be waiting for them.
	smallFetchBytes = 1 << 20
	// A learner without room, or a voter that is not needed, rests for a tenth of the time that this has lasted, up to maxCrampedRest.
	maxCrampedRest = time.Minute
)

type roomGuard struct {
	io.Reader
	freeBytes func() (int64, error) // may be nil
	fetch     *fetch
	readBytes int
}

func (g *roomGuard) Read(p []byte) (int, error) {
	if g.readBytes > smallFetchBytes && g.freeBytes != nil {
		if free, err := g.freeBytes(); err == nil && g.leavesTooLittle(free) {
			return 0, fmt.Errorf("only %d MiB are free: %w", free>>20, syscall.ENOSPC)
		}
	}
	n, err := g.Reader.Read(p)
	g.readBytes += n
	return n, err
}

// leavesTooLittle stops a large fetch sooner if its group can do without it.
func (g *roomGuard) leavesTooLittle(freeBytes int64) bool {
	if freeBytes >= max(leastFreeBytes, min(2*int64(g.readBytes), room.LastBytes)) {
		return false
	}
	g.fetch.mu.Lock()
	defer g.fetch.mu.Unlock()
	return freeBytes < leastFreeBytes || g.fetch.isDispensable(freeBytes)
}

// guard stops a fetch in time. A new replica stops much sooner than a voter, for which a quorum
// may be waiting, than the diff of a learner that has kept its copy, or than a demoted voter.
func (f *fetch) guard(fetched wal.Contents, isDiff bool, data io.Reader) io.Reader {
	opts := &f.host.opts
	isThird := len(fetched.Members.Voters) == 2 && len(fetched.Members.Learners) == 1 // a demoted voter's successor is a second learner
	if opts.SpareBytes != nil && !isDiff && !fetched.Members.Votes(opts.Self) && !isThird {
		data = &spareGuard{Reader: data, slot: f.slot}
	}
	return &roomGuard{Reader: data, freeBytes: opts.FreeBytes, fetch: f}
}

// spareGuard remembers how much did not fit, so that a later try ends at once unless there is more room.
// A slot has one fetch at a time.
type spareGuard struct {
	io.Reader
	slot      *slot
	readBytes int64
}

func (g *spareGuard) Read(p []byte) (int, error) {
	s := g.slot
	needed := max(g.readBytes, s.refusedBytes)
	if spare, err := s.host.opts.SpareBytes(s.id, needed); err == nil && spare < needed-g.readBytes {
		s.refusedBytes = needed - needed/64 // the replica may shrink
		return 0, fmt.Errorf("the rest of the disk is kept for its stacks: %w", syscall.ENOSPC)
	}
	n, err := g.Reader.Read(p)
	g.readBytes += int64(n)
	return n, err
}

// Cramps counts the fetches of a group that have run out of room since the host began.
// Whoever asks is waiting for the copy, so that ends a learner's rest.
func (h *Host) Cramps(id ID) int {
	s := h.find(id)
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retryAt = time.Time{}
	return s.cramps
}

// IsCramped reports whether a replica's last fetch has run out of room.
func (h *Host) IsCramped(id ID) bool {
	s := h.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cramped
}

// IsOutgrown reports whether a replica has no data, and has found no room for a copy.
func (h *Host) IsOutgrown(id ID) bool {
	s := h.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.outgrown && s.machineLost
}

// noteRoom follows a fetch of the given log and its machine.
func (f *fetch) noteRoom(fetched wal.Contents, result error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wasCramped := f.cramped
	if f.cramped = errors.Is(result, syscall.ENOSPC); f.cramped {
		f.cramps++
	}
	f.outgrown = f.cramped && f.machineLost
	if now := f.host.opts.Scheduler.Now(); !wasCramped {
		f.crampedSince = now
	} else if f.cramped && (!fetched.Members.Votes(f.host.opts.Self) || f.isDispensable(leastFreeBytes)) {
		f.retryAt = now.Add(min(now.Sub(f.crampedSince)/10, maxCrampedRest))
	}
	if !f.cramped || !wasCramped || !f.onDisk {
		return
	}
	voters := fetched.Members.Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(id peer.ID) bool { return id == f.host.opts.Self })
	own, _ := f.status()
	if own.Lineage().Forked(fetched.Lineage()) {
		return // no other replica has its data
	}
	question := wire.Message{Kind: wire.Ask, Group: string(f.id), Status: &own}
	f.host.spawn(func() {
		f.host.surveys.begin(question, others, answerTimeout, nil, func(got reports) {
			if got.wholeUpTo(fetched.LastRecord) > len(voters)/2 {
				f.makeWay(result)
			}
		})
	})
}

// wholeUpTo counts the replicas that have all of their data, as far as an index.
func (r reports) wholeUpTo(index uint64) (count int) {
	for _, status := range r {
		if status.Presence == wire.Held && !status.NeedsCopy && status.Commit >= index {
			count++
		}
	}
	return count
}

// makeWay gives the machine up, and removes the folders that hold its bulk. Its small files still say what it was.
func (s *slot) makeWay(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.cramped { // it has caught up meanwhile
		return
	}
	s.loseMachine(cause)
	s.enqueue(func() error {
		s.mu.Lock()
		lost := s.machineLost
		s.mu.Unlock()
		if !lost {
			return nil
		}
		fsys, dir := s.host.opts.FS, filepath.Join(s.path(""), machineName)
		names, err := fsys.List(dir)
		for _, name := range names {
			if _, notFolder := fsys.List(filepath.Join(dir, name)); notFolder == nil {
				err = errors.Join(err, fsys.RemoveAll(filepath.Join(dir, name)))
			}
		}
		return err
	})
}
