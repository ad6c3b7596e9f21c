package schedule

import (
	"context"
	"slices"
	"time"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// lookBack is how late a schedule's last call is still made.
const lookBack = 24 * time.Hour

const quorumLook = 30 * time.Second

func (s *Scheduler) makeUp(id app.ID, schedules []app.Schedule) {
	if !s.catchUp(id, schedules) {
		s.outlastOutage(id)
	}
}

// outlastOutage catches up once the stack has a quorum. Calls that fail in spite of one, as to an app that does not boot, are given up.
func (s *Scheduler) outlastOutage(id app.ID) {
	if _, waits := s.inOutage.LoadOrStore(id, true); waits {
		return
	}
	defer s.inOutage.Delete(id)
	for tried := false; wait.For(s.node, quorumLook); {
		s.mu.Lock()
		schedules := s.byStack[id].schedules
		s.mu.Unlock()
		if len(schedules) == 0 {
			return
		}
		_, err := s.stacks.Confirmed(s.node, id)
		if err == nil && (tried || s.catchUp(id, schedules)) {
			return
		}
		tried = err == nil
	}
}

// catchUp makes the calls that fell due while no replica's node ran. This replica may be stale, so the home has the last word.
func (s *Scheduler) catchUp(id app.ID, schedules []app.Schedule) (done bool) {
	ctx, cancel := context.WithTimeout(s.node, giveUpAfter)
	defer cancel()
	known, _ := s.stacks.Peek(id)
	for _, due := range pastDueTimes(schedules, s.now()) {
		if !known.MayHaveMissed(due) {
			continue
		}
		s.persist(ctx, id, due, backupDelay, func(state ledger.State) bool { return state.Suspended != 0 || !state.MayHaveMissed(due) }, func(ctx context.Context) error {
			if state, err := s.stacks.Confirmed(ctx, id); err != nil || !state.Missed(due) { // so as not to wake it for nothing
				return err
			}
			return s.fireAtHome(ctx, firing{ID: id, DueUnix: due.Unix(), Late: true})
		})
	}
	return ctx.Err() == nil
}

// pastDueTimes returns, oldest first, those that a node which had kept running would still try, and the last of each schedule.
func pastDueTimes(schedules []app.Schedule, now time.Time) (times []time.Time) {
	for _, schedule := range schedules {
		parsed, err := cron.ParseStandard(schedule.Cron)
		if err != nil {
			continue
		}
		for due := parsed.Next(now.UTC().Add(-lookBack)); !due.IsZero() && !due.After(now); due = parsed.Next(due) {
			if now.Sub(due) < giveUpAfter || parsed.Next(due).After(now) {
				times = append(times, due)
			}
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return slices.CompactFunc(times, time.Time.Equal)
}
