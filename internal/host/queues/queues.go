// Package queues reads from a stack's Redis what BullMQ and Sidekiq are doing, and when they next have work.
// It changes nothing.
package queues

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// A job that is overdue by abandonedAfter has no worker, and must not keep its stack awake.
	abandonedAfter = time.Minute
	// sidekiqBeat is longer than the time between two of Sidekiq's heartbeats.
	sidekiqBeat = 15 * time.Second
	// bullTicks is how many points of a delayed job's score make a millisecond.
	bullTicks = 4096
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
}

// Read looks at the queues of workers that have run since the given time. With an error it returns what it had found.
func Read(ctx context.Context, dial func(context.Context) (net.Conn, error), since time.Time) (Outlook, error) {
	r := reader{Client: redis.NewClient(&redis.Options{
		Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dial(ctx)
			if err != nil {
				return nil, err
			}
			return checkReplies(conn), nil
		},
		Protocol: 2, DisableIdentity: true, ContextTimeoutEnabled: true, MaxRetries: -1, DialerRetries: 1, PoolSize: 1,
	})}
	defer r.Close()
	err := errors.Join(r.sidekiq(ctx, since), r.bullMQ(ctx))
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
	first, err := r.ZRangeByScoreWithScores(ctx, key, &redis.ZRangeBy{Min: strconv.FormatFloat(oldest, 'f', 0, 64), Max: "(+inf", Count: 1}).Result()
	for _, job := range first {
		r.noteJob(job.Score / perMilli)
	}
	return failed(err)
}

func (r *reader) noteJob(dueUnixMilli float64) {
	due := time.UnixMilli(int64(min(dueUnixMilli, 1e14)))
	if time.Since(due) < abandonedAfter && (r.Next.IsZero() || due.Before(r.Next)) {
		r.Next = due
	}
}

// bullMQ finds queues under any prefix. A repeating job is a delayed one that adds its successor.
func (r *reader) bullMQ(ctx context.Context) error {
	metas := r.ScanType(ctx, 0, "*:*:meta", 1000, "hash").Iterator()
	for meta := range metas.Vals(ctx) {
		queue := strings.TrimSuffix(meta, "meta")
		active, err := r.LRange(ctx, queue+"active", 0, 99).Result()
		if err := errors.Join(failed(err), r.noteDue(ctx, queue+"delayed", bullTicks)); err != nil {
			return err
		}
		if newest := r.LIndex(ctx, queue+"wait", 0).Val(); newest != "" { // its worker may be starting
			added, _ := r.HGet(ctx, queue+newest, "timestamp").Float64()
			r.noteJob(added)
		}
		for _, id := range active {
			if r.Exists(ctx, queue+id+":lock").Val() > 0 { // without it, its worker has died
				r.Running = "a BullMQ job is running"
				break
			}
		}
	}
	return metas.Err()
}

// sidekiq counts its threads that do not wait for a job: its own count is as old as its last heartbeat.
func (r *reader) sidekiq(ctx context.Context, since time.Time) error {
	const perMilli = 0.001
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
	if err := errors.Join(failed(err), r.noteDue(ctx, "schedule", perMilli), r.noteDue(ctx, "retry", perMilli)); err != nil || len(names) == 0 {
		return err
	}
	threads := 0
	for _, name := range names {
		var info struct{ Concurrency int }
		if process := r.HGetAll(ctx, name).Val(); process["quiet"] != "true" && json.Unmarshal([]byte(process["info"]), &info) == nil {
			threads += info.Concurrency
		}
	}
	if threads == 0 && time.Since(since) < sidekiqBeat {
		r.Running = "Sidekiq has not reported yet" // its record expires in a sleep
	}
	// An idle thread stops waiting for a moment every two seconds, so look more than once.
	for range 3 {
		clients, err := r.ClientList(ctx).Result()
		if err != nil || strings.Count(clients, " flags=b ") >= threads {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	r.Running = "a Sidekiq job is running"
	return nil
}
