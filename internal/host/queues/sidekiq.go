package queues

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/wait"
)

const (
	// sidekiqBeat is longer than the time between two of Sidekiq's heartbeats.
	sidekiqBeat = 15 * time.Second
	// idleError is more than Redis may overstate a key's idle time by.
	idleError = 2 * time.Second
	// queueNames is the set to which Sidekiq adds a queue's name with each job. Reading it would spoil its idle time.
	queueNames = "queues"

	sidekiqRuns   = "a Sidekiq job is running"
	sidekiqSilent = "Sidekiq has not reported yet"
)

// heartbeat is what a Sidekiq process last said of itself. It is all zeros once it has expired.
type heartbeat struct {
	name, beat  string
	busy        int
	quiet       bool
	Concurrency int
	StartedAt   float64 `json:"started_at"`
}

func (r *reader) heartbeats(ctx context.Context) (all []heartbeat, _ error) {
	names, err := r.SMembers(ctx, "processes").Result()
	for _, name := range names {
		fields := r.HGetAll(ctx, name).Val()
		h := heartbeat{name: name, beat: fields["beat"], quiet: fields["quiet"] == "true"}
		h.busy, _ = strconv.Atoi(fields["busy"])
		_ = json.Unmarshal([]byte(fields["info"]), &h)
		all = append(all, h)
	}
	return all, failed(err)
}

func (h heartbeat) isBusy() bool { return h.busy > 0 }

// mayMiss reports whether the process may have taken a job of that time since this heartbeat.
func (h heartbeat) mayMiss(added time.Time) bool {
	beat, err := strconv.ParseFloat(h.beat, 64)
	at := timeOf(beat * 1000).Add(-idleError)
	return err == nil && (at.Before(added) || at.Before(timeOf(h.StartedAt*1000)))
}

// awaitHeartbeats waits for the next heartbeat of each process whose last is older than the newest job. It waits
// only once, so an app that keeps adding short jobs can sleep. If there is no time to wait, a job may be running.
func (r *reader) awaitHeartbeats(ctx context.Context) error {
	idle, err := r.ObjectIdleTime(ctx, queueNames).Result() // if Redis keeps no such time, the job is taken to be new
	if errors.Is(err, redis.Nil) {
		return nil
	}
	added := time.Now().Add(-idle)
	latest, err := r.heartbeats(ctx)
	outdated := slices.DeleteFunc(slices.Clone(latest), func(h heartbeat) bool { return !h.mayMiss(added) })
	isOutdated := func(h heartbeat) bool { return slices.Contains(outdated, h) }
	until := time.Now().Add(sidekiqBeat)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(until) {
		until = time.Now()
	}
	for err == nil && slices.ContainsFunc(latest, isOutdated) && !slices.ContainsFunc(latest, heartbeat.isBusy) {
		if time.Until(until) <= 0 || !wait.For(ctx, 100*time.Millisecond) {
			r.Running = sidekiqSilent
			break
		}
		latest, err = r.heartbeats(ctx)
	}
	return err
}

// sidekiqQueues takes in the newest job of each queue.
func (r *reader) sidekiqQueues(ctx context.Context) error {
	if found, err := r.Exists(ctx, queueNames).Result(); found == 0 {
		return err
	}
	lists := r.ScanType(ctx, 0, "queue:*", scanStep, "list").Iterator()
	for list := range lists.Vals(ctx) {
		var newest struct {
			EnqueuedAt float64 `json:"enqueued_at"`
		}
		if json.Unmarshal([]byte(r.LIndex(ctx, list, 0).Val()), &newest) == nil && newest.EnqueuedAt > 0 {
			if newest.EnqueuedAt < 1e11 { // in seconds before Sidekiq 8
				newest.EnqueuedAt *= 1000
			}
			r.noteJob(newest.EnqueuedAt)
		}
	}
	return lists.Err()
}

// sidekiq counts its threads that do not wait for a job, since its own count is as old as its last heartbeat.
// That one counts too: another worker's client can pass for a thread that waits.
func (r *reader) sidekiq(ctx context.Context) error {
	const perMilli = 0.001
	// In the order that jobs move, so that none slips between two reads.
	if err := cmp.Or(r.noteDue(ctx, "schedule", perMilli), r.noteDue(ctx, "retry", perMilli), r.sidekiqQueues(ctx)); err != nil {
		return err
	}
	processes, err := r.heartbeats(ctx)
	if err != nil || len(processes) == 0 && r.Exists(ctx, queueNames).Val() == 0 {
		return err
	}
	threads, reported := 0, 0
	for _, process := range processes {
		if process.isBusy() {
			r.Running = sidekiqRuns
			return nil
		} else if process.Concurrency > 0 && !process.quiet {
			threads += process.Concurrency
			reported++
		}
	}
	// Records expire in a sleep, and any process may then strike the others' names. So any worker may be one that has yet to report.
	if reported < max(len(processes), r.workers) && time.Since(r.since) < sidekiqBeat {
		r.Running = sidekiqSilent
	}
	// An idle thread stops waiting for a moment every two seconds, so look more than once.
	for range 3 {
		clients, err := r.ClientList(ctx).Result()
		if err != nil || countIdle(clients) >= threads {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	r.Running = sidekiqRuns
	return nil
}

// waitingFetcher matches a client that waits to take from the right end of a list, where Sidekiq's oldest job is.
var waitingFetcher = regexp.MustCompile(` flags=b .* cmd=(brpop|brpoplpush|blmove|blmpop) `)

// countIdle counts the clients that wait as Sidekiq's threads do. Other workers may wait beside them.
func countIdle(clients string) (idle int) {
	for client := range strings.Lines(clients) {
		if waitingFetcher.MatchString(client) {
			idle++
		}
	}
	return idle
}
