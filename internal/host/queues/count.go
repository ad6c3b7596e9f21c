package queues

import (
	"cmp"
	"context"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
)

// Count returns how many jobs wait, are put off or are to be tried again, and BullMQ's that are in hand. It logs in as Read does.
func Count(ctx context.Context, dial cacheconn.Dial, user, password string) (jobs int64, err error) {
	cache := cacheconn.Open(dial, user, password)
	defer cache.Close()
	add := func(lengths ...*redis.IntCmd) {
		for _, length := range lengths {
			jobs, err = jobs+length.Val(), cmp.Or(err, failed(length.Err()))
		}
	}
	add(cache.ZCard(ctx, "schedule"), cache.ZCard(ctx, "retry"))
	names := cache.SScan(ctx, queueNames, 0, "", maxQueues).Iterator()
	for name := range names.Vals(ctx) {
		add(cache.LLen(ctx, "queue:"+name))
	}
	listErr := eachBullQueue(ctx, cache, func(queue string) error {
		add(cache.LLen(ctx, queue+"wait"), cache.LLen(ctx, queue+"paused"), cache.LLen(ctx, queue+"active"),
			cache.ZCard(ctx, queue+"delayed"), cache.ZCard(ctx, queue+"prioritized"), cache.ZCard(ctx, queue+"waiting-children"))
		return err
	})
	return jobs, cmp.Or(err, listErr, failed(names.Err()))
}
