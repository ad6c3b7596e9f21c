package queues

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
)

const rqRuns = "an RQ job is running"

// rqRecords are the kinds of key in RQ 1.13 to 2.4 that name no work. A deferred job waits for another, which does.
var rqRecords = strings.Fields("canceled clean_registries deferred execution executions failed finished group groups job queues results worker workers")

var (
	clientName = regexp.MustCompile(` name=(\S+) `)
	rqFetcher  = regexp.MustCompile(` flags=b .* cmd=(blpop|blmove) `)
	// rqCron has its rules in memory only.
	rqCron = regexp.MustCompile(`(^|[/\x00])rq((\.cli)?\x00)?cron(\x00|$)`)
)

// rq reads every key of RQ's, so that one of a later version or of rq-scheduler's keeps the stack awake.
func (r *reader) rq(ctx context.Context) error {
	workers, err := r.rqWorkers(ctx)
	if err != nil {
		return err
	} else if found, err := r.Exists(ctx, "rq:queues").Result(); err != nil || found == 0 && workers == 0 {
		return err
	}
	keys := r.Scan(ctx, 0, "rq:*", scanStep).Iterator()
	for key := range keys.Vals(ctx) {
		switch kind, queue, _ := strings.Cut(strings.TrimPrefix(key, "rq:"), ":"); kind {
		case "wip":
			r.Running = rqRuns
		case "queue":
			r.Unforeseen = fmt.Sprintf("a job waits in RQ's queue %.60q, and the node cannot tell when a worker will take it", queue)
		case "scheduled":
			first, err := r.ZRangeWithScores(ctx, key, 0, 0).Result()
			if failed(err) != nil {
				return err
			}
			for _, job := range first {
				r.noteWaiting(app.RQ, queue, timeOf(max(job.Score, 0)*1000))
			}
		case "scheduler-lock": // its holder never looks whether it has kept it
			if workers > 1 {
				r.Unforeseen = "the lock of RQ's scheduler would run out in a sleep, and a second worker could then queue each job again"
			}
		default:
			if !slices.Contains(rqRecords, kind) {
				r.Unforeseen = fmt.Sprintf("the node does not know RQ's key %.60q", key)
			}
		}
	}
	if workers > 0 && slices.ContainsFunc(r.workers.Titles(), rqCron.MatchString) {
		r.Unforeseen = "the node cannot tell when the jobs of `rq cron` are due"
	}
	return keys.Err()
}

// rqWorkers counts them by their connections' names. A worker's record runs out in a sleep, and comes back with only its heartbeat.
func (r *reader) rqWorkers(ctx context.Context) (count int, _ error) {
	list, err := r.ClientList(ctx).Result()
	clients := slices.Collect(strings.Lines(list))
	var owners map[int][]int
	for _, client := range clients {
		name := clientName.FindStringSubmatch(client)
		if name == nil || r.Exists(ctx, "rq:worker:"+name[1]).Val() == 0 {
			continue
		}
		if count++; owners == nil {
			owners = r.workers.PortOwners()
		}
		pids := owners[portOf(client)] // its children have the socket too
		if len(pids) == 0 {
			continue
		}
		r.noteTaker(app.RQ, pids[0])
		if !slices.ContainsFunc(clients, func(other string) bool {
			return rqFetcher.MatchString(other) && slices.ContainsFunc(owners[portOf(other)], func(pid int) bool { return slices.Contains(pids, pid) })
		}) {
			r.Unforeseen = "an RQ worker is not waiting for a job"
		}
	}
	return count, err
}
