package sim

import (
	"time"

	"tidewell/internal/cluster/deposit"
	"tidewell/internal/cluster/peer"
)

// startup is a run of a node from before it takes part. It answers as a witness all along.
type startup struct {
	run     uint64
	safe    deposit.Safe
	heard   map[peer.ID]bool // by whether they confirm the receipt
	retries bool
}

// heardAtStart is how many of the other nodes a start needs.
func (c *Cluster) heardAtStart() int { return len(c.Nodes) / 2 }

// callWitness lets a node's safe do something, and reports whether the caller has heard that it did.
func (n *Node) callWitness(witness *Node, do func(*deposit.Safe)) bool {
	c := n.cluster
	dice, cut, rough := c.route(n.ID, witness.ID)
	c.Sleep(latency(dice))
	there := witness.startup.Load()
	if witness == n || there == nil || cut || rough && dice.Chance(0.15) {
		return false
	}
	do(&there.safe)
	_, cut, _ = c.route(witness.ID, n.ID)
	return !cut && (!rough || !dice.Chance(0.15))
}

// Stop is Kill in good order: the node deposits its marks. With cutShort it dies before it has saved the receipt.
func (n *Node) Stop(cutShort bool) {
	p := n.Process()
	if Kill(n); p == nil || !n.cluster.Deposits {
		return
	}
	c := n.cluster
	receipt := deposit.Receipt{Number: n.dice.Uint64() | 1, Needed: deposit.Needed(len(c.Nodes)-1, c.heardAtStart()), Marks: p.Groups.Marks()}
	for _, witness := range c.Nodes {
		if n.callWitness(witness, func(s *deposit.Safe) { s.Keep(n.ID, receipt.Number) }) {
			receipt.Holders = append(receipt.Holders, witness.ID)
		}
	}
	if !cutShort && len(receipt.Holders) >= receipt.Needed {
		c.Notef("node %d has left its marks with %v", n.ID, receipt.Holders)
		n.receipt = &receipt
	}
}

// enter reports whether enough witnesses have heard this start. If not, the node tries again until it is killed.
func (n *Node) enter() bool {
	c := n.cluster
	n.startup.CompareAndSwap(nil, &startup{run: n.dice.Uint64() | 1, heard: map[peer.ID]bool{}})
	s, receipt := n.startup.Load(), n.receipt
	for _, witness := range c.Nodes {
		var number uint64
		if n.callWitness(witness, func(safe *deposit.Safe) { number = safe.Spend(n.ID, s.run) }) {
			s.heard[witness.ID] = receipt != nil && number == receipt.Number
		}
	}
	spent, proven := true, false
	if receipt != nil {
		spent, proven = receipt.Judge(s.heard, func(id peer.ID) bool { return c.Node(id).destroyed.Load() })
	}
	if n.startup.Load() != s {
		return false
	} else if !spent || len(s.heard) < c.heardAtStart() {
		if !s.retries {
			s.retries = true
			c.schedule(nil, time.Second, func() {
				if s.retries = false; n.startup.Load() == s {
					n.Start()
				}
			})
		}
		return false
	}
	if n.receipt = nil; proven {
		c.Notef("node %d has its marks back", n.ID)
		for key, mark := range receipt.Marks {
			_ = n.marks.Put(key, mark) // it has no file
		}
	}
	return true
}
