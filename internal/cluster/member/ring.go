package member

import (
	"context"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell/internal/peer"
)

const (
	// sideNeighbours is how many nodes on each side of the ring are neighbours.
	sideNeighbours = 4
	// Up to reach nodes further on each side are searched for other failure
	// domains, until the neighbours span wantedDomains zones and machines, and
	// those that could run this node's images as many zones.
	reach         = 32
	wantedDomains = 4
	// shortcuts across the ring give gossip a logarithmic diameter, and replicas a way to far nodes of their zone.
	shortcuts = 3
)

// neighbourhood is the bounded set of nodes that one node keeps in touch with.
type neighbourhood struct {
	near     []peer.ID // up: probed, witnesses of the counter, and placement's second choice
	mates    []peer.ID // see Mates
	partners []peer.ID // up: told the news
	absent   []peer.ID // down, but would be near: probed so that a partition heals
	strays   []string  // see strayAddresses
}

// walk yields each node once, from a point on the ring, clockwise for step 1 and
// the other way for -1. It needs v.mu.
func (v *view) walk(point peer.ID, step int) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		at, _ := v.ringIndex(point)
		at += min(step, 0)
		for i, n := 0, len(v.ring); i < n && yield(v.ring[(at+i*step+n)%n]); i++ {
		}
	}
}

// othersFrom needs v.mu.
func (v *view) othersFrom(point peer.ID, step, limit int, onlyUp bool) (found []*member) {
	for m := range v.walk(point, step) {
		if m.ID != v.selfID && (m.Health == Up || !onlyUp) {
			if found = append(found, m); len(found) == limit {
				break
			}
		}
	}
	return found
}

func (v *view) neighbourhood() *neighbourhood {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.near != nil {
		return v.near
	}
	n := &neighbourhood{strays: v.strayAddresses()}
	zones, machines := map[string]bool{}, map[string]bool{}
	self, alikeZones := v.known(v.selfID), map[string]bool{}
	alike := func(m *member) bool { return m.RunsImagesOf(self.Node) && m.Machine != self.Machine }
	addNear := func(m *member) {
		n.near = appendNew(n.near, m.ID)
		if !m.Draining {
			zones[m.Zone], machines[m.Machine] = true, true
			if alike(m) {
				alikeZones[m.Zone] = true
			}
		}
	}
	var further []*member
	for _, step := range []int{1, -1} {
		for i, m := range v.othersFrom(v.selfID, step, reach, true) {
			if i == 0 {
				n.partners = appendNew(n.partners, m.ID)
			}
			if i < sideNeighbours {
				addNear(m)
			} else if !m.Draining {
				further = append(further, m)
			}
		}
		for _, m := range v.othersFrom(v.selfID, step, sideNeighbours, false) {
			if m.Health == Down {
				n.absent = appendNew(n.absent, m.ID)
			}
		}
	}
	for _, m := range further {
		if widens(zones, m.Zone) || widens(machines, m.Machine) || alike(m) && widens(alikeZones, m.Zone) {
			addNear(m)
		}
	}
	for i := range uint64(shortcuts) {
		if far := v.othersFrom(Point(v.selfID.String(), i), 1, reach, true); len(far) > 0 {
			inZone := slices.IndexFunc(far, func(m *member) bool { return m.Zone == self.Zone })
			n.partners = appendNew(n.partners, far[max(inZone, 0)].ID)
		}
	}
	n.mates = slices.DeleteFunc(slices.Clone(v.mates), func(id peer.ID) bool { return id == v.selfID || v.known(id).Health != Up })
	v.near = n
	return n
}

func widens(domains map[string]bool, domain string) bool {
	return !domains[domain] && len(domains) < wantedDomains
}

func (v *view) gossipPartners() []peer.ID { return v.neighbourhood().partners }

// all returns every node that is probed.
func (n *neighbourhood) all() []peer.ID {
	return appendNew(slices.Concat(n.near, n.absent), slices.Concat(n.partners, n.mates)...)
}

func appendNew(ids []peer.ID, more ...peer.ID) []peer.ID {
	for _, id := range more {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Point returns the place on the ring that a name and a number hash to.
func Point(name string, number uint64) peer.ID {
	return peer.ID(xxh3.HashStringSeed(name, number) >> 1)
}

// From returns up to limit nodes clockwise from a point on the ring, with the
// health that gossip gives them, so that all nodes come to the same answer.
func (v *view) From(point peer.ID, limit int) (nodes []Node) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for m := range v.walk(point, 1) {
		if nodes = append(nodes, m.Node); len(nodes) == limit {
			break
		}
	}
	return nodes
}

// Neighbour is a node whose load and health are known first hand.
type Neighbour struct {
	Node
	Load
	// Sharers is the number of nodes on its machine, itself included.
	Sharers int
	// Mate says that it is among Mates, so that a stack on several of those finds their connections open.
	Mate bool
}

// FreeShare is the node's part of its machine's free space.
func (n Neighbour) FreeShare() float64 { return float64(n.FreeBytes) / float64(max(n.Sharers, 1)) }

// Near returns the other nodes that are near this one. The caller must not change the list.
func (l *List) Near() []peer.ID { return l.neighbourhood().near }

// Neighbours returns this node, those near it and its mates. One that missed its last probe is Down.
func (l *List) Neighbours() []Neighbour {
	n := l.neighbourhood()
	return l.describe(appendNew(slices.Concat([]peer.ID{l.selfID}, n.near, n.absent), n.mates...))
}

// Acquaintances returns Neighbours and the few far nodes that this one also probes.
func (l *List) Acquaintances() []Neighbour {
	return l.describe(append([]peer.ID{l.selfID}, l.neighbourhood().all()...))
}

// LoadOf returns what another node last reported. It is zero for one that this node does not probe.
func (l *List) LoadOf(id peer.ID) Load { return l.firstHand(id).load }

// Refresh asks a node for its load ahead of the next probe.
func (l *List) Refresh(ctx context.Context, id peer.ID) {
	if load := l.AskLoad(ctx, id); load != nil {
		l.noteProbe(id, load)
	}
}

// AskLoad returns a node's load as it is now, or nil if it is silent or starting.
func (l *List) AskLoad(ctx context.Context, id peer.ID) *Load {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	theirs, _ := peer.CallDirect[status](ctx, l.Peers, id, probeCall, l.statusFor(id))
	return theirs.Load
}

func (l *List) describe(ids []peer.ID) []Neighbour {
	own := l.cfg.Load()
	l.mu.RLock()
	defer l.mu.RUnlock()
	neighbours := make([]Neighbour, len(ids))
	for i, id := range ids {
		m := l.known(id)
		n := Neighbour{Node: m.Node, Load: m.load, Sharers: l.perMachine[m.Machine], Mate: slices.Contains(l.mates, id)}
		if id == l.selfID {
			n.Health, n.Load = Up, own
		} else if m.misses > 0 {
			n.Health = max(n.Health, Down)
		}
		neighbours[i] = n
	}
	return neighbours
}
