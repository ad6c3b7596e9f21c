package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

// A burst is `fleet-share` on 48 machines, second by second: reports are old, and copies take time.
// See journal/design/evening-in-flight.md.
const (
	burstNodes, burstDiskBytes, burstMarginBytes = 48, 24 << 30, 4700 << 20
	probeSeconds, unevenSeconds                  = 12, 30
	copyBytesPerSecond                           = 60 << 20
)

// rules are what the node does around this package's choices. Each can be left out, to see its gain.
type rules struct{ weighsArrivals, awaitsCopies, asksTaker, refreshesPicked, sparesImages bool }

type burstStack struct {
	id                    app.ID
	dataBytes, imageBytes int64
	isAwake               bool
	on                    map[*burstNode]*burstReplica
	home, standby         *burstNode // the standby only while it is being made
	sleepAt, copyAt       int
	isMoving              bool
}

type burstReplica struct {
	imageBytes int64
	weight     Weight
}

type burstNode struct {
	*modelNode
	peers      []*burstNode
	reports    map[peer.ID]member.Neighbour
	stacks     []*burstStack
	promises   Promises
	declinedAt map[peer.ID]int
	unevenFor  int
	moving     *burstStack
	to         *burstNode
	movedBytes int64
}

type burstResult struct {
	emptyMoves, moves, imageMoves, cutCopies, overfills, restSeconds int
	copiedBytes, leastFreeBytes, leastFreeAtRestBytes                int64
}

type burst struct {
	rules
	burstResult
	random   *rand.Rand
	nodes    []*burstNode
	byID     map[peer.ID]*burstNode
	sleepers []*burstStack
	now      int
}

func newBurst(seed uint64, r rules) *burst {
	m := &model{random: rand.New(rand.NewPCG(seed, 0))}
	m.grow(burstNodes)
	b := &burst{rules: r, random: m.random, byID: map[peer.ID]*burstNode{}}
	b.leastFreeBytes = burstDiskBytes
	for _, n := range m.nodes {
		n.FreeBytes = burstDiskBytes
		b.byID[n.ID] = &burstNode{modelNode: n, reports: map[peer.ID]member.Neighbour{}, declinedAt: map[peer.ID]int{}}
		b.nodes = append(b.nodes, b.byID[n.ID])
	}
	for i, n := range b.nodes {
		known := slices.Concat(n.mates, n.far)
		for step := -4; step <= 4; step++ {
			known = append(known, m.nodes[(i+step+burstNodes)%burstNodes])
		}
		for _, other := range known {
			if other != n.modelNode && !slices.Contains(n.peers, b.byID[other.ID]) {
				n.peers = append(n.peers, b.byID[other.ID])
				n.hear(b.byID[other.ID])
			}
		}
		n.promises.Arrived = func(id app.ID) (Weight, bool) {
			if at := slices.IndexFunc(n.stacks, func(s *burstStack) bool { return s.id == id }); at >= 0 {
				return n.stacks[at].on[n].weight, true
			}
			return Weight{}, false
		}
	}
	return b
}

func (n *burstNode) hear(other *burstNode) {
	report := other.Neighbour
	report.Mate, report.Cramped = slices.Contains(n.mates, other.modelNode), other.FreeBytes <= burstMarginBytes
	n.reports[other.ID] = report
}

func (n *burstNode) view() []member.Neighbour {
	view := []member.Neighbour{n.Neighbour}
	for _, other := range n.peers {
		view = append(view, n.reports[other.ID])
	}
	return view
}

func (n *burstNode) weigh(s *burstStack) {
	r := s.on[n]
	w := Weight{Bytes: s.dataBytes + r.imageBytes}
	if s.home == n && s.dataBytes > 0 {
		w.Wakes = 1
	}
	n.Bytes, n.Wakes, r.weight = n.Bytes+w.Bytes-r.weight.Bytes, n.Wakes+w.Wakes-r.weight.Wakes, w
}

func (n *burstNode) take(s *burstStack) {
	s.on[n], n.stacks = &burstReplica{}, append(n.stacks, s)
	n.Replicas, n.FreeBytes = n.Replicas+1, n.FreeBytes-s.dataBytes
	n.weigh(s)
}

func (n *burstNode) drop(s *burstStack) {
	r := s.on[n]
	n.Replicas, n.Bytes, n.Wakes = n.Replicas-1, n.Bytes-r.weight.Bytes, n.Wakes-r.weight.Wakes
	n.FreeBytes += s.dataBytes + r.imageBytes
	n.stacks = slices.DeleteFunc(n.stacks, func(held *burstStack) bool { return held == s })
	delete(s.on, n)
}

// receive copies a second's worth of images, and reports whether they are whole.
func (b *burst) receive(n *burstNode, s *burstStack) bool {
	bytes := min(s.imageBytes-s.on[n].imageBytes, copyBytesPerSecond)
	s.on[n].imageBytes, n.FreeBytes = s.on[n].imageBytes+bytes, n.FreeBytes-bytes
	b.copiedBytes += bytes
	isWhole := s.on[n].imageBytes == s.imageBytes
	if isWhole && b.weighsArrivals {
		n.weigh(s)
	}
	return isWhole
}

func (b *burst) deploy(home *burstNode, s *burstStack) {
	s.id, s.home, s.on = app.ID(fmt.Sprint(b.random.Int64())), home, map[*burstNode]*burstReplica{}
	picked, _ := pickAmong(home.view(), home.ID)
	for _, id := range picked {
		if b.refreshesPicked && id != home.ID {
			home.hear(b.byID[id])
		}
		b.byID[id].take(s)
	}
}

func (b *burst) tend(s *burstStack) {
	if b.now == s.sleepAt {
		s.isAwake, s.on[s.home].imageBytes = false, s.imageBytes
		s.home.FreeBytes -= s.imageBytes
		s.home.weigh(s)
	}
	if b.now == s.sleepAt || s.standby != nil && s.on[s.standby] == nil {
		others := slices.DeleteFunc(slices.Clone(b.nodes), func(n *burstNode) bool { return s.on[n] == nil || n == s.home })
		b.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		if s.standby = others[0]; s.home.reports[others[0].ID].FreeBytes < s.home.reports[others[1].ID].FreeBytes/5*4 {
			s.standby = others[1]
		}
	}
	if s.standby != nil && b.now >= s.copyAt && b.receive(s.standby, s) {
		s.standby = nil
		b.copiedBytes -= s.imageBytes // that one copy is no cost of evening out
	}
}

func (b *burst) plan(n *burstNode) {
	n.Cramped = n.FreeBytes <= burstMarginBytes
	type move struct {
		stack  *burstStack
		to     peer.ID
		relief float64
	}
	var moves []move
	lighter := Lighter(slices.DeleteFunc(n.view(), func(c member.Neighbour) bool { return c.Zone != n.Zone }))
	_, emptyRelief := Shed(n.Neighbour, lighter, Weight{}, func(member.Node) bool { return true })
	for _, s := range n.stacks {
		if len(lighter) == 0 || s.dataBytes == 0 && (emptyRelief == 0 || len(moves) > 40) { // only to save time
			continue
		}
		w := s.on[n].weight
		w.HasImages = b.sparesImages && w.Bytes > s.dataBytes
		if to, relief := Shed(n.Neighbour, lighter, w, func(c member.Node) bool { return s.on[b.byID[c.ID]] == nil }); relief > 0 && !s.isMoving {
			moves = append(moves, move{s, to, relief})
		}
	}
	if n.unevenFor++; len(moves) == 0 {
		n.unevenFor = 0
	}
	if n.unevenFor < unevenSeconds {
		return
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(b.relief, a.relief) })
	for _, m := range moves {
		s, to := m.stack, b.byID[m.to]
		if s.isAwake || b.awaitsCopies && s.standby != nil || b.now < n.declinedAt[to.ID]+3 {
			continue
		}
		offer := Offer{s.id, s.on[n].weight, n.Load}
		offer.Weight.HasImages = b.sparesImages && offer.Weight.Bytes > s.dataBytes
		if b.asksTaker && !to.promises.Accept(n.Neighbour, to.Neighbour, to.FreeBytes-burstMarginBytes, offer, time.Unix(int64(b.now), 0)) {
			n.hear(to)
			n.declinedAt[to.ID] = b.now
			continue
		}
		n.moving, n.to, n.movedBytes, s.isMoving = s, to, 0, true
		to.take(s)
		return
	}
}

func (b *burst) move(n *burstNode) {
	s, to := n.moving, n.to
	if n.movedBytes += copyBytesPerSecond; n.movedBytes < s.dataBytes || s.home == n && s.standby != nil {
		return
	}
	hasImages := s.imageBytes > 0 && s.on[n].imageBytes == s.imageBytes
	if hasImages && !b.receive(to, s) {
		return
	}
	switch b.restSeconds = b.now; {
	case s.dataBytes == 0:
		b.emptyMoves++
	case hasImages:
		b.imageMoves++
	case s.standby == n:
		b.cutCopies++
	}
	if s.dataBytes > 0 {
		b.moves++
	}
	if hasImages && to.FreeBytes < burstMarginBytes/2 {
		b.overfills++
	}
	if b.copiedBytes += s.dataBytes; s.home == n {
		s.home = to
	}
	n.drop(s)
	for holder := range s.on { // as after any change of members
		if b.weighsArrivals || s.on[holder].imageBytes == s.imageBytes {
			holder.weigh(s)
		}
	}
	to.promises.End(n.ID)
	n.hear(to)
	n.moving, s.isMoving = nil, false
}

func (b *burst) second() {
	b.now++
	for _, s := range b.sleepers {
		b.tend(s)
	}
	for i, n := range b.nodes {
		for j, other := range n.peers {
			if (b.now+i+j)%probeSeconds == 0 {
				n.hear(other)
			}
		}
		if n.moving == nil {
			b.plan(n)
		}
		if n.moving != nil {
			b.move(n)
		}
		b.leastFreeBytes = min(b.leastFreeBytes, n.FreeBytes)
	}
}

// registerAndSleep returns the moves that follow the registering, and what follows the sleeps.
func (b *burst) registerAndSleep() (registered, slept burstResult) {
	for i := range 12 {
		for _, n := range b.nodes {
			s := &burstStack{dataBytes: 60 << 20, isAwake: true}
			if i < 5 {
				s.dataBytes, s.imageBytes, s.sleepAt = 215<<20, []int64{800, 800, 1300, 1300, 2300}[i]<<20, -1
				b.sleepers = append(b.sleepers, s)
			}
			b.deploy(n, s)
		}
		for range 4 {
			b.second()
		}
	}
	for range 6 {
		for range 20 {
			for _, n := range b.nodes {
				b.deploy(n, &burstStack{})
			}
		}
		b.second()
	}
	registered = b.rest()
	for _, s := range b.sleepers {
		s.sleepAt = b.now + 1 + b.random.IntN(30)
		s.copyAt = s.sleepAt + b.random.IntN(80)
	}
	return registered, b.rest()
}

func (b *burst) rest() burstResult {
	began := b.now
	for b.restSeconds = began; b.now < max(b.restSeconds+2*unevenSeconds, began+200) && b.now < began+3600; {
		b.second()
	}
	result := b.burstResult
	result.restSeconds -= began
	result.leastFreeAtRestBytes = slices.MinFunc(b.nodes, func(a, b *burstNode) int { return cmp.Compare(a.FreeBytes, b.FreeBytes) }).FreeBytes
	b.burstResult = burstResult{leastFreeBytes: burstDiskBytes}
	return result
}

func BenchmarkBurst(bench *testing.B) {
	for _, tc := range []struct {
		name string
		rules
	}{
		{"none", rules{}},
		{"weighsArrivals", rules{weighsArrivals: true}},
		{"awaitsCopies", rules{awaitsCopies: true}},
		{"asksTaker", rules{asksTaker: true}},
		{"refreshesPicked", rules{refreshesPicked: true}},
		{"sparesImages", rules{sparesImages: true}},
		{"allButSparing", rules{true, true, true, true, false}},
		{"all", rules{true, true, true, true, true}},
	} {
		bench.Run(tc.name, func(bench *testing.B) {
			const seeds = 8
			sums, least := map[string]float64{}, int64(burstDiskBytes)
			for seed := range uint64(seeds) {
				registered, slept := newBurst(seed, tc.rules).registerAndSleep()
				for unit, value := range map[string]int{
					"registering-moves": registered.emptyMoves, "moves": slept.moves, "with-images": slept.imageMoves, "cut": slept.cutCopies, "overfills": slept.overfills, "empty": slept.emptyMoves,
					"s": slept.restSeconds, "GiB": int(slept.copiedBytes >> 30), "MiB-free-at-rest": int(slept.leastFreeAtRestBytes >> 20),
				} {
					sums[unit] += float64(value)
				}
				least = min(least, slept.leastFreeBytes)
			}
			for unit, sum := range sums {
				bench.ReportMetric(sum/seeds, unit)
			}
			bench.ReportMetric(float64(least>>20), "MiB-free-at-worst")
		})
	}
}

func TestABurstOfDeploysAndSleepsSettlesWithFewMoves(t *testing.T) {
	t.Parallel()
	registered, slept := newBurst(1, rules{true, true, true, true, true}).registerAndSleep()
	t.Logf("%+v, then %+v", registered, slept)
	require.Less(t, registered.emptyMoves, 300, "of 17,280")
	require.Less(t, slept.imageMoves, 60, "of 480")
	require.Zero(t, slept.cutCopies)
}
