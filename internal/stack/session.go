package stack

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/store/volume"
)

// claimTimeout leaves time for a withdrawal.
const claimTimeout = life.ClaimPatience - 2*withdrawPatience

// session ties one epoch to its stack's life: it runs that life's tasks, and reports how they end.
type session struct {
	*epoch.Epoch
	manager  *Manager
	resident *resident
	number   life.Task
	cause    string
	firstAsk *Ask                // which claimed
	lastAsk  atomic.Pointer[Ask] // of the last visit to leave, noise aside
	// handedOver is that of the ask which claimed.
	handedOver bool
	// A node's claims on one revision have consecutive nonces, so that one withdrawal covers them all.
	firstNonce uint64

	cancel  context.CancelCauseFunc // for life.End alone
	attempt spell                   // from the first task of a sleep until life.Cancel; guarded by resident.mu
	service spell                   // of the visits, until life.CutOff; the same
	outcome error                   // nil if it has sealed; set before done is closed
	done    chan struct{}           // closed once nothing of the session is left

	suspending sync.Mutex // keeps a suspension from coming between a look at the state and the last seal

	firing   chan struct{} // holds a token during a claim. A mutex would stop the simulation's clock
	wakes    sessionWakes
	answered atomic.Bool                   // a pass is done
	visited  atomic.Bool                   // one that was no noise is
	restOver atomic.Pointer[chan struct{}] // see SleepOnceRested
	yielder  atomic.Pointer[yielder]
	drafting atomic.Bool
	hasTurn  atomic.Bool   // to leave
	draftAt  atomic.Uint64 // the peer.ID that lacks little of the next images, or 0
	disk     diskWatch
	kernel   kernelWatch
}

// spell is a stretch of an epoch. It begins with its first use.
type spell struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (p *spell) within(epoch context.Context) context.Context {
	if p.ctx == nil {
		p.ctx, p.cancel = context.WithCancelCause(epoch)
	}
	return p.ctx
}

func (p *spell) end(cause error) {
	if p.cancel != nil {
		p.cancel(cause)
	}
	*p = spell{}
}

func (m *Manager) newSession(id app.ID, bid epoch.Bid) *session {
	s := &session{manager: m, done: make(chan struct{}), firing: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancelCause(m.ctx)
	s.Epoch, s.cancel = epoch.New(ctx, ties{s}, id, bid), cancel
	return s
}

// openSession needs mu.
func (r *resident) openSession(claim life.Claim) *session {
	m, v := r.manager, r.visitors[claim.Visit]
	s := m.sessionFor(r.id, epoch.Bid{Before: *v.claimsOn, Likely: epoch.LikelyParts(v.ask.Wake, *v.claimsOn)})
	s.resident, s.number, s.cause, s.firstAsk, s.handedOver = r, claim.Task, v.ask.Cause, &v.ask, v.ask.HandedOver
	s.firstNonce, s.Nonce = m.withdrawn.nextNonce(r.id, m.self, s.Before.Revision)
	s.Began = time.Now()
	v.session = s
	m.background.Add(1)
	m.countAwake(1)
	s.run(claim.Task, s.claim)
	context.AfterFunc(s.Context(), func() { s.end(context.Cause(s.Context())) }) // if the manager has closed
	return s
}

func (s *session) close() {
	s.manager.countAwake(-1)
	close(s.done)
	s.manager.background.Done()
}

// carryOut needs resident.mu.
func (s *session) carryOut(effect life.Effect) {
	switch e := effect.(type) {
	case life.TakeTurn:
		ctx := s.attempt.within(s.Context())
		s.run(e.Task, func() error { return s.takeTurn(ctx, e) })
	case life.Clear:
		ctx := s.attempt.within(s.Context())
		s.run(e.Task, func() error { return s.clear(ctx, e) })
	case life.Draft:
		ctx := s.attempt.within(s.Context())
		s.run(e.Task, func() error { s.draft(ctx, e); return nil })
	case life.Save:
		ctx := s.attempt.within(s.Context())
		s.run(e.Task, func() error { return s.save(ctx, e) })
	case life.Thaw:
		s.run(e.Task, func() error { s.Thaw(); return nil })
	case life.Seal:
		s.run(e.Task, s.Seal)
	case life.Recover:
		s.run(e.Task, func() error { return s.Tenure().AwaitRecovery(s.Context()) })
	case life.TearDown:
		s.run(e.Task, func() error { return s.tearDown(e.Sealed) })
	case life.Cancel:
		s.attempt.end(ErrSleepCancelled)
	case life.CutOff:
		s.service.end(e.Cause)
	case life.End:
		if s.cancel(e.Cause); e.GiveUp {
			s.manager.background.Go(s.awaitSuccessor)
		}
	case life.Check:
		s.manager.background.Go(func() {
			s.check(e)
			s.resident.tell(life.Checked{Epoch: s.number, Watch: e.Watch})
		})
	default:
		panic(fmt.Sprintf("stack: unknown effect %T", effect))
	}
}

func (s *session) run(task life.Task, work func() error) {
	go func() { s.resident.tell(life.Finished{Task: task, Err: work()}) }()
}

// end ends the epoch without a seal.
func (s *session) end(cause error) { s.resident.tell(life.Lost{Epoch: s.number, Cause: cause}) }

// giveUp is end, and keeps the stack away until this replica has stored another home's epoch.
func (s *session) giveUp(cause error) {
	s.resident.tell(life.Lost{Epoch: s.number, Cause: cause, GiveUp: true})
}

// view is zero once the session is over.
func (s *session) view() life.View {
	s.resident.mu.Lock()
	defer s.resident.mu.Unlock()
	if s.resident.session.Load() != s {
		return life.View{}
	}
	return s.resident.life.View()
}

// ties is the epoch.Node of a session.
type ties struct{ s *session }

func (t ties) Start(spec host.Spec) (Instance, error) { return t.s.manager.Runner.Start(spec) }
func (t ties) DiskFree() int64                        { return t.s.manager.diskFree(t.s.ID) }
func (t ties) OwnDiskFree() int64                     { return t.s.manager.ownDiskFree() }
func (t ties) OthersDiskFree() int64                  { return t.s.manager.othersDiskFree(t.s.ID) }
func (t ties) DiskIsFull() bool                       { return t.s.manager.Pace.DiskIsFull() }
func (t ties) IsAlone() bool                          { return len(t.s.manager.otherReplicas(t.s.ID)) == 0 }
func (t ties) KeepsImagesForReboot() bool             { return t.s.manager.keepsImagesForReboot() }
func (t ties) ExpectsReboot() bool                    { return t.s.manager.ExpectsReboot() }
func (t ties) WasHandedOver() bool                    { return t.s.handedOver }
func (t ties) End(cause error)                        { t.s.end(cause) }
func (t ties) GiveUp(cause error)                     { t.s.giveUp(cause) }

func (t ties) ClockLead() (time.Duration, bool) { return t.s.manager.ClockLead(t.s.ID) }
func (t ties) HistoryRoom(state ledger.State) ledger.Room {
	return t.s.manager.HistoryRoom(t.s.ID, state)
}

func (t ties) Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (Mount, error) {
	return t.s.manager.Runner.Mount(store, log, opts)
}

func (t ties) BundleDir(ctx context.Context, release app.Release) (string, error) {
	return t.s.manager.bundleDir(ctx, t.s.ID, release)
}

func (t ties) FetchBlock(ctx context.Context, part app.Part, ref image.Ref, block image.BlockID) ([]byte, error) {
	return t.s.manager.Standby.FetchBlock(ctx, t.s.ID, part, ref, block, t.s.manager.Replicas(t.s.ID))
}

func (t ties) Visits() (entries uint64, inside int) {
	view := t.s.view()
	return view.Entries, view.Inside
}

func (m *Manager) bundleDir(ctx context.Context, id app.ID, release app.Release) (string, error) {
	dir, err := m.Bundles.Ensure(ctx, release.Bundle, m.Replicas(id))
	if err != nil {
		return "", fmt.Errorf("get the files of version %d: %w", release.Version, err)
	}
	return dir, nil
}
