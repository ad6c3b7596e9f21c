package aof

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
)

// readCost is what a replay spends on a command apart from running it.
const readCost = time.Microsecond

var commandCount = regexp.MustCompile(`(?m)^cmdstat_([^:\s]+):calls=(\d{1,15}),usec=(\d{1,15}),`)

// Work returns how long a running Redis has taken over the commands that its file records, those in scripts included.
// A replay repeats that. Rewrites do not lower the count, but the app can reset it.
func Work(ctx context.Context, cache *redis.Client) (total time.Duration, _ error) {
	writes, err := cache.Do(ctx, "ACL", "CAT", "write").StringSlice()
	if err != nil {
		return 0, err
	}
	slices.Sort(writes)
	counts, err := cache.Info(ctx, "commandstats").Result()
	for _, count := range commandCount.FindAllStringSubmatch(counts, -1) {
		if _, isWrite := slices.BinarySearch(writes, count[1]); isWrite {
			calls, _ := strconv.Atoi(count[2])
			micros, _ := strconv.Atoi(count[3])
			total += time.Duration(calls)*readCost + time.Duration(micros)*time.Microsecond
		}
	}
	return total, err
}
