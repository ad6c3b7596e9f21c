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
	"sync"

	"tidewell/internal/cluster/member"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// Entry is a key and its value. Version changes with every write and is never reused.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Value   []byte
	Version uint64
	// Guarded is set only by reads of one key. See PutGuarded.
	Guarded bool `cbor:"-"`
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
	d := &Directory{ShardMap: newShardMap(members.Gossip), members: members, server: newServer(members, groups)}
	members.Gossip.Observe(abandonedKeyPrefix, d.noteAbandoned)
	peer.Handle(members.Peers, gatewayCall, func(ctx context.Context, _ peer.ID, req request) (reply, error) { return d.askReplicas(ctx, req) })
	return d
}

// Close lets go of the shards.
func (d *Directory) Close() { d.server.close() }

// Hint is Peek, but if that replica lacks the key, it is Get.
func (d *Directory) Hint(ctx context.Context, key string) (Entry, error) {
	entry, err := d.Peek(ctx, key)
	if errors.Is(err, ErrNotFound) {
		return d.Get(ctx, key)
	}
	return entry, err
}

// Peek returns a key's entry, or ErrNotFound, from whichever replica answers first.
func (d *Directory) Peek(ctx context.Context, key string) (Entry, error) {
	return d.read(ctx, key, request{Shard: shardOf(key), Hint: &key})
}

// Get returns a key's present entry, or ErrNotFound.
func (d *Directory) Get(ctx context.Context, key string) (Entry, error) {
	return d.read(ctx, key, request{Shard: shardOf(key), Get: &key})
}

func (d *Directory) read(ctx context.Context, key string, req request) (Entry, error) {
	reply, err := d.ask(ctx, req)
	if err != nil {
		return Entry{}, err
	}
	if len(reply.Entries) == 0 {
		return Entry{}, fmt.Errorf("get %q: %w", key, ErrNotFound)
	}
	entry := reply.Entries[0]
	entry.Guarded = reply.Guarded
	return entry, nil
}

// Put sets a key if its version is ifVersion, and returns the new version.
// Otherwise it fails with ErrConflict.
func (d *Directory) Put(ctx context.Context, key string, value []byte, ifVersion uint64) (uint64, error) {
	reply, err := d.write(ctx, change{Key: key, Value: value, IfVersion: ifVersion})
	return reply.Version, err
}

// Delete removes a key if its version is ifVersion, or else fails with ErrConflict.
// With AnyVersion a missing key is no error.
func (d *Directory) Delete(ctx context.Context, key string, ifVersion uint64) error {
	_, err := d.write(ctx, change{Key: key, Delete: true, IfVersion: ifVersion})
	return err
}

func (d *Directory) write(ctx context.Context, c change) (reply, error) {
	if len(c.Key) > MaxKeyBytes || len(c.Value) > MaxValueBytes {
		return reply{}, fmt.Errorf("write %.40q: a key may have %d bytes and a value %d", c.Key, MaxKeyBytes, MaxValueBytes)
	}
	c.Token, c.Level = rand.Uint64(), format.Current
	req := request{Shard: shardOf(c.Key), Change: &c}
	// A version never comes back, but these conditions do. So a copy of the request that is
	// delayed must expire while the shard still remembers the verdict on the first.
	if c.IfVersion == Absent || c.IfVersion == AnyVersion {
		now, err := d.ask(ctx, request{Shard: req.Shard, Get: &c.Key})
		if err != nil {
			return reply{}, err
		}
		if c.IfVersion == Absent && len(now.Entries) > 0 {
			return reply{}, fmt.Errorf("write %q: %w", c.Key, ErrConflict)
		}
		if now.Committed != 0 {
			req.Expires = now.Committed + changeLife
		}
	}
	got, err := d.ask(ctx, req)
	if got.Expired {
		return reply{}, fmt.Errorf("%w: write %q: %w", ErrUnavailable, c.Key, ErrSlow)
	}
	if err == nil && got.Version == refused {
		err = fmt.Errorf("write %q: %w", c.Key, ErrConflict)
	}
	return got, err
}
