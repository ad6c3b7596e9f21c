package stack

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// claimTimeout leaves a proxy time to try another replica within its 5 s.
const claimTimeout = 3 * time.Second

// session is one epoch of a stack on this node, from the claim to the seal or the fence.
type session struct {
	manager   *Manager
	id        app.ID
	cause     string
	began     time.Time
	ctx       context.Context
	end       context.CancelCauseFunc
	pool      *upstream.Pool
	turnstile *turnstile

	bid

	// The fields of this block are set before claimed is closed.
	claimed   chan struct{}
	claimErr  error
	claimTook time.Duration
	tenure    *ledger.Tenure

	sleepAsks chan sleepAsk
	released  chan struct{} // gets a token after each deploy
	done      chan struct{} // closed once nothing of the session is left

	reclaimAfter time.Time // watchMemory's alone

	deploying sync.Mutex
	firing    sync.Mutex
	wakes     sessionWakes
	answered  atomic.Bool             // a pass is done
	wakeBytes atomic.Int64            // faulted in before the first pass was done
	calledOut atomic.Bool             // the stack has opened a connection or sent a query, so answers may come at any time
	served    atomic.Bool             // a pass is done since watchDisk last looked
	unwell    atomic.Bool             // the app failed its last health check
	renewing  atomic.Bool             // its sleep is to stop the parts
	blocked   atomic.Int32            // see watchBlockages
	mounts    map[app.Part]*lazyMount // the map itself never changes

	mu        sync.Mutex // guards the fields below
	instance  Instance   // nil until something must run
	resealing *save      // the last sleep that found no instance
	deferred  *deferredRelease
	loss      error // of the cache, in the sleep that ended the session
}

// startSession begins a session on the given state, or returns the one that got there first.
func (m *Manager) startSession(ask Ask, state ledger.State) (*session, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.sessions[ask.ID]; s != nil {
		return s, nil
	}
	if m.keepsAway(ask.ID) {
		return nil, errLeaving
	}
	s := &session{
		manager: m, id: ask.ID, cause: ask.Cause, began: time.Now(), turnstile: newTurnstile(),
		bid:     m.newBid(ask, state),
		claimed: make(chan struct{}), sleepAsks: make(chan sleepAsk), done: make(chan struct{}),
		released: make(chan struct{}, 1),
		mounts:   map[app.Part]*lazyMount{app.Web: {}, app.DB: {}, app.Cache: {quotaBytes: service.RedisVolumeBytes}},
	}
	s.unwell.Store(state.Unwell)
	s.ctx, s.end = context.WithCancelCause(m.ctx)
	s.pool = upstream.NewPool(func(ctx context.Context) (net.Conn, error) { return s.running().Dial(ctx, app.Web) })
	m.sessions[ask.ID] = s
	m.background.Go(s.run)
	if !m.watching {
		m.watching = true
		m.background.Go(m.watchMemory)
	}
	return s, nil
}

func (s *session) run() {
	log, err := s.claim()
	if err != nil && !errors.Is(err, ledger.ErrOutdated) {
		s.withdraw()
	}
	s.claimErr, s.claimTook = err, time.Since(s.began)
	close(s.claimed)
	if err == nil {
		context.AfterFunc(s.tenure.Context(), s.endWithTenure)
		s.manager.background.Go(func() { s.watchDisk(log) })
		s.manager.background.Go(s.watchQuorum)
		s.manager.background.Go(s.watchBlockages)
		s.stayAwake()
	} else {
		s.end(err)
	}
	s.tearDown(log)
}

// endWithTenure ends the session. Its own seal ends the tenure too, if a confirmation
// sees it before the sleep does, and that is no fencing.
func (s *session) endWithTenure() {
	if state := s.tenure.Machine().State(); state.Epoch == s.tenure.Epoch() && !state.Open {
		s.end(errAsleep)
	}
	s.end(context.Cause(s.tenure.Context()))
}

// claim commits the activation while the likely parts are rebuilt. Nothing of
// them runs until spend lets it.
func (s *session) claim() (*group.Handle, error) {
	ctx, cancel := context.WithTimeout(s.ctx, claimTimeout)
	defer cancel()
	if standby := s.manager.Keeper.StandbyOf(s.id, s.before); standby != 0 && len(s.likely) > 0 {
		defer s.manager.onceOutpaced(ctx, home.Claiming, s.began, []peer.ID{standby}, cancel)()
	}
	if release, _ := s.before.Release(); len(s.likely) > 0 {
		if _, err := s.instanceFor(ctx, release, slices.Contains(s.likely, app.Web)); err != nil {
			return nil, err
		}
	}
	log, err := s.manager.Groups.Open(directory.GroupID(s.id))
	if err != nil {
		return nil, Unavailable(err)
	}
	if machine, ok := log.Machine().(*ledger.Machine); ok && slices.Contains(s.likely, app.DB) {
		go func() {
			if store, err := machine.Volume(app.DB); err == nil {
				store.Warm()
			}
		}()
	}
	failpoint.Hit("wake.claiming")
	s.tenure, err = ledger.Claim(ctx, log, ledger.Activation{
		Owner: s.manager.self, Revision: s.before.Revision, Nonce: s.nonce, Resume: s.likely,
	})
	if err == nil {
		failpoint.Hit("wake.claimed")
	} else if errors.Is(ctx.Err(), context.Canceled) && s.ctx.Err() == nil {
		err = errOutpaced
	}
	return log, err
}

// tearDown aborts the volumes before it kills the parts, so that the dirty pages
// of a fenced copy die with it.
func (s *session) tearDown(log *group.Handle) {
	m, cause := s.manager, context.Cause(s.ctx)
	if s.tenure != nil {
		s.tenure.End(cause)
	}
	s.pool.CloseIdle()
	m.Pace.EndWake(string(s.id))
	for _, mount := range s.mounts {
		mount.abort()
	}
	if instance := s.running(); instance != nil {
		instance.Kill()
	}
	if errors.Is(cause, errAsleep) {
		m.Keeper.AfterSeal(s.id, s.tenure.Machine().State())
		m.note(s.id, func(n *notes) { n.expected = false })
	} else if !errors.Is(cause, ledger.ErrOutdated) {
		m.Logger.Warn("stack stopped without a seal", "stack", s.id, "cause", cause)
	}
	if log != nil {
		log.Close()
	}
	m.mu.Lock()
	delete(m.sessions, s.id)
	m.mu.Unlock()
	close(s.done)
}

// running returns the session's instance, or nil if nothing has been started.
func (s *session) running() Instance {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.instance
}

// instanceFor returns the session's instance, starting it on release if there is none. Unless it is
// started for the app, it does without the release's files for as long as it can: a deploy is the cure for their loss.
func (s *session) instanceFor(ctx context.Context, release app.Release, forApp bool) (_ Instance, err error) {
	if instance := s.running(); instance != nil {
		return instance, nil
	}
	var bundleDir string
	if forApp {
		if bundleDir, err = s.manager.bundleDir(ctx, s.id, release); err != nil {
			return nil, err
		}
	}
	if err := s.lockBetweenReseals(ctx); err != nil {
		return nil, err
	}
	defer s.mu.Unlock()
	if s.instance != nil || s.ctx.Err() != nil {
		return s.instance, Unavailable(context.Cause(s.ctx))
	}
	if d := s.deferred; d != nil && d.release.Version > release.Version {
		release, bundleDir = d.release, d.bundleDir
	}
	instance, err := s.manager.Runner.Start(s.spec(release, bundleDir))
	if err != nil {
		return nil, fmt.Errorf("start stack: %w", err)
	}
	s.instance = instance
	return instance, nil
}

// instanceToSave returns the session's instance. If there is none, none starts until the attempt is over:
// it would run the images that the seal names.
func (s *session) instanceToSave(attempt *save) Instance {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.instance == nil {
		s.resealing = attempt
	}
	return s.instance
}

func (s *session) lockBetweenReseals(ctx context.Context) error {
	for {
		s.mu.Lock()
		attempt := s.resealing
		if attempt == nil || wait.Closed(attempt.over) {
			return nil
		}
		s.mu.Unlock()
		if err := wait.On(ctx, attempt.over); err != nil {
			return err
		}
	}
}

func (m *Manager) bundleDir(ctx context.Context, id app.ID, release app.Release) (string, error) {
	dir, err := m.Bundles.Ensure(ctx, release.Bundle, m.Replicas(id))
	if err != nil {
		return "", fmt.Errorf("get the files of version %d: %w", release.Version, err)
	}
	return dir, nil
}
