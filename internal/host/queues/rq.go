package queues

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/app"
)

const rqRuns = "an RQ job is running"

// rqRecords are the kinds of key that name no work, whatever their type. A deferred job waits for another, which does.
var rqRecords = strings.Fields("canceled clean_registries deferred execution executions failed finished group groups job queues results worker workers")

var (
	errUnknownRQKey = errors.New("the node does not know RQ's key")

	clientName = regexp.MustCompile(` name=(\S+) `)
	rqFetcher  = regexp.MustCompile(` flags=b .* cmd=(blpop|blmove) `)
	// rqCron has its rules in memory only.
	rqCron = regexp.MustCompile(`(^|[/\x00])rq((\.cli)?\x00)?cron(\x00|$)`)
)

// checkRQKey fails for one that may hold jobs, as of a later version or of rq-scheduler's. RQ keeps those only in lists and sorted sets.
func checkRQKey(ctx context.Context, cache *redis.Client, key string) error {
	if kind, _, _ := strings.Cut(strings.TrimPrefix(key, "rq:"), ":"); slices.Contains(rqRecords, kind) {
		return nil
	}
	shape, err := cache.Type(ctx, key).Result()
	if shape == "list" || shape == "zset" {
		return fmt.Errorf("%w %.60q", errUnknownRQKey, key)
	}
	return err
}

// rqScheduled takes in the first job of all, and the first that is not overdue.
func (r *reader) rqScheduled(ctx context.Context, key, queue string) error {
	overdue := strconv.FormatInt(time.Now().Add(-abandonedAfter).Unix(), 10)
	if count, err := r.ZCount(ctx, key, "-inf", overdue).Result(); failed(err) != nil {
		return err
	} else if count > 0 {
		r.noteOverdue(app.RQ, queue)
	}
	first, err := r.ZRangeByScoreWithScores(ctx, key, &redis.ZRangeBy{Min: "(" + overdue, Max: "+inf", Count: 1}).Result()
	for _, job := range first {
		r.noteTime(timeOf(job.Score * 1000))
	}
	return failed(err)
}

// rq reads every key of RQ's.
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
			if err := r.rqScheduled(ctx, key, queue); err != nil {
				return err
			}
		case "scheduler-lock": // its holder never looks whether it has kept it
			if workers > 1 {
				r.Unforeseen = "the lock of RQ's scheduler would run out in a sleep, and a second worker could then queue each job again"
			}
		default:
			if err := checkRQKey(ctx, r.Client, key); errors.Is(err, errUnknownRQKey) {
				r.Unforeseen = err.Error()
			} else if err != nil {
				return err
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
