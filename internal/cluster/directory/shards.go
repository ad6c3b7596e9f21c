package directory

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/gossip"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// Shards is the number of shards. It is part of the stored format.
const Shards = 64

// Shard is a shard's number.
type Shard uint16

const (
	shardGroupPrefix = "dir-"
	shardKeyPrefix   = "shard/"
	// Each open Create repeats its question, and all of them together would keep a slow node from answering any in time.
	foundedAtOnce = 8
)

func shardOf(key string) Shard {
	if name, ok := strings.CutPrefix(key, tenureKeyPrefix); ok {
		return ShardOfName(name)
	} else if name, ok := strings.CutPrefix(key, ceilingKeyPrefix); ok {
		return ShardOfName(name)
	} else if retired, ok := strings.CutPrefix(key, retiredKeyPrefix); ok {
		return shardOf(retired)
	}
	return Shard(xxh3.HashString(key) % Shards)
}

// ShardOfKey returns the shard that holds a key.
func ShardOfKey(key string) Shard { return shardOf(key) }

// ShardOfName returns the shard that holds an app's name.
func ShardOfName(name string) Shard { return shardOf(appKeyPrefix + name) }

// Group returns the shard's group.
func (s Shard) Group() group.ID { return group.ID(shardGroupPrefix + strconv.Itoa(int(s))) }

// ShardOf returns the shard that a group is, if it is one.
func ShardOf(id group.ID) (Shard, bool) { return parseShard(string(id), shardGroupPrefix) }

func parseShard(text, prefix string) (Shard, bool) {
	digits, ok := strings.CutPrefix(text, prefix)
	if !ok {
		return 0, false
	}
	n, err := strconv.ParseUint(digits, 10, 16)
	return Shard(n), err == nil && n < Shards
}

// ShardMap says where the shards are, as far as gossip knows. An entry's version
// follows the index of the shard's membership in its own log.
type ShardMap struct {
	gossip *gossip.Gossip

	mu      sync.RWMutex
	members [Shards]group.Members

	eras [Shards]atomic.Uint64 // see Directory.Era
}

func newShardMap(g *gossip.Gossip) *ShardMap {
	m := &ShardMap{gossip: g}
	g.Observe(shardKeyPrefix, func(e gossip.Entry) {
		var voters []peer.ID
		if shard, ok := parseShard(e.Key, shardKeyPrefix); ok && cbor.Unmarshal(e.Value, &voters) == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.members[shard] = group.Members{Voters: voters, Index: e.Version}
			m.eras[shard].Add(1)
		}
	})
	return m
}

// Voters returns a shard's replicas, which the caller must not change.
func (m *ShardMap) Voters(s Shard) []peer.ID { return m.Announced(s).Voters }

// Announced is Voters, with the index of that membership.
func (m *ShardMap) Announced(s Shard) group.Members {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.members[s]
}

// Announce tells the cluster a shard's membership, unless it knows a newer one.
func (m *ShardMap) Announce(s Shard, members group.Members) {
	value, _ := cbor.Marshal(members.Voters) // numbers always encode
	m.gossip.Publish(gossip.Entry{Key: shardKeyPrefix + strconv.Itoa(int(s)), Version: members.Index, Value: value})
}

// Found creates a new cluster's shards. The map is saved before the groups are
// made, so a founder that crashed repeats each Create with the same voters.
func (d *Directory) Found(ctx context.Context, voters []peer.ID) error {
	for shard := range Shard(Shards) {
		if d.Voters(shard) == nil {
			d.Announce(shard, group.Members{Voters: voters})
		}
	}
	if err := d.members.SaveTable(); err != nil {
		return err
	}
	creates, ctx := errgroup.WithContext(ctx)
	creates.SetLimit(foundedAtOnce)
	for shard := range Shard(Shards) {
		creates.Go(func() error {
			if err := d.server.groups.Create(ctx, shard.Group(), d.Voters(shard)); err != nil {
				return fmt.Errorf("create directory shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return creates.Wait()
}
