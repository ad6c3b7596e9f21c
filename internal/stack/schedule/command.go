package schedule

import (
	"cmp"
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

// run runs a cron line's command as `tidewell run` would.
func (s *Scheduler) run(ctx context.Context, guest stack.Visit, id app.ID, command string) (status string, _ error) {
	ctx, end := s.calls.begin(ctx, target{id, command})
	defer end()
	exit, err := verb.Run(ctx, guest, host.RunSpec{Argv: []string{"/bin/sh", "-c", command}, LogAs: "cron"})
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	} else if exit != 0 {
		return "", fmt.Errorf("it exited with status %d", exit)
	}
	return "it exited with status 0", nil
}
