package queues

import (
	"cmp"
	"context"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
)

// Count returns how many jobs wait, are put off or are to be tried again, and BullMQ's that are in hand. It logs in as Read does.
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
		return cmp.Or(sidekiq(""), find(ctx, cache, append(sidekiqNamespaces(ctx, cache, sidekiq), bull)...))
	})
	return jobs, err
}
