package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/app/schedulers"
)

// findSchedulers looks at every new release, so that a restart or a rollback also serves files that an earlier Tidewell took.
func (a *API) findSchedulers(ctx context.Context, id app.ID, r app.Release) ([]string, error) {
	if r.Static != "" {
		return nil, nil
	}
	dir, err := a.Bundles.Ensure(ctx, r.Bundle, a.Stacks.Replicas(id))
	if err != nil {
		return nil, err
	}
	files, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	folder := "."
	if r.OwnRoot {
		folder = path.Join(folder, path.Clean("/"+r.WorkDir))
	}
	return schedulers.In(files.FS(), folder, len(r.WithOff().Workers) > 0), nil
}

// explainAwake tells the user what keeps the recorded release r from sleeping, or what it skips in a sleep.
func explainAwake(planned, r app.Release, out io.Writer) {
	switch {
	case planned.HasTimedWork() && !r.HasTimedWork():
		fmt.Fprintf(out, "The work of %s does not run while the app sleeps. Once all its replicas are upgraded, `tidewell restart` has it run on time.\n", planned.Schedulers[0])
	case r.StaysAwake():
		fmt.Fprintf(out, "The app stays awake, since %s.\n", r.WhyAwake())
	case r.SleepAnyway && len(r.Shedders()) > 0 && len(r.Shedders()) == len(r.Schedulers):
		fmt.Fprintf(out, "Since sleep_anyway is on, %s refuses requests for some seconds after each wake, unless the app has it turned off.\n", strings.Join(r.Shedders(), " and "))
	case r.SleepAnyway: // perhaps since an earlier deploy
		fmt.Fprintf(out, "Since sleep_anyway is on, the timed work of %s is late or skipped while the app sleeps. It stays on until a deploy with --sleep-anyway=false.\n",
			cmp.Or(strings.Join(r.UnreadSchedulers(), " and "), "any scheduler, or any worker whose queue the node cannot read,"))
	case r.HasTimedWork():
		fmt.Fprintf(out, "The app sleeps between the jobs of %s, and is woken for them. Its bare timers do not run in a sleep. `tidewell status` says what keeps it awake.\n",
			strings.Join(r.Schedulers, " and "))
	case len(r.Workers) > 0:
		fmt.Fprintf(out, "The app stays awake for any worker whose queue the node cannot read, since it cannot tell when its work is due: %s.\n", app.SleepAnywayAdvice)
	}
}
