package directory

import (
	"context"
	"math/bits"

	"tidewell/internal/format"
	"tidewell/internal/peer"
)

const (
	gatewayCall = "directory.gateway"
	// directBelow is the size of cluster up to which every node calls the shards' leaders itself.
	directBelow = 64
)

// ask takes a request that needs a leader through this node's gateway, if it has one that
// answers. So a leader hears from the square root of the nodes, and a node keeps one
// connection warm where it would open one to each leader. A gateway of an earlier release gets no changes, as it would drop their level.
func (d *Directory) ask(ctx context.Context, req request) (reply, error) {
	if gateway := d.gateway(); gateway != 0 && req.needsQuorum() && (req.Change == nil || d.members.LevelOf(gateway) >= format.Five) {
		calling, cancel := context.WithCancel(ctx)
		go func() {
			d.stalls(calling, gateway, req)
			cancel()
		}()
		r, err := peer.CallDirect[reply](calling, d.members.Peers, gateway, gatewayCall, req)
		if cancel(); err == nil {
			return r, nil
		}
	}
	return d.askReplicas(ctx, req)
}

// gateway returns the first node that is up and not slow in this one's stretch of the ring, or zero for none or itself.
func (d *Directory) gateway() peer.ID {
	self, nodes := d.members.Peers.Self(), d.members.Count()
	if nodes < directBelow {
		return 0
	}
	for _, n := range d.members.From(stretchStart(self, nodes), 4) {
		if n.ID == self {
			break
		} else if d.rank(n.ID) == quick {
			return n.ID
		}
	}
	return 0
}

// stretchStart cuts the ring into about as many stretches as each has nodes. Their
// number is a power of two, so that nodes agree on it without agreeing on the count.
func stretchStart(id peer.ID, nodes int) peer.ID {
	const idBits = 63
	within := idBits - bits.Len(uint(nodes))/2
	return id >> within << within
}
