package queues

import (
	"context"
	"regexp"
	"strconv"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
)

var pushCalls = regexp.MustCompile(`(?m)^cmdstat_(?:lpush|rpush|zadd):calls=(\d+)`)

// CountPushes returns a number that grows whenever a job is added or moved. It costs one command, however large the cache.
func CountPushes(ctx context.Context, access cacheconn.Access) (pushes int64, _ error) {
	err := access.Use(ctx, func(cache *redis.Client) error {
		stats, err := cache.Info(ctx, "commandstats").Result()
		for _, match := range pushCalls.FindAllStringSubmatch(stats, -1) {
			calls, _ := strconv.ParseInt(match[1], 10, 64)
			pushes += calls
		}
		return err
	})
	return pushes, err
}
