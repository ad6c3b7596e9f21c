package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

// The figures are from journal/design/even-placement.md.
const (
	// tolerance is how much lighter than a node another may be, before it is given replicas.
	tolerance = 0.1
	// Nor is any moved for a difference of so few replicas or wakes, or of so little of a disk.
	slackCount     = 12
	slackDiskShare = 0.01
	mostSlackBytes = 1 << 30
	// A shared disk counts for at most so many times its free space, since other data may fill it.
	mostSizeByFree = 2
	// Images leave a disk that still has room only if so many of their size could.
	imageFactor = 2
	// blur keeps the nodes that go by one report from all choosing the same lightest node.
	blur = 0.3
)

// Weight is what one replica adds to its node's load.
type Weight struct {
	Bytes int64 `cbor:"1,keyasint"`
	// Wakes is one if the stack runs here, or its next wake would.
	Wakes int `cbor:"2,keyasint"`
	// HasImages says that the bytes include images, which a move would have to copy.
	HasImages bool `cbor:"3,keyasint"`
}

// The measures of load.
const (
	replicas = iota // also those that are empty yet
	bytes
	wakes
	measures
)

// gauge is one measure of one node.
type gauge struct{ held, capacity, slack float64 }

func (g gauge) level() float64 { return g.held / g.capacity }

func sharesDisk(n member.Neighbour) bool { return n.Sharers > 1 && n.DiskBytes > 0 }

// gauges sets replicas and bytes against the node's share of its disk, and wakes against that of its cores.
func gauges(n member.Neighbour) [measures]gauge {
	disk := max(n.FreeShare()+float64(n.Bytes), 1)
	share := disk
	if sharesDisk(n) { // else a node's share would grow with what it holds, and each move would call for more
		disk = float64(n.DiskBytes)
		share = min(disk, mostSizeByFree*float64(max(n.FreeBytes, 1))) / float64(n.Sharers)
	}
	return [measures]gauge{
		replicas: {float64(n.Replicas), share, slackCount},
		bytes:    {float64(n.Bytes), share, min(slackDiskShare*disk, mostSlackBytes)},
		wakes:    {float64(n.Wakes), float64(max(n.Cores, 1)) / float64(max(n.Sharers, 1)), slackCount},
	}
}

// ByLoad orders nodes for a new replica: the emptiest first, give or take, and mates before others that are no emptier.
func ByLoad(neighbours []member.Neighbour) []member.Node {
	return lightestBy(neighbours, replicas, bytes)
}

func lightestBy(neighbours []member.Neighbour, measured ...int) []member.Node {
	keys := map[peer.ID]float64{}
	for _, m := range measured {
		isKnown := func(n member.Neighbour) bool { return n.FreeBytes > 0 && (m == replicas || n.IsWeighed()) }
		var levels, slacks, known float64
		for _, n := range neighbours {
			if g := gauges(n)[m]; isKnown(n) {
				levels, slacks, known = levels+g.level(), slacks+g.slack/g.capacity, known+1
			}
		}
		for _, n := range neighbours {
			if isKnown(n) { // with the slack, so that next to nothing counts for little
				keys[n.ID] += (gauges(n)[m].level()*known + slacks) / (levels + slacks)
			} else {
				keys[n.ID]++ // as if it were average
			}
		}
	}
	nodes := make([]member.Node, len(neighbours))
	for i, n := range neighbours {
		nodes[i] = n.Node
		if keys[n.ID] *= 1 + blur*rand.Float64(); !n.Mate {
			keys[n.ID] *= 1 + blur
		}
	}
	slices.SortFunc(nodes, func(a, b member.Node) int { return cmp.Compare(keys[a.ID], keys[b.ID]) })
	return nodes
}

func exceeds(from, to gauge) bool {
	return from.level()-to.level() > max(tolerance*from.level(), from.slack/from.capacity, to.slack/to.capacity)
}

// Lighter returns the nodes that the first one exceeds in some measure, and that could take its replicas.
// None is of an earlier release.
func Lighter(nodes []member.Neighbour) (targets []member.Neighbour) {
	self := nodes[0]
	for _, n := range nodes[1:] {
		from, to := gauges(self), gauges(n)
		if self.IsWeighed() && n.IsWeighed() && n.Health == member.Up && !n.Draining && !n.Cramped && n.Level >= self.Level &&
			(exceeds(from[replicas], to[replicas]) || exceeds(from[bytes], to[bytes]) || exceeds(from[wakes], to[wakes])) {
			targets = append(targets, n)
		}
	}
	return targets
}

// Relief says how much more even two nodes become if a replica moves. It is zero unless the move narrows
// a difference that is past the tolerance without reversing it, and lowers the sum of the squares of all their levels.
// So moves come to an end, even if a replica weighs a little more or less on its new node.
func Relief(from, to member.Neighbour, w Weight) (relief float64) {
	if from.Machine != to.Machine { // a shared disk is judged by the size that it will seem to have, or the replica would move back
		from.FreeBytes += sharedBytes(from, w)
		to.FreeBytes -= sharedBytes(to, w)
	}
	giver, taker, isNeeded := gauges(from), gauges(to), false
	for m, moved := range [measures]float64{replicas: 1, bytes: float64(w.Bytes), wakes: float64(w.Wakes)} {
		a, b := giver[m], taker[m]
		fall := moved * (2*(a.level()-b.level()) - moved/a.capacity - moved/b.capacity)
		both := a.held + a.slack + b.held + b.slack
		relief += fall * (a.capacity + b.capacity) / (both * both)
		if m == bytes && w.HasImages && !from.Cramped {
			moved *= imageFactor
		}
		isNeeded = isNeeded || moved > 0 && exceeds(a, b) && (a.held-moved)/a.capacity >= (b.held+moved)/b.capacity
	}
	if !isNeeded {
		return 0
	}
	return max(relief, 0)
}

func sharedBytes(n member.Neighbour, w Weight) int64 {
	if sharesDisk(n) {
		return w.Bytes
	}
	return 0
}

// Shed returns the node that a replica had best move to, among the lighter ones that may take it. The relief is zero if there is none.
func Shed(self member.Neighbour, lighter []member.Neighbour, w Weight, mayTake func(member.Node) bool) (to peer.ID, relief float64) {
	for _, n := range lighter {
		if r := Relief(self, n, w); r > relief && mayTake(n.Node) {
			to, relief = n.ID, r
		}
	}
	return to, relief
}
