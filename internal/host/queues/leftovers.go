package queues

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
	"tidewell/internal/wait"
)

// Workers that were killed leave claims in Redis, which their libraries let run out. The node can know sooner that they
// are dead. Call these functions once the app's earlier versions have gone.

const (
	// rqLockLife is a little over what RQ gives a lock at each renewal.
	rqLockLife = 70 * time.Second
	// rqRenewals is the time for three of them.
	rqRenewals = 3 * time.Second
	lookEvery  = 100 * time.Millisecond
)

// Heir is the version of the app whose workers are about to start, or to start again.
type Heir struct {
	Made time.Time // before any of its processes
	// NodeUser is as whom the node logs in.
	NodeUser string
	// PortOwners is as in Workers.
	PortOwners func() map[int][]int
}

// isAlone reports whether the cache has no client but the heir's and the node's. Any other may be a worker, in a command or behind a tunnel.
func (h Heir) isAlone(ctx context.Context, cache *redis.Client) (bool, error) {
	clients, err := cache.ClientList(ctx).Result()
	owners := h.PortOwners()
	for client := range strings.Lines(clients) {
		isNodes := strings.Contains(client, " user="+h.NodeUser+" ") || strings.Contains(client, " cmd=client|list ")
		if !isNodes && len(owners[portOf(client)]) == 0 {
			return false, err
		}
	}
	return err == nil, err
}

// becomesAlone outlasts a client that is only passing.
func (h Heir) becomesAlone(ctx context.Context, cache *redis.Client) (alone bool, err error) {
	for range 20 {
		if alone, err = h.isAlone(ctx, cache); alone || err != nil || !wait.For(ctx, lookEvery) {
			break
		}
	}
	return alone, err
}

// FreeRQLocks returns once the locks of RQ's schedulers are free, and calls announce if it must wait.
// It deletes those that nobody can hold, and does not wait for one that is renewed.
func (h Heir) FreeRQLocks(ctx context.Context, access cacheconn.Access, announce func()) error {
	announce = sync.OnceFunc(announce)
	return eachDatabase(ctx, access, func(cache *redis.Client, _ int) error {
		locks := map[string]time.Duration{} // and what is left of each
		err := eachKey(ctx, cache, "rq:scheduler-lock:*", func(lock string) error { locks[lock] = rqLockLife; return nil })
		for began := time.Now(); err == nil; {
			if err = dropFreeOrRenewed(ctx, cache, locks); err != nil || len(locks) == 0 {
				return err
			}
			if announce(); time.Since(began) > rqRenewals { // the heir's server may have started a scheduler of its own
				err = h.deleteIfAlone(ctx, cache, locks)
			}
			if !wait.For(ctx, lookEvery) {
				return context.Cause(ctx)
			}
		}
		return err
	})
}

func dropFreeOrRenewed(ctx context.Context, cache *redis.Client, locks map[string]time.Duration) error {
	for lock, before := range locks {
		left, err := cache.PTTL(ctx, lock).Result()
		if err != nil {
			return err
		} else if locks[lock] = left; left <= 0 || left > before {
			delete(locks, lock)
		}
	}
	return nil
}

func (h Heir) deleteIfAlone(ctx context.Context, cache *redis.Client, locks map[string]time.Duration) error {
	if alone, err := h.isAlone(ctx, cache); err != nil || !alone {
		return err
	}
	return cache.Del(ctx, slices.Collect(maps.Keys(locks))...).Err()
}

var takersAge = regexp.MustCompile(` age=(\d+) .* cmd=b?rpop `)

// takersSince returns when the oldest client came that takes from lists. Celery has a connection for that alone, and its claims are as old at most.
func takersSince(ctx context.Context, cache *redis.Client, nodeUser string) (time.Time, error) {
	asked, oldest := time.Now(), 0
	clients, err := cache.ClientList(ctx).Result()
	for client := range strings.Lines(clients) {
		if match := takersAge.FindStringSubmatch(client); match != nil && !strings.Contains(client, " user="+nodeUser+" ") {
			age, _ := strconv.Atoi(match[1])
			oldest = max(oldest, age+2) // it is in whole seconds, of a clock that lags
		}
	}
	return asked.Add(-time.Duration(oldest) * time.Second), err
}

// ExpireCeleryClaims backdates the tasks that dead workers held, so that the next worker queues them again as it starts, and not after an hour.
func (h Heir) ExpireCeleryClaims(ctx context.Context, access cacheconn.Access) (count int, _ error) {
	const claimTimes, atOnce = "unacked_index", 1000
	err := eachDatabase(ctx, access, func(cache *redis.Client, _ int) error {
		if found, err := cache.Exists(ctx, claimTimes).Result(); err != nil || found == 0 {
			return err
		} else if alone, err := h.becomesAlone(ctx, cache); err != nil || !alone {
			return err
		}
		since, err := takersSince(ctx, cache, h.NodeUser)
		if err != nil {
			return err
		} else if since.Before(h.Made) {
			since = h.Made
		}
		older := &redis.ZRangeBy{Min: "(1", Max: strconv.FormatFloat(float64(since.UnixMicro())/1e6, 'f', 6, 64), Count: atOnce}
		for {
			claims, err := cache.ZRangeByScoreWithScores(ctx, claimTimes, older).Result()
			if err != nil || len(claims) == 0 {
				return failed(err)
			}
			for i := range claims {
				claims[i].Score = 1
			}
			if err := cache.ZAddXX(ctx, claimTimes, claims...).Err(); err != nil {
				return err
			}
			count += len(claims)
		}
	})
	return count, err
}
