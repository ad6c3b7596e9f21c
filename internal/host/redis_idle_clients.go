package host

import (
	"context"
	"net"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/wait"
)

// Redis's timeout for idle clients goes by the wall clock, so a sleep would count. The node lifts it before
// a freeze, and puts it back once the clients have had that long to speak again.

const (
	// liftSeconds is added to the timeout. So the setting itself says that it is lifted, and from what, until the app sets another.
	liftSeconds = 1_000_000_000
	// liftPatience is all that a sleep waits for a busy Redis.
	liftPatience = time.Second
	// liftNote in the cache's /tmp has the timeout too, so that no other wake needs to ask.
	liftNote = "timeout"
)

// beforeFreeze lifts the timeout, and notes whether clients cache keys.
func (c *redisPart) beforeFreeze(ctx context.Context) {
	p := c.current()
	if p == nil || p.frozen != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, liftPatience)
	defer cancel()
	for !p.cell.MainIsWaiting() { // a connection that it has yet to accept would keep it from being saved
		if p.leaving() || !wait.For(ctx, time.Millisecond) {
			return
		}
	}
	var seconds int
	dial := func(ctx context.Context) (net.Conn, error) { return p.net.box.Probe(ctx, p.Port) }
	_ = c.access(dial).Use(ctx, func(cache *redis.Client) error { // the app may have barred that
		noteTracking(ctx, cache, p)
		return changeIdleTimeout(ctx, cache, func(set int) int {
			if seconds = set % liftSeconds; seconds == 0 {
				return set
			}
			return seconds + liftSeconds
		})
	})
	if seconds == 0 {
		return
	}
	p.writeNote(liftNote, strconv.Itoa(seconds))
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	if c.in.ctx.Err() == nil {
		c.spawnChore(c.restoreIdleTimeout, p) // in case of a thaw
	}
}

// restoreIdleTimeout follows a wake of the cache, or a lift.
func (c *redisPart) restoreIdleTimeout(p *process) {
	ctx, cancel := p.whileAlive()
	defer cancel()
	seconds, _ := strconv.Atoi(p.note(liftNote))
	for seconds > 0 && wait.For(ctx, time.Duration(seconds)*time.Second) && c.in.lockAwake(ctx) == nil {
		c.in.mu.Unlock()
		if c.access(p.dialUnlessFrozen).Use(ctx, func(cache *redis.Client) error {
			return changeIdleTimeout(ctx, cache, func(set int) int { return set % liftSeconds })
		}) == nil {
			return
		}
	}
}

func changeIdleTimeout(ctx context.Context, cache *redis.Client, change func(seconds int) int) error {
	settings, err := cache.ConfigGet(ctx, "timeout").Result()
	set, _ := strconv.Atoi(settings["timeout"])
	if wanted := change(set); err == nil && wanted != set {
		return cache.ConfigSet(ctx, "timeout", strconv.Itoa(wanted)).Err()
	}
	return err
}
