package schedule

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

// mostLead is more than two clocks differ that count as right.
const mostLead = 2 * time.Minute

var (
	errEarly   = errors.New("that time has not come yet by the home's clock")
	errLeaving = errors.New("the stack is about to stop or move, which would end the command")
)

func isCommand(line app.Schedule) bool { return line.Command != "" }
func isPath(line app.Schedule) bool    { return !isCommand(line) }

// linesAt returns none if this replica cannot be read.
func (s *Scheduler) linesAt(id app.ID, due time.Time) []app.Schedule {
	state, _ := s.stacks.Peek(id)
	release, _ := state.Release()
	return dueAt(release.Schedules, due)
}

// stay keeps the stack on this node for a due time's work. It has a guest for commands, a pass for paths, or both.
type stay struct {
	guest *stack.Visit
	pass  *stack.Pass
}

func (s stay) leave() {
	if s.pass != nil {
		s.pass.Done()
	}
	if s.guest != nil {
		s.guest.Leave()
	}
}

type claimant interface {
	ClaimDue(due time.Time, late bool) ([]app.Schedule, error)
	Report(app.Call)
}

func (s stay) claimant() claimant {
	if s.pass != nil {
		return s.pass
	}
	return s.guest
}

// enter comes before the claim, since a stack that is being vacated lets requests in for longer than commands.
// Such a stack leaves commands to its next epoch, in which they have their full grace.
func (s *Scheduler) enter(ctx context.Context, id app.ID, lines []app.Schedule) (inside stay, err error) {
	if !slices.ContainsFunc(lines, isCommand) {
		inside.pass, err = s.stacks.Admit(ctx, wakeFor(id))
		return inside, err
	} else if s.stacks.IsVacating(id) {
		return inside, errLeaving
	}
	guest, err := s.stacks.Visit(ctx, id, stack.ToRunSchedule)
	if err != nil {
		return inside, err
	}
	if inside.guest = &guest; slices.ContainsFunc(lines, isPath) {
		inside.pass, _ = s.stacks.Admit(ctx, wakeFor(id)) // the commands need no server, and the paths ask again
	}
	return inside, nil
}

// fireHere claims the due time once its work can begin, so that only a crash in the moment
// between the claim and the call can lose it. The calls last as long as node does.
func (s *Scheduler) fireHere(node, call context.Context, f firing) error {
	id, due := f.ID, time.Unix(f.DueUnix, 0)
	if due.Sub(s.now()) > mostLead { // the log would have forgotten its claim when its time comes
		return errEarly
	}
	inside, err := s.enter(call, id, s.linesAt(id, due))
	if err != nil {
		return err
	}
	schedules, err := inside.claimant().ClaimDue(due, f.Late)
	if len(schedules) == 0 {
		inside.leave()
		return err
	}
	go func() {
		defer inside.leave()
		var calls sync.WaitGroup
		for _, line := range dueAt(schedules, due) {
			calls.Go(func() {
				began := time.Now()
				status, err := s.do(node, inside, id, line, due)
				if err != nil {
					status = err.Error()
					s.logger.Warn("scheduled call failed", "stack", id, "path", line.Path, "error", err)
				}
				inside.claimant().Report(app.Call{Path: line.Path, Command: line.Command, Due: due.UTC(), Took: time.Since(began), Result: status, Failed: err != nil})
			})
		}
		calls.Wait()
	}()
	return nil
}

// do enters again if the stay lacks what the line needs: the server has not booted, or a deploy has just added the line.
func (s *Scheduler) do(ctx context.Context, inside stay, id app.ID, line app.Schedule, due time.Time) (status string, err error) {
	if isCommand(line) && inside.guest == nil || isPath(line) && inside.pass == nil {
		if inside, err = s.enterPatiently(ctx, inside, id, line); err != nil {
			return "", err
		}
		defer inside.leave()
	}
	if isCommand(line) {
		return s.run(ctx, *inside.guest, id, line.Command)
	}
	return s.call(ctx, inside.pass.Transport(), id, line.Path, due)
}

// enterPatiently tries for as long as the replicas would have, unless the first stay is asked to end.
func (s *Scheduler) enterPatiently(ctx context.Context, first stay, id app.ID, line app.Schedule) (stay, error) {
	for began := time.Now(); ; {
		inside, err := s.enter(ctx, id, []app.Schedule{line})
		if err == nil || first.guest == nil || time.Since(began) > giveUpAfter || !wait.For(first.guest.Context(), retryPause) {
			return inside, err
		}
	}
}
