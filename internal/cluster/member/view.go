package member

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/gossip"
	"tidewell/internal/engine/platform"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// view is the gossip table's nodes, decoded, and what probes have added to it.
type view struct {
	selfID  peer.ID
	changed chan struct{} // wakes the probe loop

	mu         sync.RWMutex
	members    map[peer.ID]*member
	ring       []*member // not retired, sorted by ID
	perMachine map[string]int
	heardAt    map[peer.ID]string // addresses learned first hand, ahead of gossip
	removed    map[peer.ID]bool
	strays     map[peer.ID]bool // retired and seedless
	generation uint64
	onChange   func()
	mates      []peer.ID
	near       *neighbourhood // nil when it must be worked out again
}

type member struct {
	record
	downSince time.Time // when this node first heard that it was not up
	load      Load
	probed    time.Time // when a probe last got through, in either direction
	misses    int       // this node's own probes, in a row
}

func newView(self peer.ID) *view {
	return &view{
		selfID: self, changed: make(chan struct{}, 1),
		members: map[peer.ID]*member{}, perMachine: map[string]int{}, heardAt: map[peer.ID]string{},
		removed: map[peer.ID]bool{}, strays: map[peer.ID]bool{},
	}
}

func (v *view) apply(e gossip.Entry) {
	r, ok := decodeRecord(e)
	v.mu.Lock()
	defer v.mu.Unlock()
	if ok {
		v.list(r)
	} else if e.Value == nil {
		v.forget(e.Key)
	}
}

// list needs v.mu.
func (v *view) list(r record) {
	if v.removed[r.ID] {
		r.Health = Retired
	}
	m := v.members[r.ID]
	if m == nil {
		m = new(member)
		v.members[r.ID] = m
	}
	at, onRing := v.ringIndex(r.ID)
	if onRing {
		if v.perMachine[m.Machine]--; v.perMachine[m.Machine] == 0 {
			delete(v.perMachine, m.Machine)
		}
	}
	switch {
	case r.Health == Retired && onRing:
		v.ring = slices.Delete(v.ring, at, at+1)
	case r.Health != Retired && !onRing:
		v.ring = slices.Insert(v.ring, at, m)
	}
	if r.Health != Retired {
		v.perMachine[r.Machine]++
	}
	if delete(v.strays, r.ID); r.Health == Retired && r.Seedless {
		v.strays[r.ID] = true
	}
	if r.Health == Up {
		m.downSince, m.misses = time.Time{}, 0
	} else if m.downSince.IsZero() {
		m.downSince = time.Now()
	}
	if r.PeerAddr != m.PeerAddr && m.PeerAddr != "" || r.PeerAddr == v.heardAt[r.ID] {
		delete(v.heardAt, r.ID)
	}
	m.record, v.near = r, nil
	v.generation++
	if v.onChange != nil {
		v.onChange()
	}
	v.wakeProbes()
}

func (v *view) wakeProbes() { wait.Notify(v.changed) }

// ringIndex needs v.mu.
func (v *view) ringIndex(id peer.ID) (int, bool) {
	return slices.BinarySearchFunc(v.ring, id, func(m *member, id peer.ID) int { return cmp.Compare(m.ID, id) })
}

// node adds this node's own experience to what gossip says.
func (m *member) node() Node {
	n := m.Node
	if n.Health == Up && m.misses >= missesUntilDown {
		n.Health = Down
	}
	return n
}

// Get returns a node, also a retired one.
func (v *view) Get(id peer.ID) (Node, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if m := v.members[id]; m != nil {
		return m.node(), true
	}
	return Node{}, false
}

// PlatformOf returns a node's platform, or zero if that is not known.
func (v *view) PlatformOf(id peer.ID) platform.Platform { return v.firstHand(id).Platform() }

// MajorsOf returns the versions of PostgreSQL that a node has announced.
func (v *view) MajorsOf(id peer.ID) app.Majors { return v.firstHand(id).Postgres }

// LevelOf returns the format level that a node has announced, or the oldest.
func (v *view) LevelOf(id peer.ID) format.Level { return max(v.firstHand(id).Level, format.Oldest) }

// Name returns a node's name, or its ID as text if it is unknown. A retired node's
// name is marked, as its successor usually has the same.
func (v *view) Name(id peer.ID) string {
	n, ok := v.Get(id)
	switch {
	case !ok:
		return id.String()
	case n.Health == Retired:
		return n.Name + "(retired)"
	}
	return n.Name
}

// ByName returns the healthiest node of that name that is not retired.
func (v *view) ByName(name string) (Node, bool) {
	all := v.All()
	if i := slices.IndexFunc(all, func(n Node) bool { return n.Name == name }); i >= 0 {
		return all[i], true
	}
	return Node{}, false
}

// All returns the nodes that are not retired, sorted by name.
func (v *view) All() []Node {
	v.mu.RLock()
	all := make([]Node, len(v.ring))
	for i, m := range v.ring {
		all[i] = m.node()
	}
	v.mu.RUnlock()
	slices.SortFunc(all, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Health, b.Health), cmp.Compare(a.ID, b.ID))
	})
	return all
}

// Count returns the number of nodes that are not retired.
func (v *view) Count() int {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.ring)
}

// Sharers returns the number of nodes on this one's machine, itself included.
func (v *view) Sharers() int { return v.SharersOf(v.selfID) }

// SharersOf is Sharers for any node.
func (v *view) SharersOf(id peer.ID) int {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return max(1, v.perMachine[v.known(id).Machine])
}

// Random returns any node that is not retired, each as likely as the next.
func (v *view) Random() Node {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if len(v.ring) == 0 {
		return Node{Health: Retired}
	}
	return v.ring[rand.N(len(v.ring))].node()
}

// Generation rises whenever gossip changes the list.
func (v *view) Generation() uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.generation
}

// OnChange sets a function to call whenever Generation rises. It must not block or use the list.
func (v *view) OnChange(fn func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.onChange = fn
}

// Lost reports whether gossip has had a node down for at least patience, or retired.
func (v *view) Lost(id peer.ID, patience time.Duration) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	m := v.members[id]
	return v.removed[id] || m != nil && (m.Health == Retired || m.Health == Down && time.Since(m.downSince) >= patience)
}

// AwayFor returns how long gossip has had a node down or retired.
func (v *view) AwayFor(id peer.ID) time.Duration {
	if since := v.firstHand(id).downSince; !since.IsZero() {
		return time.Since(since)
	}
	return 0
}

func (v *view) record(id peer.ID) (record, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if m := v.members[id]; m != nil {
		return m.record, true
	}
	return record{}, false
}

func (v *view) address(id peer.ID) string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.removed[id] {
		return ""
	}
	if m := v.members[id]; m != nil {
		return cmp.Or(v.heardAt[id], m.PeerAddr)
	}
	return v.heardAt[id]
}

// learnAddress lets nodes find each other when all have restarted on new addresses.
func (v *view) learnAddress(id peer.ID, addr string) {
	if v.address(id) != addr {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.heardAt[id] = addr
	}
}

// moved returns the addresses that differ from the listed ones.
func (v *view) moved() map[peer.ID]string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	addrs := maps.Clone(v.heardAt)
	maps.DeleteFunc(addrs, func(id peer.ID, _ string) bool { return v.members[id] == nil })
	return addrs
}

// noteProbe records an answer, or a miss if load is nil. It returns the misses in a row.
func (v *view) noteProbe(id peer.ID, load *Load) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	m := v.members[id]
	switch {
	case m == nil:
		return 0
	case load == nil:
		m.misses++
	default:
		m.misses, m.load, m.probed = 0, *load, time.Now()
	}
	return m.misses
}

// firstHand returns a copy of what is known of a listed node.
func (v *view) firstHand(id peer.ID) member {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.known(id)
}

// known needs v.mu. A node may have been forgotten since it was a neighbour.
func (v *view) known(id peer.ID) member {
	if m := v.members[id]; m != nil {
		return *m
	}
	return member{record: record{Node: Node{ID: id, Health: Retired}}}
}
