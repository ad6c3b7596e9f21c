package queues

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
)

// Counted names the libraries whose jobs Count knows.
const Counted = "BullMQ, Sidekiq, RQ and Celery"

// Count returns how many jobs wait, are put off or are to be tried again, and those in hand that still have a key. It logs in as Read does.
func Count(ctx context.Context, dial cacheconn.Dial, user, password string) (jobs int64, err error) {
	add := func(lengths ...*redis.IntCmd) (err error) {
		for _, length := range lengths {
			jobs, err = jobs+length.Val(), cmp.Or(err, failed(length.Err()))
		}
		return err
	}
	err = eachDatabase(ctx, cacheconn.Access{Dial: dial, User: user, Password: password}, func(cache *redis.Client, _ int) error {
		sidekiq := func(namespace string) error {
			err := add(cache.ZCard(ctx, namespace+"schedule"), cache.ZCard(ctx, namespace+"retry"))
			names := cache.SScan(ctx, namespace+queueNames, 0, "", maxQueues).Iterator()
			for name := range names.Vals(ctx) {
				err = cmp.Or(err, add(cache.LLen(ctx, namespace+"queue:"+name)))
			}
			return cmp.Or(err, failed(names.Err()))
		}
		bull := bullQueues(func(queue string) error {
			return add(cache.LLen(ctx, queue+"wait"), cache.LLen(ctx, queue+"paused"), cache.LLen(ctx, queue+"active"),
				cache.ZCard(ctx, queue+"delayed"), cache.ZCard(ctx, queue+"prioritized"), cache.ZCard(ctx, queue+"waiting-children"))
		}, "paused", "waiting-children")
		return cmp.Or(sidekiq(""), find(ctx, cache, append(sidekiqNamespaces(ctx, cache, sidekiq), bull)...), countRQ(ctx, cache, add), countCelery(ctx, cache, add))
	})
	return jobs, err
}

// eachKey visits a key once, which a scan alone does not promise.
func eachKey(ctx context.Context, cache *redis.Client, pattern string, visit func(key string) error) error {
	seen := map[string]bool{}
	keys := cache.Scan(ctx, 0, pattern, scanStep).Iterator()
	for key := range keys.Vals(ctx) {
		if seen[key] {
			continue
		}
		seen[key] = true
		if err := visit(key); err != nil {
			return err
		}
	}
	return keys.Err()
}

func countRQ(ctx context.Context, cache *redis.Client, add func(...*redis.IntCmd) error) error {
	const ofRQScheduler = "rq:scheduler:scheduled_jobs"
	if found, err := cache.Exists(ctx, "rq:queues", ofRQScheduler).Result(); err != nil || found == 0 {
		return err
	}
	return eachKey(ctx, cache, "rq:[^j]*", func(key string) error { // which leaves out each job's own
		switch kind, _, _ := strings.Cut(strings.TrimPrefix(key, "rq:"), ":"); {
		case kind == "queue":
			return add(cache.LLen(ctx, key))
		case kind == "scheduled", kind == "deferred", kind == "wip", key == ofRQScheduler:
			return add(cache.ZCard(ctx, key))
		}
		return checkRQKey(ctx, cache, key)
	})
}

// countCelery finds the queues by their bindings, behind any prefix. A task that a worker holds for later is in "unacked".
func countCelery(ctx context.Context, cache *redis.Client, add func(...*redis.IntCmd) error) error {
	const binding, separator, priorities = "_kombu.binding.", "\x06\x16", 10
	queues, prefixes := map[string]bool{}, map[string]bool{}
	err := eachKey(ctx, cache, "*"+binding+"*", func(key string) error {
		prefix, exchange, _ := strings.Cut(key, binding)
		if prefixes[prefix] = true; strings.HasSuffix(exchange, ".pidbox") || exchange == "celeryev" { // commands and events
			return nil
		}
		routes := cache.SScan(ctx, key, 0, "", maxQueues).Iterator()
		for route := range routes.Vals(ctx) {
			if fields := strings.Split(route, separator); len(fields) == 3 {
				queues[prefix+fields[2]] = true
			} else {
				return fmt.Errorf("the node does not understand Celery's key %.60q", key)
			}
		}
		return failed(routes.Err())
	})
	for prefix := range prefixes {
		err = cmp.Or(err, add(cache.HLen(ctx, prefix+"unacked")))
	}
	for queue := range queues {
		err = cmp.Or(err, add(cache.LLen(ctx, queue)))
		for priority := 1; err == nil && priority < priorities; priority++ {
			err = add(cache.LLen(ctx, fmt.Sprint(queue, separator, priority)))
		}
	}
	return err
}
