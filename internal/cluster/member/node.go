package member

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/gossip"
	"tidewell/internal/engine/platform"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// Node is one member of the cluster.
type Node struct {
	ID       peer.ID `cbor:"1,keyasint"`
	Name     string  `cbor:"2,keyasint"`
	Machine  string  `cbor:"3,keyasint"`
	Zone     string  `cbor:"4,keyasint,omitempty"`
	PeerAddr string  `cbor:"5,keyasint"`
	HTTPAddr string  `cbor:"6,keyasint,omitempty"`
	APIAddr  string  `cbor:"7,keyasint,omitempty"`
	Draining bool    `cbor:"8,keyasint,omitempty"`
	// Build and Traits make up its Platform.
	Build  uint64          `cbor:"9,keyasint,omitempty"`
	Traits platform.Traits `cbor:"71,keyasint,omitzero"`
	// Addresses are its machine's, or networks that hold them, with spaces between. Its ports may be open at any of them.
	Addresses string `cbor:"15,keyasint,omitempty"`
	// Level is the highest format level that it knows.
	Level format.Level `cbor:"16,keyasint,omitempty"`
	// Slow says that its neighbours' probes take far longer with it than with each other.
	Slow bool `cbor:"17,keyasint,omitempty"`
	// Short says that its disk is short for its largest volume.
	Short bool `cbor:"18,keyasint,omitempty"`
	// Postgres has the major versions that it can run. An earlier release names none.
	Postgres app.Majors `cbor:"72,keyasint,omitempty"`
	Health   Health     `cbor:"-"`
}

// Platform returns its kernel and processor.
func (n Node) Platform() platform.Platform {
	return platform.Platform{Build: n.Build, Traits: n.Traits}
}

// RunsImagesOf reports whether it can wake what another node has saved. The reverse need not hold.
func (n Node) RunsImagesOf(other Node) bool { return n.Platform().CanRun(other.Platform()) }

// Health is what the cluster believes of a node. A node that hears itself called
// anything but Up says otherwise.
type Health uint8

// The healths, each overruling those before it.
const (
	Up      Health = iota
	Down           // its neighbours get no answer
	Retired        // not expected back: a new node has its address, or it was drained and stopped
	healthCount
)

func (h Health) String() string { return [...]string{"up", "down", "retired"}[h] }

// Load is what placement weighs. It changes too often for gossip, so it travels
// on probes and only neighbours know it.
type Load struct {
	FreeBytes int64 `cbor:"1,keyasint"`
	Replicas  int   `cbor:"2,keyasint"` // of stacks
	// Drained says that the node holds no replica of any group.
	Drained bool `cbor:"3,keyasint,omitempty"`
	// Cramped says that the node takes no new replica of a stack.
	Cramped bool `cbor:"10,keyasint,omitempty"`
	// Bytes is the room that its stacks take, and Wakes counts those that run on it or would wake there.
	Bytes int64 `cbor:"30,keyasint,omitempty"`
	Wakes int   `cbor:"31,keyasint,omitempty"`
	// Cores are its machine's. They are named once Bytes and Wakes are known.
	Cores int `cbor:"32,keyasint,omitempty"`
	// DiskBytes is the size of its disk.
	DiskBytes int64 `cbor:"33,keyasint,omitempty"`
	// Unwritable says that its disk refuses writes, and not for lack of room.
	Unwritable bool `cbor:"34,keyasint,omitempty"`
}

// IsWeighed is false for a node that has just started, or is of an earlier release.
func (l Load) IsWeighed() bool { return l.Cores > 0 && l.FreeBytes > 0 }

// record is a node's row in the gossip table. Only the node itself raises the
// incarnation; anyone may worsen the health within one.
type record struct {
	Node
	// Started is the disk's counter at the node's last start.
	Started uint64 `cbor:"20,keyasint"`
	// Seedless marks a node that knows of no other seed, and so could be made to found a second cluster if it lost its disk.
	Seedless bool `cbor:"21,keyasint,omitempty"`
	// RetiredDay is the Unix day on which it was retired, if it is.
	RetiredDay int64 `cbor:"22,keyasint,omitempty"`

	incarnation uint64
}

const nodeKeyPrefix = "node/"

func (r record) entry() gossip.Entry {
	value, _ := cbor.Marshal(r) // strings, numbers and flags always encode
	return gossip.Entry{
		Key:     nodeKeyPrefix + r.ID.String(),
		Version: r.incarnation*uint64(healthCount) + uint64(r.Health),
		Value:   value,
	}
}

func decodeRecord(e gossip.Entry) (r record, ok bool) {
	if cbor.Unmarshal(e.Value, &r) != nil || r.ID == 0 {
		return record{}, false
	}
	r.incarnation, r.Health = e.Version/uint64(healthCount), Health(e.Version%uint64(healthCount))
	return r, true
}

// OnUp has fn called whenever a node is listed as up anew. It must not block, nor use the list.
func (l *List) OnUp(fn func(peer.ID)) {
	l.Gossip.Observe(nodeKeyPrefix, func(e gossip.Entry) {
		if r, ok := decodeRecord(e); ok && r.Health == Up {
			fn(r.ID)
		}
	})
}

// announce publishes this node's record unless the table has it as it is.
func (l *List) announce() {
	l.announceMu.Lock()
	defer l.announceMu.Unlock()
	listed, _ := l.record(l.self.ID)
	if l.isOvertaken(listed) {
		l.cancel(fmt.Errorf("%w: it started at %s", ErrTwin, listed.PeerAddr))
	} else if l.self.incarnation = listed.incarnation; l.self != listed && !l.Removed(l.selfID) {
		l.self.incarnation++
		l.Gossip.Publish(l.self.entry())
	}
}

// judgeDisk sets Short in this node's record, for the next announcement.
func (l *List) judgeDisk() {
	if l.cfg.IsShort == nil {
		return
	}
	short := l.cfg.IsShort(l.Self().Short)
	l.announceMu.Lock()
	defer l.announceMu.Unlock()
	if short != l.self.Short {
		l.self.Short = short
		l.cfg.Logger.Warn("the room on this node's disk has changed", "short", short)
	}
}

// notePostgres sets Postgres in this node's record, for the next announcement.
func (l *List) notePostgres() {
	if l.cfg.Postgres != nil {
		majors := l.cfg.Postgres()
		l.announceMu.Lock()
		defer l.announceMu.Unlock()
		l.self.Postgres = majors
	}
}

// declare publishes a worse health for another node.
func (l *List) declare(r record, health Health) {
	if r.Health = health; health == Retired {
		r.RetiredDay = today()
	}
	l.Gossip.Publish(r.entry())
}

// Retire gives up on a node, so that its replicas are replaced at once. If it
// comes back after all, it says so and is a member again.
func (l *List) Retire(id peer.ID) {
	if r, ok := l.record(id); ok && r.RetiredDay == 0 {
		l.declare(r, Retired)
	}
}

// retirePredecessors spares repair the wait for nodes whose place this one took.
func (l *List) retirePredecessors() {
	for _, n := range l.All() {
		if n.ID != l.selfID && n.PeerAddr == l.cfg.Advertise {
			l.Retire(n.ID)
		}
	}
}
