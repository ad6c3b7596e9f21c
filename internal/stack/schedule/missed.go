package schedule

import (
	"context"
	"slices"
	"time"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
)

// lookBack is how late a schedule's last call is still made.
const lookBack = 24 * time.Hour

// catchUp makes the calls that fell due while no replica's node ran. This replica may be stale, so the home has the last word.
func (s *Scheduler) catchUp(id app.ID, schedules []app.Schedule) {
	ctx, cancel := context.WithTimeout(s.node, giveUpAfter)
	defer cancel()
	known, _ := s.stacks.Peek(id)
	for _, due := range pastDueTimes(schedules, time.Now()) {
		if !known.MayHaveMissed(due) {
			continue
		}
		s.persist(ctx, id, due, func(state ledger.State) bool { return !state.MayHaveMissed(due) }, func(ctx context.Context) error {
			if state, err := s.stacks.Confirmed(ctx, id); err != nil || !state.Missed(due) { // so as not to wake it for nothing
				return err
			}
			return s.fireAtHome(ctx, firing{ID: id, DueUnix: due.Unix(), Late: true})
		})
	}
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
