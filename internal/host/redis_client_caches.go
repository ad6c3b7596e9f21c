package host

import (
	"context"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// A client that caches keys learns of an expiry only when Redis comes across the key. After a sleep in which many have expired, that takes seconds.
// So a wake has Redis visit its keys. If those are many and the clients hold few, it has the clients forget theirs.

const (
	// trackingNote in the cache's /tmp says whether it had such a client at its sleep, so that no other wake needs to ask.
	trackingNote = "tracking"
	// expiryPatience is how long requests wait for a very large cache.
	expiryPatience = 2 * time.Second
	// visitKeys has Redis come across the next keys of a database, and returns the cursor.
	visitKeys = `redis.call('SELECT', ARGV[1]) return redis.call('SCAN', ARGV[2], 'COUNT', 10000)[1]`
	// fewKeys are visited in some 10 ms.
	fewKeys = 10000
	// fewHeld are forgotten as soon. With many more, a request could overtake the notice that matters.
	fewHeld = 2000
	// trackedLimit is the setting beyond which Redis has clients forget keys, a few hundred before each command.
	trackedLimit = "tracking-table-max-keys"
	// lastTracked takes the one place that the lowest limit leaves. It is only ever read.
	lastTracked = "tidewell:tracked"
)

var hasExpiries = regexp.MustCompile(`(?m)^db(\d+):keys=(\d+),expires=[1-9]`)

var trackedKeys = regexp.MustCompile(`(?m)^tracking_total_keys:(\d+)`)

// countHeld returns how many keys the clients may have cached. Redis does not know that of one in BCAST mode.
func countHeld(stats string) int {
	count := trackedKeys.FindStringSubmatch(stats)
	if count == nil || !strings.Contains(stats, "\ntracking_total_prefixes:0\r") {
		return math.MaxInt
	}
	held, _ := strconv.Atoi(count[1])
	return held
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
	access := c.access(p.dialUnlessFrozen)
	var databases []string // that have expiries
	var keys, held int
	err := access.Use(ctx, func(cache *redis.Client) error {
		keyspace, err := cache.Info(ctx, "keyspace").Result()
		for _, db := range hasExpiries.FindAllStringSubmatch(keyspace, -1) {
			count, _ := strconv.Atoi(db[2])
			databases, keys = append(databases, db[1]), keys+count
		}
		held = countHeld(cache.Info(ctx, "stats").Val())
		return err
	})
	if err != nil || keys == 0 || held == 0 {
		return err
	}
	if keys > fewKeys && held <= fewHeld && access.Use(ctx, func(cache *redis.Client) error { return forgetTracked(ctx, cache) }) == nil {
		return nil
	}
	return access.Use(ctx, func(cache *redis.Client) (err error) {
		for _, db := range databases {
			for cursor, isFirst := "0", true; err == nil && (isFirst || cursor != "0"); isFirst = false {
				cursor, err = cache.Eval(ctx, visitKeys, nil, db, cursor).Text()
			}
		}
		return err
	})
}

// forgetTracked has Redis send the usual notice for each key that a client holds.
// Each round is one write, which Redis reads whole, so the app's limit is put back even if ctx ends.
func forgetTracked(ctx context.Context, cache *redis.Client) error {
	const commandsARound = 8
	settings, err := cache.ConfigGet(ctx, trackedLimit).Result()
	for isDone := false; err == nil && !isDone; {
		round := cache.Pipeline()
		round.Do(ctx, "CLIENT", "TRACKING", "on")
		round.ConfigSet(ctx, trackedLimit, "1")
		for range commandsARound {
			round.Exists(ctx, lastTracked)
		}
		round.ConfigSet(ctx, trackedLimit, "0") // none, so that the next key stays
		round.Exists(ctx, lastTracked)
		stats := round.Info(ctx, "stats")
		round.ConfigSet(ctx, trackedLimit, settings[trackedLimit])
		_, err = round.Exec(ctx)
		isDone = strings.Contains(stats.Val(), "\ntracking_total_keys:1\r")
	}
	return err
}
