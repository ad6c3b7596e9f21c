package host

import (
	"context"
	"strings"

	"github.com/redis/go-redis/v9"
)

// A client that caches keys learns of an expiry only when Redis comes across the key. After a sleep in which many have expired, that takes seconds.

// flushNothing makes Redis tell such clients to forget all keys, as any flush does. It flushes a database that is empty.
const flushNothing = `for db = 15, 0, -1 do
	redis.call('SELECT', db)
	if redis.call('DBSIZE') == 0 then return redis.call('FLUSHDB') end
end`

// tracksClients says yes in doubt.
func tracksClients(ctx context.Context, cache *redis.Client) bool {
	return !strings.Contains(cache.Info(ctx, "clients").Val(), "\ntracking_clients:0\r")
}

func emptyClientsCaches(ctx context.Context, cache *redis.Client) error {
	return cache.Eval(ctx, flushNothing, nil).Err()
}
