package directory

import (
	"time"

	"tidewell/internal/wait"
)

const keepGap = 10 * time.Second

// KeepInTouch holds a connection open to the replica of each shard that this node asks for hints, until the node stops.
// A hint then takes one round trip, where a new connection would make it three.
func (d *Directory) KeepInTouch() {
	for wait.For(d.members.Context(), keepGap) {
		for shard := range Shard(Shards) {
			if order := d.askOrder(request{Shard: shard, AnyCopy: true}); len(order) > 0 && d.rank(order[0]) < absent {
				d.members.Peers.Keep(order[0])
			}
		}
	}
}
