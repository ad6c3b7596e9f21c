package queues

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/app"
)

// Celery acknowledges a task as it begins, so no key shows one that runs. The node asks the workers, as `celery inspect` does.

const (
	celeryWorkers  = "_kombu.binding.celery.pidbox"
	celeryReplies  = "tidewell.celery.replies"
	celeryPatience = 2 * time.Second
	// celeryHolds covers a task with an ETA, a retry and one behind a rate limit.
	celeryHolds = "a Celery worker holds a task in its memory"
)

var (
	celeryBeat    = regexp.MustCompile(`(?s)celery.*[\x00 ](beat|-B|--beat)([\x00 \]]|$)`)
	pythonsNumber = regexp.MustCompile(`\b(Infinity|NaN)\b`) // which JSON lacks
	errUnanswered = errors.New("it is busy, or takes no JSON")
)

func (r *reader) celery(ctx context.Context) error {
	if found, err := r.Exists(ctx, celeryWorkers).Result(); err != nil || found == 0 {
		return err
	}
	if err := r.askCelery(ctx); redis.HasErrorPrefix(err, "NOPERM") { // a cache that an earlier release booted is asked again as the default user
		return err
	} else if err != nil { // no error of the read: sleep_anyway overrules it, as for any unknown worker
		r.Unforeseen = fmt.Sprintf("a Celery worker did not tell the node what it does (%.100s)", err)
	}
	return nil
}

func (r *reader) askCelery(ctx context.Context) error {
	stats, err := inspect[struct{ PID int }](ctx, r, "stats", "{}")
	if err != nil || len(stats) == 0 {
		return err
	}
	for _, worker := range stats {
		r.noteTaker(app.Celery, worker.PID)
	}
	// In the order that tasks move, so that none slips between two questions.
	if held, err := r.Exists(ctx, "unacked").Result(); err != nil {
		return err
	} else if held > 0 {
		r.Unforeseen = celeryHolds
	}
	for _, state := range []string{"scheduled", "reserved", "active"} {
		tasks, err := inspect[[]struct{}](ctx, r, state, "{}")
		switch {
		case err != nil:
			return err
		case len(slices.Concat(tasks...)) == 0:
		case state == "active":
			r.Running = "a Celery task is running"
		default:
			r.Unforeseen = celeryHolds
		}
	}
	settings, err := inspect[beatSettings](ctx, r, "conf", `{"with_defaults": true}`) // add_periodic_task changes the default itself
	if slices.ContainsFunc(settings, beatSettings.hasRules) || slices.ContainsFunc(r.workers.Titles(), celeryBeat.MatchString) {
		r.Unforeseen = "the node cannot tell when the tasks of Celery's beat are due"
	}
	return err
}

// beatSettings are a worker's, by whichever name.
type beatSettings map[string]json.RawMessage

var beatSetting = regexp.MustCompile(`(?i)beat_scheduler?$`)

func (s beatSettings) hasRules() bool {
	for name, value := range s {
		if beatSetting.MatchString(name) && !slices.Contains([]string{"{}", "null", `"celery.beat:PersistentScheduler"`}, string(value)) {
			return true
		}
	}
	return false
}

// kombuMessage has its body in base64, as encoding/json writes bytes.
type kombuMessage struct {
	Body    []byte
	Headers struct{ Ticket string }
}

// inspect returns the answer of each worker that listens in this database.
func inspect[Answer any](ctx context.Context, r *reader, method, arguments string) (answers []Answer, _ error) {
	ticket := rand.Text()
	question := fmt.Sprintf(`{"method": %q, "arguments": %s, "ticket": %q, "reply_to": {"exchange": "", "routing_key": %q}}`, method, arguments, ticket, celeryReplies)
	listeners, err := r.Publish(ctx, fmt.Sprintf("/%d.celery.pidbox", r.db), fmt.Sprintf(
		`{"body": %q, "content-type": "application/json", "content-encoding": "utf-8", "headers": {"clock": 1},
		"properties": {"body_encoding": "base64", "delivery_tag": %q, "delivery_info": {"exchange": "celery.pidbox", "routing_key": ""}}}`,
		base64.StdEncoding.EncodeToString([]byte(question)), ticket)).Result()
	for deadline := time.Now().Add(celeryPatience); err == nil && int64(len(answers)) < listeners; {
		var popped []string
		if popped, err = r.BRPop(ctx, celeryPatience, celeryReplies).Result(); errors.Is(err, redis.Nil) || err == nil && len(popped) != 2 {
			return nil, errUnanswered
		} else if err != nil {
			return nil, err
		}
		var reply kombuMessage
		if json.Unmarshal([]byte(popped[1]), &reply) != nil || reply.Headers.Ticket != ticket { // it is late for an earlier question
			if time.Now().After(deadline) {
				return nil, errUnanswered
			}
			continue
		}
		var byWorker map[string]Answer
		if json.Unmarshal(pythonsNumber.ReplaceAll(reply.Body, []byte("0")), &byWorker) != nil || len(byWorker) != 1 {
			return nil, fmt.Errorf("its answer to %q is not understood", method)
		}
		for _, answer := range byWorker {
			answers = append(answers, answer)
		}
		r.Pushes++
	}
	return answers, err
}
