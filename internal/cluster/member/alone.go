package member

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// copyGrace is how long a copied disk that lists no neighbour listens for one.
const copyGrace = 5 * seedlessGrace

// findWitnesses looks for the cluster of a node that lists no neighbour: its list may be lost, or as old as
// its disk. It returns once some member has been met, or all that this node knows says that it is alone.
func (l *List) findWitnesses(ctx context.Context) error {
	grace := seedlessGrace
	if l.identity.doubted.Load() {
		grace = copyGrace
	}
	for began, retry := time.Now(), newBackoff(knockGap); len(l.witnesses()) == 0; {
		_, sightings := l.joining.get()
		silent := l.meet(ctx, slices.Concat(l.cfg.Join, sightings))
		if len(l.witnesses()) > 0 || l.Removed(l.selfID) {
			break
		}
		// One that has listed others has seen them go, and their addresses with them.
		forgotten := l.unlistedNeighbours()
		if time.Since(began) > grace && (l.knowsOthers() || len(silent) == 0 && len(forgotten) == 0) {
			break
		}
		if retry.shouldReport() {
			l.cfg.Logger.Warn("waiting to find this node's cluster; give a running node's address to --join, or the IDs of nodes that are lost for good to --remove",
				"silent_seeds", silent, "former_neighbours", fmt.Sprint(forgotten))
		}
		if !retry.wait(ctx) {
			return fmt.Errorf("find the cluster: %w", ctx.Err())
		}
	}
	return nil
}

// callSeedless stands in for the probes of a node that is still starting, so that no seedless neighbour starts alone meanwhile.
// It does not knock: a list that nobody has vouched for must not make a running cluster yield.
func (l *List) callSeedless(ctx context.Context) {
	for due := time.Now(); wait.For(ctx, time.Until(due)); {
		due = time.Now().Add(knockGap)
		n := l.neighbourhood()
		addrs := slices.Clone(n.strays)
		for _, id := range n.all() {
			if l.firstHand(id).Seedless {
				addrs = append(addrs, l.address(id))
			}
		}
		calling, cancel := context.WithTimeout(ctx, seedlessGrace/2)
		l.greetAll(calling, addrs)
		cancel()
	}
}

// meet greets the addresses, takes the lists of the members among them, and returns those that were silent.
func (l *List) meet(ctx context.Context, addrs []string) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for i, reply := range l.greetAll(ctx, addrs) {
		if reply.ID == 0 {
			silent = append(silent, addrs[i])
		} else if reply.ID != l.selfID && reply.Cluster == l.identity.get().Cluster {
			l.joining.addMet(reply.ID, addrs[i])
			_ = l.Gossip.Reconcile(ctx, reply.ID) // it can be a witness without that
		}
	}
	return silent
}

// greetAll returns a zero greeting for each address that does not answer.
func (l *List) greetAll(ctx context.Context, addrs []string) []greeting {
	replies := make([]greeting, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() { replies[i], _ = l.greet(ctx, addr) })
	}
	calls.Wait()
	return replies
}

// witnesses returns the neighbours or, failing those, the members that this node has met since it started.
func (l *List) witnesses() []peer.ID {
	if n := l.neighbourhood(); len(n.near)+len(n.absent) > 0 {
		return slices.Concat(n.near, n.absent)
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(l.joining.getMet())), l.Removed)
}

// unlistedNeighbours returns the nodes whose counters this one remembers, if it has lost its list.
func (l *List) unlistedNeighbours() []peer.ID {
	if _, listed := l.record(l.selfID); listed {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.identity.get().Witnessed)), l.Removed)
}

func (v *view) knowsOthers() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.members) > 1 || len(v.removed) > 0 && v.members[v.selfID] != nil
}

// introduce exchanges lists with the members that were met, which may have lost theirs too.
func (l *List) introduce() {
	for id, addr := range l.joining.getMet() {
		l.learnAddress(id, addr)
		l.loops.Go(func() {
			for retry := newBackoff(l.cfg.ProbeGap); !l.isListed(id) && retry.wait(l.ctx); {
				ctx, cancel := context.WithTimeout(l.ctx, callTimeout)
				_ = l.Gossip.Reconcile(ctx, id)
				cancel()
			}
		})
	}
}

func (l *List) isListed(id peer.ID) bool {
	_, listed := l.record(id)
	return listed || l.Removed(id)
}
