package fleet

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/lab/chaos/local"
	"tidewell/internal/wait"
)

// Rehearse injects the timetable's faults into pretend machines that play it, and returns their records from out once all are done.
func Rehearse(ctx context.Context, machines local.Machines, times *Timetable, out string, progress io.Writer) (map[string]Record, error) {
	strikes, striking := errgroup.WithContext(ctx)
	for _, f := range times.faults() {
		strikes.Go(func() error {
			if !wait.For(striking, time.Until(f.start)) {
				return striking.Err()
			}
			fmt.Fprintln(progress, time.Now().Format(time.TimeOnly), f.kind, f.hosts)
			if err := machines.Strike(f.kind, f.hosts, func() error {
				wait.For(striking, time.Until(f.start.Add(times.Outage)))
				return nil
			}); err != nil {
				return fmt.Errorf("%s: %w", f.kind, err)
			}
			return nil
		})
	}
	if err := strikes.Wait(); err != nil {
		return nil, err
	}
	for {
		records, err := LoadRecords(out)
		if newPool(records).done == len(times.Machines) || time.Since(times.end()) > times.Slack || !wait.For(ctx, time.Second) {
			return records, err
		}
	}
}
