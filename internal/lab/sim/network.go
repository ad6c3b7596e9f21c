package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wire"
)

// network holds the state of each direction between two nodes.
type network struct {
	mu    sync.Mutex
	links map[[2]peer.ID]*link
	rough bool // messages are often lost, repeated and long delayed
	sent  int

	second       int64 // on the simulated clock
	sentInSecond int
}

// maxSentPerSecond ends a run in which replicas that have diverged answer each other for ever.
const maxSentPerSecond = 50_000

// countSent reports false for a message that is part of a flood.
func (c *Cluster) countSent() bool {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	if now := time.Now().Unix(); now != c.net.second {
		c.net.second, c.net.sentInSecond = now, 0
	}
	c.net.sent++
	if c.net.sentInSecond++; c.net.sentInSecond == maxSentPerSecond {
		c.Failf("%d messages were sent in one second", maxSentPerSecond)
	}
	return c.net.sentInSecond < maxSentPerSecond
}

type link struct {
	dice Dice
	cut  bool
}

// route returns a link's dice, and whether it is cut.
func (c *Cluster) route(from, to peer.ID) (dice Dice, cut, rough bool) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	l := c.link(from, to)
	return l.dice, l.cut, c.net.rough
}

// link needs c.net.mu.
func (c *Cluster) link(from, to peer.ID) *link {
	key := [2]peer.ID{from, to}
	if c.net.links[key] == nil {
		c.net.links[key] = &link{dice: c.Dice("link", from, to)}
	}
	return c.net.links[key]
}

// shape sets which directions are cut, and whether the rest are rough.
func (c *Cluster) shape(rough bool, cut func(from, to peer.ID) bool) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	c.net.rough = rough
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.link(from.ID, to.ID).cut = from != to && cut(from.ID, to.ID)
		}
	}
}

// CutLink leaves two nodes unable to hear each other, and all else well.
func (c *Cluster) CutLink(a, b peer.ID) {
	c.shape(false, func(from, to peer.ID) bool { return from == a && to == b || from == b && to == a })
}

// CutOff leaves one node unable to hear or reach any other, and all else well.
func (c *Cluster) CutOff(node peer.ID) { c.CutOffAll(node) }

// CutOffAll is CutOff for several.
func (c *Cluster) CutOffAll(nodes ...peer.ID) {
	c.shape(false, func(from, to peer.ID) bool { return slices.Contains(nodes, from) || slices.Contains(nodes, to) })
}

// Severed reports whether either direction between two nodes is cut.
func (c *Cluster) Severed(a, b peer.ID) bool {
	_, there, _ := c.route(a, b)
	_, back, _ := c.route(b, a)
	return there || back
}

// MessagesSent counts the groups' messages so far.
func (c *Cluster) MessagesSent() int {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	return c.net.sent
}

func latency(dice Dice) time.Duration { return dice.Between(50*time.Microsecond, 2*time.Millisecond) }

// Send implements group.Transport. Messages overtake each other, and may reach a later process.
func (p *Process) Send(to peer.ID, _ group.ID, payload []byte) {
	c := p.cluster
	if !c.countSent() {
		return
	}
	dice, cut, rough := c.route(p.ID, to)
	copies := 1
	switch {
	case cut || p.Ctx.Err() != nil || rough && dice.Chance(0.15):
		copies = 0
	case rough && dice.Chance(0.15):
		copies = 2
	}
	for range copies {
		delay := latency(dice)
		if rough && dice.Chance(0.1) {
			delay = dice.Between(0, Pick(dice, []time.Duration{50 * time.Millisecond, time.Second, 10 * time.Second}))
		}
		c.schedule(p.Node, 0, func() {
			c.schedule(c.Node(to), delay, func() {
				if receiver := c.Node(to).Process(); receiver != nil {
					c.noteMessage(p.ID, to, payload)
					receiver.Groups.Receive(p.ID, payload)
				}
			})
		})
	}
}

// noteMessage puts a delivery in the trace. Without one, its time still shapes all that follows.
func (c *Cluster) noteMessage(from, to peer.ID, payload []byte) {
	if c.trace == nil {
		return
	}
	if m, err := wire.Decode(payload); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		fmt.Fprintf(c.trace, "%12.6f %d>%d %s kind %d round %d term %d commit %d last %d %v %+v\n", time.Since(c.began).Seconds(),
			from, to, m.Group, m.Kind, m.Round, m.Term, m.Commit, m.Last.Index, describe(m.Raft), m.Status)
	}
}

func describe(m *raftpb.Message) string {
	if m == nil {
		return ""
	}
	return raft.DescribeMessage(m, func([]byte) string { return "" })
}
