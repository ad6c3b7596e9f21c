package host

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// A client that caches keys learns of an expiry only when Redis comes across the key. After a sleep in which many have expired, that takes seconds.
// So a wake has Redis visit its keys. Having the clients forget all theirs is quicker, but a request then overtakes the notice that matters.

const (
	// trackingNote in the cache's /tmp says whether it had such a client at its sleep, so that no other wake needs to ask.
	trackingNote = "tracking"
	// expiryPatience is how long requests wait for a very large cache.
	expiryPatience = 2 * time.Second
	// visitKeys has Redis come across the next keys of a database, and returns the cursor.
	visitKeys = `redis.call('SELECT', ARGV[1]) return redis.call('SCAN', ARGV[2], 'COUNT', 10000)[1]`
)

var hasExpiries = regexp.MustCompile(`(?m)^db(\d+):keys=\d+,expires=[1-9]`)

// holdNone reports whether the clients have cached no key. Redis does not know that of one in BCAST mode.
func holdNone(stats string) bool {
	return strings.Contains(stats, "\ntracking_total_keys:0\r") && strings.Contains(stats, "\ntracking_total_prefixes:0\r")
}

// noteTracking comes before a freeze. In doubt there is such a client.
func noteTracking(ctx context.Context, cache *redis.Client, p *process) {
	isTracking := !strings.Contains(cache.Info(ctx, "clients").Val(), "\ntracking_clients:0\r")
	if isTracking || p.note(trackingNote) != "" {
		p.writeNote(trackingNote, strconv.FormatBool(isTracking))
	}
}

// announceExpiries returns once a woken cache has told its clients to forget the keys that expired in the sleep.
func (c *redisPart) announceExpiries(ctx context.Context) error {
	p := c.current()
	if p == nil || p.note(trackingNote) != "true" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, expiryPatience)
	defer cancel()
	return c.access(p.dialUnlessFrozen).Use(ctx, func(cache *redis.Client) error {
		if holdNone(cache.Info(ctx, "stats").Val()) {
			return nil
		}
		keyspace, err := cache.Info(ctx, "keyspace").Result()
		for _, db := range hasExpiries.FindAllStringSubmatch(keyspace, -1) {
			for cursor, isFirst := "0", true; err == nil && (isFirst || cursor != "0"); isFirst = false {
				cursor, err = cache.Eval(ctx, visitKeys, nil, db[1], cursor).Text()
			}
		}
		return err
	})
}
