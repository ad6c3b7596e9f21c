// Package directory is the cluster's replicated key-value store, and on it the
// map from an app's name to the nodes that hold its stack.
//
// Keys hash to a fixed number of shards. Each shard is a dormant group, and gossip
// says where its replicas are. A hint comes from any one replica and may be stale.
// Everything else, "not found" included, has the shard's quorum behind it.
package directory

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group"
)

// Entry is a key and its value. Version changes with every write and is never reused.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Value   []byte
	Version uint64
}

// Conditions for Put and Delete, besides an Entry's Version.
const (
	Absent     uint64 = 0
	AnyVersion uint64 = math.MaxUint64
)

// TokenKeyPrefix begins the keys that do not outlast the recovery of their shard.
const TokenKeyPrefix = "token/"

// Size limits.
const (
	MaxKeyBytes   = 1024
	MaxValueBytes = 256 << 10
)

// Errors.
var (
	ErrNotFound = errors.New("not in the directory")
	ErrConflict = errors.New("directory entry has changed")
	// ErrUnavailable means that no quorum answered in time. A write may still take effect.
	ErrUnavailable = errors.New("directory has no quorum")
	// ErrSlow comes with ErrUnavailable if enough of the shard's nodes are up.
	ErrSlow = errors.New("its nodes are up, but too slow")
)

// Directory is one node's door to the store, and serves the shards that it holds.
type Directory struct {
	*ShardMap
	members *member.List
	server  *server

	abandoned sync.Map // by app.ID
}

// New serves the shards in groups, whose Open must call OpenShard for them.
func New(members *member.List, groups *group.Host) *Directory {
	d := &Directory{ShardMap: newShardMap(members.Gossip), members: members, server: newServer(members.Peers, groups)}
	members.Gossip.Observe(abandonedKeyPrefix, d.noteAbandoned)
	peer.Handle(members.Peers, gatewayCall, func(ctx context.Context, _ peer.ID, req request) (reply, error) { return d.askReplicas(ctx, req) })
	return d
}

// Close lets go of the shards.
func (d *Directory) Close() { d.server.close() }

// Hint returns a key's entry from whichever replica answers first. If that one
// lacks it, Hint is Get.
func (d *Directory) Hint(ctx context.Context, key string) (Entry, error) {
	reply, err := d.ask(ctx, request{Shard: shardOf(key), Hint: &key})
	if err != nil {
		return Entry{}, err
	}
	if len(reply.Entries) == 0 {
		return d.Get(ctx, key)
	}
	return reply.Entries[0], nil
}

// Get returns a key's present entry, or ErrNotFound.
func (d *Directory) Get(ctx context.Context, key string) (Entry, error) {
	reply, err := d.ask(ctx, request{Shard: shardOf(key), Get: &key})
	if err != nil {
		return Entry{}, err
	}
	if len(reply.Entries) == 0 {
		return Entry{}, fmt.Errorf("get %q: %w", key, ErrNotFound)
	}
	return reply.Entries[0], nil
}

// Put sets a key if its version is ifVersion, and returns the new version.
// Otherwise it fails with ErrConflict.
func (d *Directory) Put(ctx context.Context, key string, value []byte, ifVersion uint64) (uint64, error) {
	return d.write(ctx, change{Key: key, Value: value, IfVersion: ifVersion})
}

// Delete removes a key if its version is ifVersion, or else fails with ErrConflict.
// With AnyVersion a missing key is no error.
func (d *Directory) Delete(ctx context.Context, key string, ifVersion uint64) error {
	_, err := d.write(ctx, change{Key: key, Delete: true, IfVersion: ifVersion})
	return err
}

func (d *Directory) write(ctx context.Context, c change) (uint64, error) {
	if len(c.Key) > MaxKeyBytes || len(c.Value) > MaxValueBytes {
		return 0, fmt.Errorf("write %.40q: a key may have %d bytes and a value %d", c.Key, MaxKeyBytes, MaxValueBytes)
	}
	c.Token = rand.Uint64()
	req := request{Shard: shardOf(c.Key), Change: &c}
	// A version never comes back, but these conditions do. So a copy of the request that is
	// delayed must expire while the shard still remembers the verdict on the first.
	if c.IfVersion == Absent || c.IfVersion == AnyVersion {
		now, err := d.ask(ctx, request{Shard: req.Shard, Get: &c.Key})
		if err != nil {
			return 0, err
		}
		if c.IfVersion == Absent && len(now.Entries) > 0 {
			return 0, fmt.Errorf("write %q: %w", c.Key, ErrConflict)
		}
		if now.Committed != 0 {
			req.Expires = now.Committed + changeLife
		}
	}
	reply, err := d.ask(ctx, req)
	if reply.Expired {
		return 0, fmt.Errorf("%w: write %q: %w", ErrUnavailable, c.Key, ErrSlow)
	}
	if err == nil && reply.Version == refused {
		err = fmt.Errorf("write %q: %w", c.Key, ErrConflict)
	}
	return reply.Version, err
}

// List returns, in order, up to limit entries whose keys have the prefix and sort
// after the key after. It returns fewer only at the end.
func (d *Directory) List(ctx context.Context, prefix, after string, limit int) (entries []Entry, _ error) {
	for more := true; more && len(entries) < limit; {
		// Keys spread evenly, so each shard is asked for little more than its share.
		share := min((limit-len(entries))/Shards*3/2+8, maxScanEntries)
		var replies [Shards]reply
		calls, ctx := errgroup.WithContext(ctx)
		for shard := range Shard(Shards) {
			calls.Go(func() (err error) {
				replies[shard], err = d.ask(ctx, request{Shard: shard, Scan: &scan{prefix, after, share}})
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		var page []Entry
		if page, more = mergeScans(replies[:]); more {
			after = page[len(page)-1].Key
		}
		entries = append(entries, page...)
	}
	return entries[:min(max(limit, 0), len(entries))], nil
}

// mergeScans returns the entries up to the first key at which any shard stopped short.
func mergeScans(replies []reply) (page []Entry, more bool) {
	var end string
	for _, r := range replies {
		page = append(page, r.Entries...)
		if r.More {
			if last := r.Entries[len(r.Entries)-1].Key; !more || last < end {
				end, more = last, true
			}
		}
	}
	page = slices.DeleteFunc(page, func(e Entry) bool { return more && e.Key > end })
	slices.SortFunc(page, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return page, more
}
