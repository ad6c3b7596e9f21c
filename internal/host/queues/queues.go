// Package queues reads from a stack's Redis what BullMQ and Sidekiq are doing, and when they next have work.
// It changes nothing.
package queues

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// A job that running workers have left overdue for abandonedAfter has none, and must not keep its stack awake.
	abandonedAfter = time.Minute
	// stalledFor outlasts the lock of a BullMQ worker that has died, and the two checks that then put its job back.
	stalledFor = 2 * time.Minute
	// sidekiqBeat is longer than the time between two of Sidekiq's heartbeats.
	sidekiqBeat = 15 * time.Second
	// bullTicks is how many points of a delayed job's score make a millisecond.
	bullTicks = 4096

	sidekiqRuns = "a Sidekiq job is running"
)

// Outlook is what the queues hold.
type Outlook struct {
	// Running says which job is in hand, if any.
	Running string
	// Next is when the first job that waits is due, if there is one. It may have passed.
	Next time.Time
}

type reader struct {
	*redis.Client
	Outlook
	since time.Time // when the workers began to run
}

// Read looks at the queues of workers that have run since the given time. With an error it returns what it had found.
// If the cache does not know the user, as one that an earlier release booted, the default user reads.
func Read(ctx context.Context, dial func(context.Context) (net.Conn, error), user, password string, since time.Time) (Outlook, error) {
	r := reader{since: since, Client: redis.NewClient(&redis.Options{
		Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dial(ctx)
			if err != nil {
				return nil, err
			}
			return checkReplies(conn), nil
		},
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			err := conn.AuthACL(ctx, user, password).Err()
			if _, answered := errors.AsType[redis.Error](err); answered {
				return nil
			}
			return err
		},
		Protocol: 2, DisableIdentity: true, ContextTimeoutEnabled: true, MaxRetries: -1, DialerRetries: 1, PoolSize: 1,
	})}
	defer r.Close()
	err := cmp.Or(r.sidekiq(ctx), r.bullMQ(ctx), ctx.Err())
	return r.Outlook, err
}

// failed leaves out Redis's answer for a key of the app's own, which only has a queue's name.
func failed(err error) error {
	if errors.Is(err, redis.Nil) || redis.HasErrorPrefix(err, "WRONGTYPE") {
		return nil
	}
	return err
}

// noteDue takes in the first job of a set that is sorted by time, in points of which perMilli make a millisecond.
func (r *reader) noteDue(ctx context.Context, key string, perMilli float64) error {
	oldest := float64(time.Now().Add(-abandonedAfter).UnixMilli()) * perMilli
	if time.Since(r.since) < abandonedAfter {
		oldest = 0
	}
	first, err := r.ZRangeByScoreWithScores(ctx, key, &redis.ZRangeBy{Min: strconv.FormatFloat(oldest, 'f', 0, 64), Max: "(+inf", Count: 1}).Result()
	for _, job := range first {
		r.noteJob(job.Score / perMilli)
	}
	return failed(err)
}

// isRecent reports whether the workers have run for less than that long since the time.
func (r *reader) isRecent(unixMilli float64, within time.Duration) bool {
	return min(time.Since(timeOf(unixMilli)), time.Since(r.since)) < within
}

func timeOf(unixMilli float64) time.Time { return time.UnixMilli(int64(min(unixMilli, 1e14))) }

func (r *reader) noteJob(dueUnixMilli float64) {
	if due := timeOf(dueUnixMilli); r.isRecent(dueUnixMilli, abandonedAfter) && (r.Next.IsZero() || due.Before(r.Next)) {
		r.Next = due
	}
}

// bullMQ finds queues under any prefix. A repeating job is a delayed one that adds its successor.
func (r *reader) bullMQ(ctx context.Context) error {
	metas := r.ScanType(ctx, 0, "*:*:meta", 10_000, "hash").Iterator()
	for meta := range metas.Vals(ctx) {
		if err := r.bullQueue(ctx, strings.TrimSuffix(meta, "meta")); err != nil {
			return err
		}
	}
	return metas.Err()
}

// bullQueue reads in the order that jobs move, so that none slips between two reads.
func (r *reader) bullQueue(ctx context.Context, queue string) error {
	if err := r.noteDue(ctx, queue+"delayed", bullTicks); err != nil {
		return err
	}
	waiting := r.ZRange(ctx, queue+"prioritized", -1, -1).Val()
	waiting = append(waiting, r.LRange(ctx, queue+"wait", 0, 0).Val()...)
	active, err := r.LRange(ctx, queue+"active", 0, 99).Result()
	var moved float64 // when a job was last added, taken or ended
	for _, event := range r.XRevRangeN(ctx, queue+"events", "+", "-", 1).Val() {
		milli, _, _ := strings.Cut(event.ID, "-")
		moved, _ = strconv.ParseFloat(milli, 64)
	}
	for _, id := range waiting { // its worker may be starting, or between two jobs
		added, _ := r.HGet(ctx, queue+id, "timestamp").Float64()
		r.noteJob(max(added, moved))
	}
	// A job without a lock has just ended, or its worker has died.
	if slices.ContainsFunc(active, func(id string) bool {
		return r.isRecent(moved, stalledFor) || r.Exists(ctx, queue+id+":lock").Val() > 0
	}) {
		r.Running = "a BullMQ job is running"
	}
	return failed(err)
}

// sidekiq counts its threads that do not wait for a job, since its own count is as old as its last heartbeat.
// That one counts too: another worker's client can pass for a thread that waits.
func (r *reader) sidekiq(ctx context.Context) error {
	const perMilli = 0.001
	// In the order that jobs move, so that none slips between two reads.
	if err := cmp.Or(r.noteDue(ctx, "schedule", perMilli), r.noteDue(ctx, "retry", perMilli)); err != nil {
		return err
	}
	for _, queue := range r.SRandMemberN(ctx, "queues", 100).Val() {
		var newest struct {
			EnqueuedAt float64 `json:"enqueued_at"`
		}
		if json.Unmarshal([]byte(r.LIndex(ctx, "queue:"+queue, 0).Val()), &newest) == nil {
			if newest.EnqueuedAt < 1e11 { // in seconds before Sidekiq 8
				newest.EnqueuedAt /= perMilli
			}
			r.noteJob(newest.EnqueuedAt)
		}
	}
	names, err := r.SMembers(ctx, "processes").Result()
	if len(names) == 0 {
		return failed(err)
	}
	threads := 0
	for _, name := range names {
		var info struct{ Concurrency int }
		process := r.HGetAll(ctx, name).Val()
		if busy, _ := strconv.Atoi(process["busy"]); busy > 0 {
			r.Running = sidekiqRuns
			return nil
		}
		if process["quiet"] != "true" && json.Unmarshal([]byte(process["info"]), &info) == nil {
			threads += info.Concurrency
		}
	}
	if threads == 0 && time.Since(r.since) < sidekiqBeat {
		r.Running = "Sidekiq has not reported yet" // its record expires in a sleep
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
