package directory

import (
	"context"
	"errors"
	"slices"

	"tidewell/internal/peer"
)

// Tend visits the entries with the prefix that this node is to look after: those of the shards in which it is the first
// voter that is up. It reads its own copies, which may be behind. While gossip differs, an entry may have two such nodes or none.
func (d *Directory) Tend(ctx context.Context, prefix string, visit func(Entry)) (err error) {
	self := d.members.Peers.Self()
	for shard := range Shard(Shards) {
		voters := d.Voters(shard)
		if first := slices.IndexFunc(voters, func(id peer.ID) bool { return d.rank(id) < absent }); first < 0 || voters[first] != self {
			continue
		}
		for next := (&scan{Prefix: prefix, Limit: maxScanEntries}); next != nil; {
			r, failure := d.server.serve(ctx, self, request{Shard: shard, Scan: next, AnyCopy: true})
			err = errors.Join(err, failure)
			for _, entry := range r.Entries {
				visit(entry)
				next.After = entry.Key
			}
			if !r.More {
				next = nil
			}
		}
	}
	return err
}
