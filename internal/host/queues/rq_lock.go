package queues

import (
	"context"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
	"tidewell/internal/wait"
)

// rqLockLife is a little over what RQ gives a lock at each renewal.
const rqLockLife = 70 * time.Second

// AwaitRQLocks returns once the locks of RQ's schedulers are free, and calls announce if it must wait.
// It does not wait for one that is renewed, unless holderLeaves says that this will end.
func AwaitRQLocks(ctx context.Context, access cacheconn.Access, holderLeaves func() bool, announce func()) error {
	announce = sync.OnceFunc(announce)
	return eachDatabase(ctx, access, func(cache *redis.Client, _ int) error {
		locks := cache.Scan(ctx, 0, "rq:scheduler-lock:*", scanStep).Iterator()
		for lock := range locks.Vals(ctx) {
			for most := rqLockLife; ; {
				isLeaving := holderLeaves()
				left, err := cache.PTTL(ctx, lock).Result()
				if err != nil {
					return err
				} else if left <= 0 || left > most {
					break
				} else if most = left; isLeaving {
					most = rqLockLife
				}
				if announce(); !wait.For(ctx, 100*time.Millisecond) {
					return context.Cause(ctx)
				}
			}
		}
		return locks.Err()
	})
}
