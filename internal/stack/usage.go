package stack

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/usage"
)

const (
	postUsageCall, settleUsageCall, readUsageCall = "usage.post", "usage.settle", "usage.read"
	// settleTime is how long a reader waits for the counts that replicas have in memory.
	settleTime = time.Second
)

// Usage is one replica's copy of a stack's book.
type Usage struct {
	Book      usage.Book   `cbor:"1,keyasint"`
	Applied   uint64       `cbor:"2,keyasint"`
	DiskBytes int64        `cbor:"3,keyasint"`
	Level     format.Level `cbor:"4,keyasint"`
	// Unconfirmed says that no quorum answered, or that a replica's latest counts may be missing.
	Unconfirmed bool `cbor:"-"`
}

func usageIn(state ledger.State) Usage {
	return Usage{Book: state.Usage, Applied: state.Applied, DiskBytes: state.HeldBytes(), Level: state.Level}
}

type postedUsage struct {
	ID     app.ID       `cbor:"1,keyasint"`
	Report usage.Report `cbor:"2,keyasint"`
	// FromOutside leaves it to the receiver to find the leader.
	FromOutside bool `cbor:"3,keyasint,omitempty"`
}

func (m *Manager) serveUsage() {
	m.Outbox = usage.NewOutbox(m.ctx, m.Clock, m.postUsage)
	peer.Handle(m.Peers, postUsageCall, func(ctx context.Context, _ peer.ID, posted postedUsage) (struct{}, error) {
		if posted.FromOutside {
			return struct{}{}, m.postAsReplica(ctx, posted.ID, posted.Report)
		}
		return struct{}{}, m.commitUsage(ctx, posted)
	})
	peer.Handle(m.Peers, settleUsageCall, func(ctx context.Context, _ peer.ID, id app.ID) (struct{}, error) {
		err := m.Outbox.Settle(ctx, id)
		if s := m.claimedSession(id); s != nil {
			err = errors.Join(err, s.ReportUsage(ctx))
		}
		return struct{}{}, err
	})
	peer.Handle(m.Peers, readUsageCall, func(_ context.Context, _ peer.ID, id app.ID) (Usage, error) { return m.LastUsage(id) })
}

// LastUsage returns this replica's copy as it stands.
func (m *Manager) LastUsage(id app.ID) (Usage, error) {
	state, err := m.Peek(id)
	return usageIn(state.State), err
}

// NewestUsage returns the best of some nodes' copies as they stand. It loads no log.
func (m *Manager) NewestUsage(ctx context.Context, id app.ID, nodes []peer.ID) (newest Usage, answered bool) {
	copies, _ := askEach[Usage](ctx, m, slices.DeleteFunc(slices.Clone(nodes), m.isListedDown), readUsageCall, id)
	if len(copies) == 0 {
		return Usage{}, false
	}
	return slices.MaxFunc(copies, func(a, b Usage) int { return cmp.Compare(a.Applied, b.Applied) }), true
}

// SettleUsage has the replicas commit what they have in memory. It returns those that have, and whether all that are up have.
func (m *Manager) SettleUsage(ctx context.Context, id app.ID) (settled []peer.ID, isAll bool) {
	up := slices.DeleteFunc(m.Replicas(id), m.isListedDown)
	_, settled = askEach[struct{}](ctx, m, up, settleUsageCall, id)
	return settled, len(settled) == len(up)
}

func (m *Manager) claimedSession(id app.ID) *session {
	if s := m.session(id); s != nil {
		if number, _ := s.Claimed(); number != 0 {
			return s
		}
	}
	return nil
}

// CountOutside counts what was used outside an epoch. A reader asks only the replicas, so a node that has lost its own sends that at once.
func (m *Manager) CountOutside(id app.ID, more usage.Amounts) {
	if m.Outbox.Add(id, more); !m.Groups.Holds(directory.GroupID(id)) {
		m.Outbox.Hurry(id)
	}
}

// ParkUsage ends a stop, once nothing is served. What no log takes now waits in a file.
func (m *Manager) ParkUsage(path string) {
	ctx, cancel := context.WithTimeout(context.Background(), settleTime)
	defer cancel()
	m.Outbox.SettleAll(ctx)
	if parked, err := m.Outbox.Park(path); err != nil {
		m.Logger.Error("usage could not be kept for the next start", "reports", parked, "error", err)
	}
}

// postUsage gives a report to the replica that is likely to lead the log, or to lead it next, so that no owner is deposed.
func (m *Manager) postUsage(ctx context.Context, id app.ID, report usage.Report) error {
	if !m.Groups.Holds(directory.GroupID(id)) {
		return m.postFromOutside(ctx, id, report)
	}
	return m.postAsReplica(ctx, id, report)
}

func (m *Manager) postAsReplica(ctx context.Context, id app.ID, report usage.Report) error {
	state, err := m.Peek(id)
	if err != nil || !m.countsUsage(id) {
		return err
	}
	log, err := m.Groups.Open(directory.GroupID(id))
	if err != nil {
		return err
	}
	defer log.Close()
	to, replicas := m.self, m.Replicas(id)
	if slices.Contains(replicas, state.Owner) && (state.Open || !m.isListedDown(state.Owner)) { // one that is listed as down may still serve
		to = state.Owner
	}
	if leader := log.Leader(); slices.Contains(replicas, leader) && !m.isListedDown(leader) {
		to = leader
	}
	_, err = peer.Call[struct{}](ctx, m.Peers, to, postUsageCall, postedUsage{ID: id, Report: report})
	return err
}

// postFromOutside is for a node whose replica has left since it counted.
func (m *Manager) postFromOutside(ctx context.Context, id app.ID, report usage.Report) error {
	if m.ListedReplicas == nil {
		return nil
	}
	replicas, err := m.ListedReplicas(ctx, id)
	for _, node := range replicas {
		if err = peer.ErrUnreachable; node != m.self && !m.isListedDown(node) {
			if _, err = peer.Call[struct{}](ctx, m.Peers, node, postUsageCall, postedUsage{ID: id, Report: report, FromOutside: true}); err == nil {
				break
			}
		}
	}
	return err
}

func (m *Manager) isListedDown(node peer.ID) bool { return m.IsDown != nil && m.IsDown(node) }

// countsUsage reports whether all the stack's replicas could keep it.
func (m *Manager) countsUsage(id app.ID) bool {
	state, _ := m.Peek(id)
	return state.Level >= format.Seven || m.LevelOf == nil || !slices.ContainsFunc(m.Replicas(id), func(node peer.ID) bool { return m.LevelOf(node) < format.Seven })
}

func (m *Manager) commitUsage(ctx context.Context, posted postedUsage) error {
	if m.Pace.DiskIsFull() {
		return epoch.ErrNoRoomToReport
	}
	if s := m.session(posted.ID); s != nil {
		if err := s.AwaitClaim(ctx); err != nil {
			return err
		}
		return s.Tenure().Report(ctx, posted.Report)
	}
	log, err := m.Groups.Open(directory.GroupID(posted.ID))
	if err != nil {
		return err
	}
	defer log.Close()
	return ledger.ReportWithoutTenure(ctx, log, posted.Report)
}

// Usage returns the stack's book, once the replicas have committed what they had in memory. So no later one has less. It wakes nothing.
func (m *Manager) Usage(ctx context.Context, id app.ID) (Usage, error) {
	settled, allSettled := m.SettleUsage(ctx, id)
	state, confirmed, err := m.bestKnown(ctx, id)
	if err != nil {
		return Usage{}, err
	}
	best, isEntered := usageIn(state), m.enterDiskOfSleeper(ctx, id, state)
	if newest, _ := m.NewestUsage(ctx, id, settled); newest.Applied > best.Applied { // a follower hears of a commit a moment late
		best = newest
	}
	release, _ := state.Release()
	mayBeParked := release.Static != "" && len(settled) < len(m.Replicas(id))
	if best.Unconfirmed = !confirmed || !allSettled || !isEntered || mayBeParked; m.countsUsage(id) {
		best.Level = max(best.Level, format.Seven)
	}
	return best, nil
}

// enterDiskOfSleeper begins the book of a stack that has slept since before usage was counted. It reports false if that fails.
func (m *Manager) enterDiskOfSleeper(ctx context.Context, id app.ID, state ledger.State) bool {
	release, deployed := state.Release()
	if !deployed || state.Open || len(state.Usage.Rows) > 0 || state.HeldBytes() == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	since := min(max(release.Created.Unix(), state.History.Newest().Time().Unix()), m.Clock.Now().Unix())
	return m.postAsReplica(ctx, id, usage.Report{Unix: since, Sender: usage.Sender{Outbox: rand.Uint64() | 1, Number: 1}}) == nil
}

func askEach[Answer any](ctx context.Context, m *Manager, nodes []peer.ID, call string, id app.ID) (answers []Answer, from []peer.ID) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if answer, err := peer.Call[Answer](ctx, m.Peers, node, call, id); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers, from = append(answers, answer), append(from, node)
			}
		})
	}
	calls.Wait()
	return answers, from
}

// SettleBeforeLeaving commits what this replica has in memory, if that is quick.
func (m *Manager) SettleBeforeLeaving(ctx context.Context, id app.ID) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	_ = m.Outbox.Settle(ctx, id)
}

// PeekUsage returns this node's copy for a stack that it holds, with what that has used here since its last report.
func (m *Manager) PeekUsage(id app.ID) (_ Usage, isHome bool, _ error) {
	state, err := m.Ledgers.PeekUsage(m.Groups.MachineDir(directory.GroupID(id)))
	if err == nil && state.Destroyed {
		err = ErrDestroyed
	}
	if s := m.claimedSession(id); s != nil && state.Holds(s.Tenure().Epoch()) {
		report := s.UsageSoFar()
		report.DiskBytes = state.HeldBytes()
		state.Usage.Enter(report)
		isHome = true
	}
	return usageIn(state.State), isHome, err
}

// Meter counts the traffic of the pass.
func (p *Pass) Meter() *usage.Meter { return &p.session.Meter }

// noteUse is for a visit that puts sleep off. The platform's own errands are no use of the app.
func (v *visitor) noteUse() {
	v.lastAsk.Store(&v.ask)
	if cause := Purpose(v.ask.Cause); v.ask.Wake != "" && cause != ToMove && cause != ToRenew || cause == ToDeploy || cause == ToRun {
		v.Meter.NoteUse(time.Now())
	}
}
