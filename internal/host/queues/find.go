package queues

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"tidewell/internal/host/cacheconn"
)

// scanStep is how many keys Redis looks at in one call.
const scanStep = 10_000

var otherDatabase = regexp.MustCompile(`(?m)^db([1-9]\d?):`)

// eachDatabase visits the first, and then those that have keys.
func eachDatabase(ctx context.Context, access cacheconn.Access, visit func(*redis.Client) error) error {
	const others = 15
	if err := access.Use(ctx, visit); err != nil {
		return err
	}
	var keyspace string
	if err := access.Use(ctx, func(cache *redis.Client) (err error) {
		keyspace, err = cache.Info(ctx, "keyspace").Result()
		return err
	}); err != nil && !cacheconn.IsDenied(err) { // as by an earlier release's image that has a password
		return err
	}
	for _, match := range otherDatabase.FindAllStringSubmatch(keyspace, others) {
		access.DB, _ = strconv.Atoi(match[1])
		if err := access.Use(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

// family describes keys that share a prefix, which the app chooses.
type family struct {
	// Every family has a key of that type, whose name matches prefixes and then ends in anchor.
	prefixes, anchor, kind string
	// One that has no key with any of these ends has no job, or is the app's own.
	signs []string
}

// each visits the prefixes of the families that may have jobs. It scans for the anchor, since the other keys come and go.
func (f family) each(ctx context.Context, cache *redis.Client, visit func(prefix string) error) error {
	for cursor := uint64(0); ; {
		anchors, next, err := cache.ScanType(ctx, cursor, f.prefixes+f.anchor, scanStep, f.kind).Result()
		if err == nil {
			err = f.sift(ctx, cache, anchors, visit)
		}
		if cursor = next; err != nil || cursor == 0 {
			return err
		}
	}
}

// sift rules out many anchors with one command, and halves those that it cannot.
func (f family) sift(ctx context.Context, cache *redis.Client, anchors []string, visit func(prefix string) error) error {
	if len(anchors) == 0 {
		return nil
	}
	keys := make([]string, 0, len(anchors)*len(f.signs))
	for _, anchor := range anchors {
		for _, sign := range f.signs {
			keys = append(keys, strings.TrimSuffix(anchor, f.anchor)+sign)
		}
	}
	if found, err := cache.Exists(ctx, keys...).Result(); err != nil || found == 0 {
		return err
	} else if len(anchors) == 1 {
		return visit(strings.TrimSuffix(anchors[0], f.anchor))
	} else if err := f.sift(ctx, cache, anchors[:len(anchors)/2], visit); err != nil {
		return err
	}
	return f.sift(ctx, cache, anchors[len(anchors)/2:], visit)
}
