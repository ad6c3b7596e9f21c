package stack

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/host"
	"tidewell/internal/pace"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// claim withdraws a claim that has failed before it reports that: those who wait turn to the other replicas next.
func (s *session) claim() error {
	m := s.manager
	ctx, cancel := context.WithTimeout(s.Context(), claimTimeout)
	defer cancel()
	m.dropHeadStart(s.ID)
	if standby := m.Keeper.StandbyOf(s.ID, s.Before); standby != 0 && len(s.Likely) > 0 {
		defer m.onceClaimOutpaced(ctx, s.Began, standby, cancel)()
	}
	claimed := s.excuseClaim()
	err := s.Claim(ctx, m.Groups, m.self)
	switch claimed(err); {
	case errors.Is(err, ledger.ErrOutdated):
		return err
	case err != nil:
		if errors.Is(ctx.Err(), context.Canceled) && s.Context().Err() == nil {
			err = errOutpaced
		} else if errors.Is(err, group.ErrUnknown) {
			err = ErrUnknown
		}
		s.withdraw()
		return err
	}
	context.AfterFunc(s.Tenure().Context(), s.endWithTenure)
	s.Tenure().OnStall(func(cause error) bool {
		s.resident.tell(life.StoodStill{Epoch: s.number, Cause: cause})
		return s.Context().Err() == nil
	})
	s.setIdle()
	return nil
}

// endWithTenure ends the epoch. Its own seal ends the tenure too, if a confirmation sees it first, and that is no fencing.
func (s *session) endWithTenure() {
	lost := life.Lost{Epoch: s.number, Cause: context.Cause(s.Tenure().Context()), Sealed: s.IsSealed()}
	if lost.Sealed {
		lost.Cause = life.ErrAsleep
	}
	s.resident.tell(lost)
}

// setIdle adds up to a tenth, so that stacks that woke in one storm are not all saved in one second.
func (s *session) setIdle() {
	release, _ := s.State().Release()
	idle := cmp.Or(max(release.Idle, 0), app.DefaultIdle)
	s.resident.tell(life.IdleSet{Epoch: s.number, Idle: idle + idle/10240*time.Duration(s.Nonce%1024), AfterNoise: idleAfterNoise(idle)})
}

// staleLook is a wait for the turn in which a job may have begun. A stack is busy if one is due in 10 s.
const staleLook = 8 * time.Second

func (s *session) takeTurn(ctx context.Context, turn life.TakeTurn) error {
	instance := s.Running()
	if instance == nil {
		return nil
	}
	if turn.Early {
		if err := s.checkEarlySleep(instance); err != nil {
			return err
		}
	}
	if turn.UnlessBusy {
		if reason := instance.Busy(ctx); reason != "" {
			return life.Busy(reason)
		}
	}
	looked := time.Now()
	release, err := s.manager.Pace.Admit(ctx, pace.Background, string(s.ID))
	if err == nil {
		if current, _ := s.State().Release(); turn.UnlessBusy && current.RunsUnasked() && time.Since(looked) > staleLook {
			if reason := instance.Busy(ctx); reason != "" {
				release()
				return life.Busy(reason)
			}
		}
		context.AfterFunc(ctx, release)
	}
	if s.manager.keepsImagesForReboot() { // the save stops the cache under the frozen app
		s.resident.tell(life.Irrevocable{Epoch: s.number})
	}
	return err
}

func (s *session) clear(ctx context.Context, c life.Clear) error {
	instance := s.Running()
	if instance == nil {
		return nil
	}
	if c.Guests {
		readmit, _ := instance.EndGuests(ctx, errEvicted) // if one stays, the save says so
		context.AfterFunc(ctx, readmit)
	}
	for _, gone := range instance.HurryOldVersions(c.Drain, c.Within) {
		_ = wait.On(ctx, gone)
	}
	return nil
}

func (s *session) save(ctx context.Context, save life.Save) error {
	if save.Hurried { // requests are held in any case, and a stop has time for few tries
		ctx = capture.WithFreezeTimer(ctx, wait.WithOwnTimeout)
	} else if save.Unasked {
		ctx = host.WithPatience(ctx)
	}
	s.OnlyNoise.Store(save.AfterNoise)
	err := s.Save(ctx, save)
	if err != nil && (save.Unasked || save.Hurried) && ctx.Err() == nil {
		s.manager.Logger.Warn("stack could not be saved", "stack", s.ID, "error", err)
	}
	return err
}

// tearDown prunes and starts the copy while the phase still bars the next wake.
func (s *session) tearDown(sealed bool) error {
	m, cause := s.manager, context.Cause(s.Context())
	m.Pace.EndWake(string(s.ID))
	var state ledger.State
	endCopy := func() {}
	if sealed {
		state = s.State() // now, since the standby may claim it meanwhile
		endCopy = s.copyBesideTearDown(state)
	}
	s.TearDown(func() {
		if endCopy(); sealed {
			m.Keeper.AfterSeal(s.ID, state)
			m.note(s.ID, func(n *notes) { n.expected = false; s.noteSleep(n) })
			return
		}
		if s.outcome = Unavailable(cause); !errors.Is(cause, ledger.ErrOutdated) {
			m.Logger.Warn("stack stopped without a seal", "stack", s.ID, "cause", cause)
		}
	})
	return s.outcome
}

func (s *session) check(c life.Check) {
	switch c.Watch {
	case life.Quorum:
		if c.InUse {
			_ = s.Tenure().ConfirmIfQuiet(s.Context()) // silence ends the contact, and is then a stall
		}
	case life.Kernel:
		s.watchKernel(c.InUse)
	case life.Disk:
		s.watchDisk()
	}
}

// awaitSuccessor follows a stack that was given up.
func (s *session) awaitSuccessor() {
	m := s.manager
	ctx, cancel := context.WithTimeout(m.ctx, life.StayAwayTime)
	defer cancel()
	for wait.For(ctx, probeAfter) {
		if state, err := m.Peek(s.ID); err == nil && state.Epoch > s.Tenure().Epoch() {
			s.resident.tell(life.Superseded{})
			return
		}
	}
}
