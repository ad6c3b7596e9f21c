package fleet

import (
	"context"
	"fmt"
	"io"
	"time"

	"tidewell/internal/lab/chaos/local"
	"tidewell/internal/wait"
)

// Rehearse injects the timetable's faults into pretend machines that play it, and returns their records from out once all are done.
func Rehearse(ctx context.Context, machines local.Machines, times *Timetable, out string, progress io.Writer) (map[string]Record, error) {
	for _, f := range times.faults() {
		if !wait.For(ctx, time.Until(f.start)) {
			return nil, ctx.Err()
		}
		fmt.Fprintln(progress, time.Now().Format(time.TimeOnly), f.kind, f.hosts)
		if err := machines.Strike(f.kind, f.hosts, func() error {
			wait.For(ctx, time.Until(f.start.Add(times.Outage)))
			return nil
		}); err != nil {
			return nil, fmt.Errorf("%s: %w", f.kind, err)
		}
	}
	for {
		records, err := LoadRecords(out)
		if newPool(records).done == len(times.Machines) || time.Since(times.end()) > times.Slack || !wait.For(ctx, time.Second) {
			return records, err
		}
	}
}
