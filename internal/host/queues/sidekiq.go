package queues

import (
	"cmp"
	"context"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// sidekiqBeat is longer than the time between two of Sidekiq's heartbeats.
	sidekiqBeat = 15 * time.Second
	// queueNames is the set to which Sidekiq adds a queue's name with each job.
	queueNames = "queues"
	maxQueues  = 100

	sidekiqRuns   = "a Sidekiq job is running"
	sidekiqSilent = "Sidekiq has not reported yet"
)

// heartbeat is what a Sidekiq process last said of itself. It is all zeros once it has expired.
type heartbeat struct {
	busy        int
	quiet       bool
	Concurrency int
}

func (r *reader) heartbeats(ctx context.Context) (all []heartbeat, _ error) {
	names, err := r.SMembers(ctx, "processes").Result()
	for _, name := range names {
		fields := r.HGetAll(ctx, name).Val()
		h := heartbeat{quiet: fields["quiet"] == "true"}
		h.busy, _ = strconv.Atoi(fields["busy"])
		_ = json.Unmarshal([]byte(fields["info"]), &h)
		all = append(all, h)
	}
	return all, failed(err)
}

// sidekiqQueues takes in the newest job of each queue.
func (r *reader) sidekiqQueues(ctx context.Context) error {
	names, err := r.SRandMemberN(ctx, queueNames, maxQueues).Result()
	for _, name := range names {
		var newest struct {
			EnqueuedAt float64 `json:"enqueued_at"`
		}
		if json.Unmarshal([]byte(r.LIndex(ctx, "queue:"+name, 0).Val()), &newest) == nil && newest.EnqueuedAt > 0 {
			if newest.EnqueuedAt < 1e11 { // in seconds before Sidekiq 8
				newest.EnqueuedAt *= 1000
			}
			r.noteJob(newest.EnqueuedAt)
		}
	}
	return failed(err)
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
		if process.busy > 0 {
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
