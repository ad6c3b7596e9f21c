package queues

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/robfig/cron/v3"
)

// maxCronJobs bounds the jobs that are read from one of sidekiq-cron's lists.
const maxCronJobs = 1000

var cronParser = cron.NewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor)

// sidekiqCron reads sidekiq-cron's schedules. A job stays due until its poller has queued it.
func (r *reader) sidekiqCron(ctx context.Context) (err error) {
	if r.Exists(ctx, "processes").Val() == 0 {
		return nil // spare other apps the scan
	}
	lists := r.ScanType(ctx, 0, "cron_jobs*", 1000, "set").Iterator() // from version 2 on, one for each namespace
	for list := range lists.Vals(ctx) {
		for _, key := range r.SRandMemberN(ctx, list, maxCronJobs).Val() {
			job := r.HGetAll(ctx, key).Val()
			if job["status"] != "enabled" {
				continue
			}
			schedule, parseErr := parseCron(job["cron"])
			if parseErr != nil {
				err = errors.Join(err, fmt.Errorf("the stack is not woken for %.100q, whose schedule is no plain cron line: %w", key, parseErr))
				continue
			}
			from := time.Now().Add(-abandonedAfter)
			if queued, _ := time.Parse("2006-01-02 15:04:05 -0700", job["last_enqueue_time"]); queued.After(from) {
				from = queued
			}
			r.noteJob(float64(schedule.Next(from.UTC()).UnixMilli()))
		}
	}
	return errors.Join(err, lists.Err())
}

// parseCron reads a line of five fields, or six with seconds, that may end with a time zone.
func parseCron(line string) (cron.Schedule, error) {
	if fields := strings.Fields(line); len(fields) > 5 {
		zone := fields[len(fields)-1]
		if _, err := time.LoadLocation(zone); err == nil {
			line = "CRON_TZ=" + zone + " " + strings.Join(fields[:len(fields)-1], " ")
		}
	}
	if !strings.Contains(line, " ") && !strings.HasPrefix(line, "@") {
		return nil, errors.New("it has one field") // the parser panics on a time zone alone
	}
	return cronParser.Parse(line)
}
