package sim

import (
	"slices"
	"syscall"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

var allOps = []string{"open", "create", "mkdir", "list", "rename", "swap", "remove", "syncdir", "write", "sync"}

// Torment injects one random fault after another for d, or until a promise is broken, and leaves them in place.
// If damageable is not empty, it also damages that group's replicas, one at a time.
func (c *Cluster) Torment(d time.Duration, damageable group.ID) {
	dice := c.Dice("faults")
	faults := []func(n *Node){
		func(n *Node) { c.Notef("network heals"); c.shape(false, func(_, _ peer.ID) bool { return false }) },
		func(n *Node) { c.Notef("network is rough"); c.shape(true, func(_, _ peer.ID) bool { return false }) },
		func(n *Node) {
			c.Notef("node %d is cut off", n.ID)
			c.shape(dice.Chance(0.3), func(from, to peer.ID) bool { return from == n.ID || to == n.ID })
		},
		func(*Node) {
			c.Notef("random links are cut, one way")
			c.shape(dice.Chance(0.3), func(_, _ peer.ID) bool { return dice.Chance(0.25) })
		},
		func(n *Node) { Kill(n) },
		func(n *Node) { LosePower(n) },
		func(*Node) { c.Notef("all lose power"); LosePower(c.Nodes...); c.startAll() },
		func(n *Node) { c.Notef("node %d is paused", n.ID); n.Pause(dice.Between(0, 5*time.Second)) },
		func(n *Node) {
			fault := Pick(dice, []diskFault{
				{ops: []string{"sync"}, latency: 400 * time.Millisecond, chance: 1},
				fullDisk,
				{ops: allOps, err: syscall.EIO, chance: 0.05},
			})
			c.Notef("disk of node %d: %+v", n.ID, fault)
			n.diskFault.Store(&fault)
		},
		func(*Node) { c.Notef("disks heal"); c.healDisks() },
		func(*Node) { c.Heal() },
		func(n *Node) { c.damage(n, damageable, dice) },
	}
	// Each seed has its own mix, so that some runs go deep into a few kinds of fault.
	mix := slices.DeleteFunc(slices.Clone(faults), func(func(*Node)) bool { return dice.Chance(0.3) })
	mix = append(mix, func(*Node) { c.Heal() }, func(*Node) { c.startAll() })
	gap := Pick(dice, []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second})
	for end := time.Now().Add(d); time.Now().Before(end) && !c.Failed(); c.Sleep(dice.Between(0, gap)) {
		Pick(dice, mix)(Pick(dice, c.Nodes))
	}
}

// damage spoils a node's replica, but only while the group has three sound ones.
func (c *Cluster) damage(n *Node, id group.ID, dice Dice) {
	if id == "" || !c.sound(id, n.ID) {
		return
	}
	if p := n.Process(); p != nil && dice.Chance(0.3) {
		c.Notef("machine on node %d is damaged", n.ID)
		p.Groups.Damaged(id)
		c.Sleep(time.Second)
		return
	}
	// After a power loss, damage to the last write must not pass for a torn one.
	Pick(dice, []func(...*Node){Kill, LosePower})(n)
	if c.sound(id, n.ID) {
		c.Notef("log on node %d is damaged", n.ID)
		if err := n.damageLog(id, dice); err != nil {
			c.Failf("damage the log: %v", err)
		}
	}
	n.Start()
}

func (c *Cluster) sound(id group.ID, member peer.ID) bool {
	own, err := c.Node(member).StoredLog(id)
	if err != nil || len(own.Members.Voters) != 3 || !own.Members.Votes(member) {
		return false
	}
	for _, voter := range own.Members.Voters {
		log, err := c.Node(voter).StoredLog(id)
		p := c.Node(voter).Process()
		if err != nil || log.Members.Index != own.Members.Index || log.Members.Joint() {
			return false
		}
		if p == nil && voter != member || p != nil && p.Groups.Stats().Damaged > 0 || c.Node(voter).markedDamaged(id) {
			return false
		}
	}
	return true
}

func (c *Cluster) healDisks() {
	for _, n := range c.Nodes {
		n.diskFault.Store(nil)
	}
}

func (c *Cluster) startAll() {
	for _, n := range c.Nodes {
		n.Start()
	}
}

// Heal ends every fault, and starts the nodes that are down.
func (c *Cluster) Heal() {
	c.Notef("all heals")
	c.shape(false, func(_, _ peer.ID) bool { return false })
	c.healDisks()
	c.startAll()
}
