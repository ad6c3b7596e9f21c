package schedule

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

var errLeaving = errors.New("the stack is about to stop or move, which would end the command")

// lodging is the visit in which a due time's commands run. It is the zero one if that has none.
type lodging struct{ *stack.Visit }

func (l lodging) leave() {
	if l.Visit != nil {
		l.Leave()
	}
}

// enterForCommands comes before the claim, since a stack that is being vacated lets requests in for longer than commands.
// Such a stack leaves the due time to its next epoch, in which they have their full grace.
func (s *Scheduler) enterForCommands(ctx context.Context, id app.ID, due time.Time) (lodging, error) {
	state, err := s.stacks.Peek(id)
	release, _ := state.Release()
	if err != nil || !slices.ContainsFunc(dueAt(release.Schedules, due), func(line app.Schedule) bool { return line.Command != "" }) {
		return lodging{}, err
	} else if s.stacks.IsVacating(id) {
		return lodging{}, errLeaving
	}
	visit, err := s.stacks.Visit(ctx, id, stack.ToRunSchedule)
	if err != nil {
		return lodging{}, err
	}
	return lodging{&visit}, nil
}

// run runs a cron line's command as `tidewell run` would.
func (s *Scheduler) run(ctx context.Context, guest lodging, id app.ID, command string) (status string, _ error) {
	ctx, end := s.calls.begin(ctx, target{id, command})
	defer end()
	if guest.Visit == nil { // a deploy has added the line just before the claim
		visit, err := s.stacks.Visit(ctx, id, stack.ToRunSchedule)
		if err != nil {
			return "", err
		}
		defer visit.Leave()
		guest = lodging{&visit}
	}
	exit, err := verb.Run(ctx, *guest.Visit, host.RunSpec{Argv: []string{"/bin/sh", "-c", command}, LogAs: "cron"})
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	} else if exit != 0 {
		return "", fmt.Errorf("it exited with status %d", exit)
	}
	return "it exited with status 0", nil
}
