package member

import (
	"maps"
	"slices"
	"time"

	"tidewell/internal/peer"
)

// Each zone's nodes also stand on a ring of their own, evenly spaced, in the order of their IDs. A node's
// partners in placement, its mates, are those beside it and across from it. So every node is the mate of as
// many others, however the random IDs fell. See journal/design/even-placement.md.
const (
	// sideZones is how many zones on each side of its own, by name, a node has mates in.
	sideZones = 2
	// Every join turns the rings a little, and a new mate costs a connection. So while nodes
	// crowd in, the mates are chosen only once in this time for each that is listed.
	rematchPerNode = 10 * time.Millisecond
)

// Mates returns a node's mates, itself included, from all nodes in the order of their IDs.
func Mates(self Node, nodes []Node) (mates []peer.ID) {
	rings := map[string][]peer.ID{}
	for _, n := range nodes {
		rings[n.Zone] = append(rings[n.Zone], n.ID)
	}
	rank, listed := slices.BinarySearch(rings[self.Zone], self.ID)
	if !listed {
		return nil
	}
	zones := slices.Sorted(maps.Keys(rings))
	side := max(1, sideNeighbours/len(zones))
	for _, zone := range around(zones, slices.Index(zones, self.Zone), sideZones) {
		across := (2*rank + 1) * len(rings[zone]) / (2 * len(rings[self.Zone]))
		mates = append(mates, around(rings[zone], across, side)...)
	}
	return mates
}

// around returns the item at a place on a ring, and up to side more in each direction.
func around[T any](ring []T, at, side int) (items []T) {
	for i := range min(2*side+1, len(ring)) {
		items = append(items, ring[(at-side+i+side*len(ring))%len(ring)])
	}
	return items
}

// rematch follows changes in the list.
func (p *prober) rematch() {
	generation, count := p.Generation(), p.Count()
	if generation == p.matchedGeneration || time.Since(p.matched) < min(time.Duration(count)*rematchPerNode, p.cfg.ProbeGap*farGaps) {
		return
	}
	p.matchedGeneration, p.matched = generation, time.Now()
	mates := Mates(p.firstHand(p.selfID).Node, p.From(0, count))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mates, p.near = mates, nil
}
