package queues

import (
	"context"
	"strings"
	"time"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
)

const (
	maxRules, maxRuleBytes = 1000, 500
	// neglectedRest is how long a rule gets no wake after running workers have let its time pass. Rules outlast the gem.
	neglectedRest = 30 * time.Minute
)

var ruleParser = cron.NewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor)

// cronRule is a job of sidekiq-cron, which stores no next time.
type cronRule struct {
	Cron     string `redis:"cron"`
	Status   string `redis:"status"`
	Enqueued string `redis:"last_enqueue_time"`
}

func (r *reader) sidekiqCron(ctx context.Context, namespace string) error {
	for _, set := range []string{"cron_jobs", "cron_jobs:default"} { // before and since its version 2
		keys, err := r.SRandMemberN(ctx, namespace+set, maxRules).Result()
		if failed(err) != nil {
			return err
		}
		for _, key := range keys {
			var rule cronRule
			if err := r.HMGet(ctx, namespace+key, "cron", "status", "last_enqueue_time").Scan(&rule); failed(err) != nil {
				return err
			} else if due := rule.next(r.workers, time.Now()); !due.IsZero() {
				r.noteJob(float64(due.UnixMilli()))
			}
		}
	}
	return nil
}

// next returns zero if the rule is off or not understood. A time that has just passed stands until the gem's next poll enqueues it.
func (c cronRule) next(workers Workers, now time.Time) time.Time {
	schedule := parseRule(c.Cron, workers.Zone)
	if schedule == nil || c.Status != "enabled" {
		return time.Time{}
	}
	enqueued, err := time.Parse("2006-01-02 15:04:05 -0700", c.Enqueued)
	if err != nil {
		enqueued, _ = time.Parse("2006-01-02 15:04:05 UTC", c.Enqueued) // as a boot writes it back, or else it never was
	}
	firstAfter := func(from time.Time) time.Time {
		if enqueued.After(from) {
			from = enqueued
		}
		return schedule.Next(from)
	}
	tooOld := now.Add(-abandonedAfter)
	if firstAfter(workers.Since).Before(tooOld) {
		return firstAfter(now.Add(neglectedRest))
	}
	return firstAfter(tooOld)
}

// parseRule reads five or six fields, and then perhaps a zone. It returns nil for the rest of the gem's dialect.
func parseRule(rule, zone string) *cron.SpecSchedule {
	fields := strings.Fields(rule[:min(len(rule), maxRuleBytes)])
	if len(fields) == 0 || len(rule) > maxRuleBytes || strings.Contains(rule, "=") { // the parser panics at a lone TZ=
		return nil
	}
	location, err := time.LoadLocation(fields[len(fields)-1])
	if err == nil {
		fields = fields[:len(fields)-1]
	} else if location, err = time.LoadLocation(zone); err != nil {
		return nil
	}
	seconds := max(len(fields)-5, 0)
	fields = append(fields[:seconds], app.WithSundayAsZero(strings.Join(fields[seconds:], " ")))
	parsed, _ := ruleParser.Parse(strings.Join(fields, " "))
	schedule, ok := parsed.(*cron.SpecSchedule)
	if !ok || min(schedule.Second, schedule.Minute, schedule.Hour) == 0 { // an empty list would be searched for years ahead
		return nil
	}
	schedule.Location = location
	return schedule
}
