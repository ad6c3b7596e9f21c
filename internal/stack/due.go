package stack

import (
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
)

// ClaimDue commits that the schedules due at the given time are being called, and returns the release's schedules.
// It returns none if an owner has done so before, or if the claim is late and the time is not known to have been missed.
func (p *Pass) ClaimDue(due time.Time, late bool) ([]app.Schedule, error) {
	return p.session.claimDue(due, late)
}

// ClaimDue is that of Pass, for commands.
func (v Visit) ClaimDue(due time.Time, late bool) ([]app.Schedule, error) {
	if err := v.user.AwaitClaim(v.Context()); err != nil {
		return nil, Unavailable(err)
	} else if v.State().Suspended != 0 {
		return nil, ErrSuspended
	}
	return v.user.claimDue(due, late)
}

func (s *session) claimDue(due time.Time, late bool) ([]app.Schedule, error) {
	s.firing <- struct{}{}
	defer func() { <-s.firing }()
	state := s.State()
	if late && !state.Missed(due) || !late && state.MayHaveFired(due, s.manager.Clock.Now()) {
		return nil, nil
	}
	if err := s.Tenure().Commit(ledger.Record{Kind: ledger.KindFire, DueUnix: due.Unix()}); err != nil {
		return nil, err
	}
	release, _ := state.Release()
	return release.Schedules, nil
}

// Report puts a scheduled call's result in the app's log and status.
func (p *Pass) Report(call app.Call) {
	if call.Failed {
		p.endWake("its call failed: " + epoch.FirstLine(call.Result))
	}
	p.session.report(call)
}

// Report is that of Pass.
func (v Visit) Report(call app.Call) { v.user.report(call) }

func (s *session) report(call app.Call) {
	if instance := s.Running(); instance != nil {
		instance.Logf("scheduled call %s", call)
	}
	release, _ := s.State().Release()
	s.manager.note(s.ID, func(n *notes) {
		calls := []app.Call{call}
		if n.calls != nil {
			for _, earlier := range *n.calls {
				isOf := func(s app.Schedule) bool { return s.Path == earlier.Path && s.Command == earlier.Command }
				if !isOf(app.Schedule{Path: call.Path, Command: call.Command}) && slices.ContainsFunc(release.Schedules, isOf) {
					calls = append(calls, earlier)
				}
			}
		}
		n.calls = &calls
	})
}
