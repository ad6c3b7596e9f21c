package queues

import (
	"cmp"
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
func eachDatabase(ctx context.Context, access cacheconn.Access, visitNumbered func(_ *redis.Client, db int) error) error {
	const others = 15
	visit := func(cache *redis.Client) error {
		return survive(func() error { return visitNumbered(cache, access.DB) })
	}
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

// anyAnchor matches the last five letters of ":meta", ":queues" and ":processes". Redis's patterns have no alternatives.
const anyAnchor = "*[:ue][mes][eus][te][as]"

// family describes keys that share a prefix, which the app chooses.
type family struct {
	// Every family has a key of that type, whose name is the prefix and then anchor.
	anchor, kind string
	// The prefix ends in a colon, and has at least so many.
	colons int
	// One that has no key with any of these ends has no job, or is the app's own.
	signs []string
	visit func(prefix string) error
}

// find visits the families that may have jobs. It looks for anchors, since the other keys come and go,
// and for all in one scan, which takes seconds in a large cache.
func find(ctx context.Context, cache *redis.Client, families ...family) error {
	for cursor := uint64(0); ; {
		keys, next, err := cache.Scan(ctx, cursor, anyAnchor, scanStep).Result()
		for _, f := range families {
			err = cmp.Or(err, f.sift(ctx, cache, f.prefixes(keys)))
		}
		if cursor = next; err != nil || cursor == 0 {
			return err
		}
	}
}

func (f family) prefixes(keys []string) (found []string) {
	for _, key := range keys {
		if prefix, ok := strings.CutSuffix(key, f.anchor); ok && strings.HasSuffix(prefix, ":") && strings.Count(prefix, ":") >= f.colons {
			found = append(found, prefix)
		}
	}
	return found
}

// sift rules out many prefixes with one command, and halves those that it cannot.
func (f family) sift(ctx context.Context, cache *redis.Client, prefixes []string) error {
	if len(prefixes) == 0 {
		return nil
	}
	keys := make([]string, 0, len(prefixes)*len(f.signs))
	for _, prefix := range prefixes {
		for _, sign := range f.signs {
			keys = append(keys, prefix+sign)
		}
	}
	if found, err := cache.Exists(ctx, keys...).Result(); err != nil || found == 0 {
		return err
	} else if len(prefixes) == 1 {
		if kind, err := cache.Type(ctx, prefixes[0]+f.anchor).Result(); err != nil || kind != f.kind {
			return err
		}
		return f.visit(prefixes[0])
	} else if err := f.sift(ctx, cache, prefixes[:len(prefixes)/2]); err != nil {
		return err
	}
	return f.sift(ctx, cache, prefixes[len(prefixes)/2:])
}
