// Package stack runs the life cycle of the stacks that have a replica on this
// node: finding or becoming their home, waking, admitting requests, and sleeping.
//
// Packages home and life decide, package epoch does the work, and this one carries events and effects
// between them. A sleeping stack has nothing in memory. An operator's verbs are in package verb, and get in by a Visit.
//
// Lock order: an epoch's mounts, resident.mu, then Manager.mu or the Keeper's.
package stack

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/engine/platform"
	"tidewell/internal/format"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/standby"
	"tidewell/internal/stack/usage"
	"tidewell/internal/store/group"
)

// Errors that callers tell apart. They keep their identity across peer calls.
var (
	// ErrUnknown means that this node holds no replica of the stack.
	ErrUnknown = errors.New("this node does not hold the stack")
	// ErrForked comes with ErrUnavailable if the operator must choose between two histories.
	ErrForked = group.ErrForked
	// ErrUnavailable means that nothing reached the stack, and a retry may succeed.
	ErrUnavailable = errors.New("the stack is unavailable")
	// ErrHealthy answers a request for MonitorPath while the app sleeps.
	ErrHealthy = errors.New("the app is asleep and healthy")
	// ErrNoRelease means that no deploy has succeeded yet.
	ErrNoRelease = errors.New("the app has no release yet")
	// ErrDestroyed means that the stack's last seal has committed.
	ErrDestroyed = errors.New("the app's destruction is recorded, but its files are not all deleted: `tidewell destroy` finishes that")
)

// Elsewhere is the error of a call that belongs on another node.
type Elsewhere struct{ Node peer.ID }

func (e *Elsewhere) Error() string { return fmt.Sprintf("the stack's home is node %v", e.Node) }

// Options connects a Manager to its node.
type Options struct {
	Peers   *peer.Transport
	Groups  *group.Host
	Ledgers *ledger.Set
	Runner  Runner
	Bundles Bundles
	Standby Standby
	Pace    *pace.Scheduler // may be nil
	Logger  *slog.Logger
	// NoStandby keeps images here alone, until this node gives up its replica.
	NoStandby bool
	// BootRest is how long a stack runs after a boot without a visitor.
	BootRest time.Duration
	// DiskFree, if set, returns the room on a node's disk, or zero if that is not known.
	DiskFree func(peer.ID) int64
	// IsDown, if set, reports whether a node is listed as anything but up.
	IsDown func(peer.ID) bool
	// LevelOf, if set, returns a node's format level.
	LevelOf func(peer.ID) format.Level
	// MajorsOf, if set with IsDown, returns the versions of PostgreSQL that a node has announced.
	MajorsOf func(peer.ID) app.Majors
	// Cramped, if set, reports whether a node is short of room.
	Cramped func(peer.ID) bool
	// ArchiveBases, if set, returns the points that a stack's uploads build on, and whether there is an archive.
	ArchiveBases func(app.ID) ([]uint64, bool)
	// ListedReplicas, if set, returns those that the directory has for a stack, and none if that is destroyed.
	ListedReplicas func(context.Context, app.ID) ([]peer.ID, error)
	// Clock may be nil.
	Clock *clock.Clock
	// UnseenTime, if set, is that of the node's uptime.Log.
	UnseenTime func(period time.Duration) time.Duration
	// Platform, if set, returns a node's platform, or zero if that is not known.
	Platform func(peer.ID) platform.Platform
	// RedisLoads is that of host.Host.
	RedisLoads func(ctx context.Context, format string) (bool, error)
	// OnWake, if set, is told of each wake that brought its part up, once its first caller has had an outcome.
	OnWake func(Wake)
}

// Manager runs the stacks of one node.
type Manager struct {
	Options
	Keeper *standby.Keeper
	// Outbox takes what a replica has used outside an epoch.
	Outbox *usage.Outbox

	self         peer.ID
	startedAt    time.Time
	ctx          context.Context // ends when the manager has closed
	cancel       context.CancelFunc
	background   sync.WaitGroup
	silences     *peer.Silences
	arrivals     *lru.Cache[uint64, time.Time] // of the requests that met a wake
	reading      singleflight.Group            // see awaitReadable
	withdrawn    withdrawals
	restRoom     restRoom
	leaving      *semaphore.Weighted // see leavingBytes
	headStarts   *semaphore.Weighted
	memoryWanted chan struct{} // tells watchMemory of a wake that did not fit
	lastID       atomic.Uint64 // of visits and orders
	closing      atomic.Bool
	reboot       atomic.Pointer[reboot] // see ExpectReboot

	mu        sync.Mutex
	residents map[app.ID]*resident
	awake     int // sessions
	notes     map[app.ID]notes
	wakes     []Wake // the most recent, oldest first
	watching  bool   // whether watchMemory runs
}

// New returns a manager and serves its peer calls.
func New(opts Options) *Manager {
	m := &Manager{Options: opts, self: opts.Peers.Self(), startedAt: time.Now(), residents: map[app.ID]*resident{}, notes: map[app.ID]notes{}}
	m.arrivals, _ = lru.New[uint64, time.Time](maxArrivals) // it fails only for a size below one
	m.memoryWanted = make(chan struct{}, 1)
	m.headStarts = semaphore.NewWeighted(mostHeadStarts)
	m.restRoom, m.leaving = newRestRoom(m.Pace.MemoryBytes()), semaphore.NewWeighted(leavingBytes)
	m.silences = peer.NewSilences(m.Peers.Hear)
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.Keeper = standby.NewKeeper(m.ctx, standby.KeeperOptions{
		Peers: m.Peers, Groups: m.Groups, Images: m.Runner, Copies: m.Standby, Logger: m.Logger, NoStandby: m.NoStandby, Platform: m.Platform,
		RedisLoads: m.RedisLoads, LacksPostgres: m.lacksPostgres, Cramped: m.Cramped, DiskFree: m.DiskFree,
		Peek: m.Peek, Confirmed: m.Confirmed, OtherReplicas: m.otherReplicas, HasLeft: m.hasLeft, IfAtRest: m.ifAtRest,
	})
	peer.Handle(m.Peers, locateCall, func(ctx context.Context, _ peer.ID, ask Ask) (Answer, error) { return m.Locate(ctx, ask) })
	peer.Handle(m.Peers, relayCall, m.serveRelay)
	peer.Handle(m.Peers, adoptCall, m.serveAdopt)
	peer.Handle(m.Peers, withdrawCall, m.serveWithdraw)
	peer.Handle(m.Peers, handsOverCall, m.serveHandsOver)
	peer.Handle(m.Peers, stoppingCall, m.serveStopping)
	peer.Handle(m.Peers, closingCall, m.serveClosing)
	peer.Handle(m.Peers, expectCall, m.serveExpect)
	peer.Handle(m.Peers, diskDelayCall, m.serveDiskDelay)
	peer.Handle(m.Peers, wakeQueueCall, m.serveWakeQueue)
	peer.Handle(m.Peers, revisionCall, m.serveRevision)
	peer.Handle(m.Peers, knownRevisionCall, m.serveKnownRevision)
	peer.Handle(m.Peers, volumeBlockCall, m.serveVolumeBlock)
	peer.Handle(m.Peers, lendCall, m.serveLend)
	peer.Handle(m.Peers, adoptedCall, m.serveAdopted)
	clock.Serve(m.Peers)
	m.serveUsage()
	m.background.Go(m.scrubForever)
	m.background.Go(m.trimHistoriesForever)
	return m
}

// Create makes a stack's log on its replicas. It can be repeated.
func (m *Manager) Create(ctx context.Context, id app.ID, replicas []peer.ID) error {
	return m.Groups.Create(ctx, directory.GroupID(id), replicas)
}

// Forget removes what is left of a stack whose replica has gone from this node.
func (m *Manager) Forget(id app.ID) error {
	m.Kill(id)
	m.tell(id, life.Forgotten{})
	m.Keeper.Forget(id)
	m.Outbox.Hurry(id)
	m.note(id, func(n *notes) { *n = notes{} })
	m.withdrawn.forget(id)
	return m.Runner.Remove(id)
}

// Kill ends the stack's session, if it has one, without saving anything.
func (m *Manager) Kill(id app.ID) {
	if s := m.session(id); s != nil {
		s.end(ErrUnknown)
		<-s.done
	}
	m.dropHeadStart(id)
}

// Peek returns what this replica last knew, without loading the stack's log. Of a claim
// that was withdrawn it shows only the revision.
func (m *Manager) Peek(id app.ID) (ledger.Hint, error) {
	gid := directory.GroupID(id)
	if !m.Groups.Holds(gid) {
		return ledger.Hint{}, ErrUnknown
	}
	state, err := m.Ledgers.Peek(m.Groups.MachineDir(gid))
	if errors.Is(err, group.ErrDamaged) {
		m.Groups.Damaged(gid)
	}
	return ledger.Hint{State: m.withdrawn.undo(id, state.State)}, Unavailable(err)
}

// Held lists the stacks that have a replica here.
func (m *Manager) Held() []app.ID {
	var ids []app.ID
	for _, gid := range m.Groups.List() {
		if id, ok := directory.StackOf(gid); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsGone reports whether a stack is destroyed, or has no replica here. A walk over Held asks after a failure,
// whose error depends on the step that the stack's end has overtaken.
func (m *Manager) IsGone(id app.ID) bool {
	state, err := m.Peek(id)
	return errors.Is(err, ErrUnknown) || err == nil && state.Destroyed
}

// ChoreGap stretches the time between two looks at every replica on a node that has very many, so that its idle cost stops growing.
func (m *Manager) ChoreGap(usual time.Duration) time.Duration {
	const usualUpTo = 2000
	return usual / usualUpTo * time.Duration(max(m.Groups.Count(), usualUpTo))
}

// Replicas returns the nodes that vote in the stack's log, as this replica last knew.
func (m *Manager) Replicas(id app.ID) []peer.ID {
	members, _ := m.Groups.Members(directory.GroupID(id))
	return members.Voters
}

// Learners returns the nodes that have a place in the stack's log but no vote: one that is joining, or is demoted while it is down.
func (m *Manager) Learners(id app.ID) []peer.ID {
	members, _ := m.Groups.Members(directory.GroupID(id))
	return members.Learners
}

func (m *Manager) otherReplicas(id app.ID) []peer.ID {
	return slices.DeleteFunc(m.Replicas(id), func(node peer.ID) bool { return node == m.self })
}

// Active reports whether the stack has a session on this node.
func (m *Manager) Active(id app.ID) bool { return m.session(id) != nil }

// Awake returns how many stacks have a session on this node.
func (m *Manager) Awake() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.awake
}

func (m *Manager) countAwake(more int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awake += more; m.awake > 0 && !m.watching {
		m.watching = true
		m.background.Go(m.watchMemory)
	}
}

func (m *Manager) ifAtRest(id app.ID, do func()) {
	r := m.lock(id)
	defer r.unlock()
	if !r.life.Phase().HasEpoch() && !m.closing.Load() {
		do()
	}
}

// session returns nil unless the stack has an epoch here.
func (m *Manager) session(id app.ID) *session {
	if r := m.resident(id); r != nil {
		return r.session.Load()
	}
	return nil
}

// Unavailable gives an error from below the identity that callers act on.
func Unavailable(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrUnavailable), errors.Is(err, ErrUnknown):
		return err
	case errors.Is(err, group.ErrUnknown):
		return ErrUnknown
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}
