package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Host holds this node's replicas.
type Host struct {
	opts    Options
	surveys surveys
	checks  checks
	trips   trips
	free    freeReading
	life    uint64 // see wire.Message.Life
	boot    uint64

	ctx    context.Context // ends on Close
	cancel context.CancelFunc
	work   sync.WaitGroup // the slots' jobs, and copies being fetched

	copyTurns, diffTurns, crampedTurn chan struct{} // hold a token for each fetch
	bulkTurns                         chan struct{} // and for each large write of a log
	forksChanged                      chan struct{}

	held      atomic.Int64 // slots that are on disk
	logBytes  atomic.Int64 // see noteHeld
	largeLogs atomic.Int64 // how many of them hold leastShareBytes

	mu     sync.Mutex
	slots  map[ID]*slot // never shrinks: a group that is gone leaves a tombstone
	sorted []*slot      // the latest result of allSlots
	closed bool
}

// NewHost lists the groups on disk and loads none.
func NewHost(opts Options) (*Host, error) {
	if opts.Dir == "" || opts.Self == 0 || opts.Transport == nil || opts.Open == nil {
		return nil, errors.New("start groups: Dir, Self, Transport and Open are required")
	}
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	opts.FS = cmp.Or[disk.FS](opts.FS, disk.OS{})
	opts.Scheduler = cmp.Or[Scheduler](opts.Scheduler, realScheduler{})
	opts.Tuning = cmp.Or(opts.Tuning, core.DefaultTuning)
	opts.Marks = cmp.Or(opts.Marks, marks.New())
	if opts.Gone == nil {
		opts.Gone = func(peer.ID) bool { return false }
	}
	opts.Seed = cmp.Or(opts.Seed, rand.Uint64())
	h := &Host{opts: opts, slots: map[ID]*slot{}, life: opts.Seed ^ uint64(opts.Scheduler.Now().UnixNano())}
	h.boot = h.ownBoot()
	h.trips = trips{clock: opts.Scheduler, began: opts.Scheduler.Now(), links: map[peer.ID]link{}}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.copyTurns, h.diffTurns = make(chan struct{}, maxFetches), make(chan struct{}, maxFetches)
	h.crampedTurn, h.bulkTurns = make(chan struct{}, 1), make(chan struct{}, bulkWritesAtOnce)
	h.forksChanged = make(chan struct{}, 1)
	h.surveys = surveys{host: h, open: map[uint64]*survey{}, lastRound: opts.Seed >> 1}
	h.checks = checks{host: h, pending: map[ID]*check{}, lives: map[peer.ID]uint64{}, unanswered: map[peer.ID]time.Time{}}
	if err := h.scan(); err != nil {
		h.cancel()
		return nil, fmt.Errorf("list groups: %w", err)
	}
	h.checks.sweep(h.List())
	return h, nil
}

// find returns a group's slot, or nil.
func (h *Host) find(id ID) *slot {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.slots[id]
}

// ensure returns the slot of a group with a valid name.
func (h *Host) ensure(id ID) *slot {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.slots[id] == nil {
		h.slots[id] = &slot{host: h, id: id}
	}
	return h.slots[id]
}

// allSlots returns a sorted list, which the caller must not change.
func (h *Host) allSlots() []*slot {
	h.mu.Lock()
	slots, isSorted := h.sorted, len(h.sorted) == len(h.slots)
	if !isSorted {
		slots = slices.Collect(maps.Values(h.slots))
	}
	h.mu.Unlock()
	if !isSorted { // every message needs the lock
		slices.SortFunc(slots, func(a, b *slot) int { return cmp.Compare(a.id, b.id) })
		h.mu.Lock()
		h.sorted = slots
		h.mu.Unlock()
	}
	return slots
}

// spawn runs work that Close waits for. It reports false if the host is closed.
func (h *Host) spawn(run func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.closed {
		h.work.Add(1)
		h.opts.Scheduler.Go(func() {
			defer h.work.Done()
			run()
		})
	}
	return !h.closed
}

// Create makes a group on its voters, and returns once a quorum has it. The caller need not be
// one. Call it only for a new ID, or again with the same voters, which changes nothing.
func (h *Host) Create(ctx context.Context, id ID, voters []peer.ID) error {
	members := wal.Members{Voters: slices.Sorted(slices.Values(voters))}
	err := errors.Join(wire.CheckGroup(string(id)), members.Validate())
	if err == nil {
		create := wire.Message{Kind: wire.Create, Group: string(id), Status: &wire.Status{Members: members}, Boots: h.bootsOf(voters...)}
		err = h.insist(ctx, create, members, wire.Held)
	}
	if err != nil {
		return fmt.Errorf("create group %s: %w", id, err)
	}
	return nil
}

// Destroy removes a group held here from all its members, and returns once a quorum has done so.
// The rest follow when they can be reached. It may be repeated.
func (h *Host) Destroy(ctx context.Context, id ID) error { return h.destroy(ctx, id, nil) }

func (h *Host) destroy(ctx context.Context, id ID, bound *wal.Position) error {
	s := h.find(id)
	if s == nil {
		return fmt.Errorf("destroy group %s: %w", id, ErrUnknown)
	}
	status, err := s.awaitStatus()
	switch status.Bound = bound; {
	case err != nil:
	case len(status.Members.Voters) > 0 && (!status.Removed || status.Presence == wire.Destroyed):
		err = h.insist(ctx, wire.Message{Kind: wire.Destroy, Group: string(id), Status: cmp.Or(status.Ending, &status)}, status.Members, wire.Destroyed)
	case status.Presence != wire.Destroyed:
		err = ErrUnknown
	}
	if err != nil {
		return fmt.Errorf("destroy group %s: %w", id, err)
	}
	return nil
}

// Open loads and pins a replica. It fails with ErrUnknown or ErrDamaged.
func (h *Host) Open(id ID) (*Handle, error) {
	s := h.find(id)
	if s == nil {
		return nil, fmt.Errorf("open group %s: %w", id, ErrUnknown)
	}
	g := &Handle{slot: s}
	s.pin(+1)
	r, err := s.awaitLoad(h.ctx)
	if err == nil {
		_ = h.await(context.Background(), r.opened)
		err = r.openErr
	}
	if err != nil {
		g.Close()
		return nil, fmt.Errorf("open group %s: %w", id, err)
	}
	return g, nil
}

// Holds reports, from memory, whether this node has a replica, even a damaged one.
func (h *Host) Holds(id ID) bool {
	s := h.find(id)
	return s != nil && s.holds()
}

// List returns the groups held here, sorted.
func (h *Host) List() (ids []ID) {
	for _, s := range h.allSlots() {
		if s.holds() {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// Count is the length of List.
func (h *Host) Count() int { return int(h.held.Load()) }

// Members returns a group's membership without loading it. Only the first call may read the disk.
// The others wait for no job, so a machine may call it while a job waits for the machine.
func (h *Host) Members(id ID) (Members, error) {
	s := h.find(id)
	if s == nil || !s.holds() {
		return Members{}, ErrUnknown
	}
	s.mu.Lock()
	_, known := s.status()
	last := s.lastMembers
	s.mu.Unlock()
	if !known && len(last.Voters) > 0 {
		return MembersOf(last), nil
	}
	status, err := s.awaitStatus()
	if err == nil && len(status.Members.Voters) == 0 {
		err = ErrDamaged
	}
	return MembersOf(status.Members), err
}

// MembersOf describes a log's members.
func MembersOf(m wal.Members) Members {
	leaving := slices.DeleteFunc(slices.Clone(m.Outgoing), func(id peer.ID) bool { return slices.Contains(m.Voters, id) })
	return Members{Voters: slices.Clone(m.Voters), Leaving: leaving, Outgoing: slices.Clone(m.Outgoing), Learners: slices.Clone(m.Learners), Index: m.Index}
}

// Damaged has this replica's machine rebuilt from the others. It does not block. Meanwhile the
// replica still votes, but cannot lead. The only voter of a group is just reloaded.
func (h *Host) Damaged(id ID) {
	if s := h.find(id); s != nil {
		h.spawn(func() { // the caller may be the machine, inside a call from this package
			s.mu.Lock()
			defer s.mu.Unlock()
			s.loseMachine(ErrDamaged)
		})
	}
}

// Verify reads a dormant replica's log again, so that its loss is found, and healed, before a
// wake needs it. A replica that is whole sends nothing.
func (h *Host) Verify(id ID) error {
	s := h.find(id)
	if s == nil {
		return ErrUnknown
	}
	return s.awaitJob(func() error {
		s.mu.Lock()
		if s.onDisk && !s.destroyed && !s.logLost {
			s.stored = nil
		}
		s.mu.Unlock()
		return s.readStatus()
	})
}

// Stats counts a host's replicas.
type Stats struct {
	Held, Loaded, Damaged int
	// Unsettled counts the groups that are not yet known to be the same on all their members.
	Unsettled int
}

// Stats returns the current counts.
func (h *Host) Stats() (stats Stats) {
	for _, s := range h.allSlots() {
		s.mu.Lock()
		if s.onDisk {
			stats.Held++
		}
		if s.live != nil || s.stopped != nil {
			stats.Loaded++
		}
		if s.onDisk && (s.logLost || s.machineLost) {
			stats.Damaged++
		}
		s.mu.Unlock()
	}
	stats.Unsettled = h.checks.count()
	return stats
}

// Close stops all replicas. It does not checkpoint them.
func (h *Host) Close() error {
	h.cancel()
	h.checks.stop()
	for _, s := range h.allSlots() {
		s.mu.Lock()
		s.stop(ErrClosed)
		s.mu.Unlock()
	}
	h.mu.Lock()
	h.closed = true
	h.mu.Unlock()
	h.work.Wait()
	return nil
}
