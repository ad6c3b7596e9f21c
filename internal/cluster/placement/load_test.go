package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

const diskBytes = 1 << 40

func loaded(id peer.ID, replicaCount int, heldBytes int64, wakeCount int) member.Neighbour {
	return member.Neighbour{
		Node: member.Node{ID: id, Machine: id.String(), Level: 5}, Mate: true,
		Load: member.Load{FreeBytes: diskBytes - heldBytes, Replicas: replicaCount, Bytes: heldBytes, Wakes: wakeCount, Cores: 8},
	}
}

func TestMachinesFillInProportionToFreeSpace(t *testing.T) {
	nodes := []member.Neighbour{loaded(0, 0, 0, 0), loaded(1, 0, 0, 0)}
	nodes[1].Sharers = 3
	for range 10000 {
		nodes[ByLoad(nodes)[0].ID].Replicas++
	}
	require.InDelta(t, 7500, nodes[0].Replicas, 300)
}

func TestNewStacksAvoidBytesAndWakes(t *testing.T) {
	nodes := []member.Neighbour{loaded(1, 100, 40<<30, 0), loaded(2, 100, 1<<30, 50), loaded(3, 100, 1<<30, 5), loaded(4, 100, 1<<30, 50)}
	for range 100 {
		picked, err := pickAmong(nodes, 0)
		require.NoError(t, err)
		require.Equal(t, peer.ID(3), picked[0])
		require.ElementsMatch(t, []peer.ID{2, 3, 4}, picked)
	}
}

func TestOnlyRealImbalanceMovesReplicas(t *testing.T) {
	older, starting := loaded(2, 0, 0, 0), loaded(2, 0, 0, 0)
	cramped := loaded(1, 100, 40<<30, 0)
	cramped.Cramped = true
	older.Level, starting.Cores = 4, 0
	for name, tc := range map[string]struct {
		from, to member.Neighbour
		weight   Weight
		moves    bool
	}{
		"a tenth more":                {loaded(1, 440, 0, 0), loaded(2, 400, 0, 0), Weight{}, false},
		"a few replicas":              {loaded(1, 6, 6<<20, 6), loaded(2, 0, 0, 0), Weight{Bytes: 1 << 20, Wakes: 1}, false},
		"many replicas":               {loaded(1, 200, 0, 0), loaded(2, 100, 0, 0), Weight{}, true},
		"many bytes":                  {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{Bytes: 1 << 30}, true},
		"but not in this replica":     {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{}, false},
		"all of them in one replica":  {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{Bytes: 35 << 30}, false},
		"or over half the difference": {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{Bytes: 20 << 30}, false},
		"images, for a narrow gain":   {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{Bytes: 10 << 30, HasImages: true}, false},
		"images, for a wide one":      {loaded(1, 100, 40<<30, 0), loaded(2, 100, 10<<30, 0), Weight{Bytes: 7 << 30, HasImages: true}, true},
		"images, off a cramped disk":  {cramped, loaded(2, 100, 10<<30, 0), Weight{Bytes: 10 << 30, HasImages: true}, true},
		"many wakes":                  {loaded(1, 100, 0, 80), loaded(2, 100, 0, 20), Weight{Wakes: 1}, true},
		"to an earlier release":       {loaded(1, 200, 0, 0), older, Weight{}, false},
		"to a node yet to weigh":      {loaded(1, 200, 0, 0), starting, Weight{}, false},
	} {
		_, relief := Shed(tc.from, Lighter([]member.Neighbour{tc.from, tc.to}), tc.weight, func(member.Node) bool { return true })
		require.Equal(t, tc.moves, relief > 0, name)
	}
}

func TestANodesShareOfADiskDoesNotGrowWithItsBytes(t *testing.T) {
	sharing := func(id peer.ID, heldBytes int64) member.Neighbour {
		n := loaded(id, 240, heldBytes, 1)
		n.Sharers, n.FreeBytes, n.DiskBytes = 30, 12<<30, 44<<30
		return n
	}
	light, heavy := sharing(1, 100<<20), sharing(2, 300<<20)
	require.Empty(t, Lighter([]member.Neighbour{light, heavy}), "they hold equally many replicas")
	require.Empty(t, Lighter([]member.Neighbour{heavy, light}), "and differ by under 1% of a disk")
	require.NotEmpty(t, Lighter([]member.Neighbour{sharing(3, 1<<30), light}))
}

func TestANearlyFullSharedDiskDoesNotLookEmpty(t *testing.T) {
	roomy, crowded := loaded(1, 100, 20<<30, 1), loaded(2, 100, 10<<30, 1)
	roomy.FreeBytes, roomy.DiskBytes = 430<<30, 500<<30
	crowded.FreeBytes, crowded.DiskBytes = 100<<30, 2000<<30
	require.Empty(t, Lighter([]member.Neighbour{roomy, crowded}), "with one node on each disk")

	roomy.Sharers, crowded.Sharers = 3, 3
	require.Empty(t, Lighter([]member.Neighbour{roomy, crowded}))
}

func TestMovesBetweenSharedDisksComeToRest(t *testing.T) {
	const machines, sharers, replicasEach = 3, 3, 30
	for seed := range uint64(100) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0))}
		m.grow(machines * sharers)
		for i, n := range m.nodes {
			n.Machine = fmt.Sprint(i / sharers)
			n.Zone, n.Sharers, n.DiskBytes, n.mates, n.far = "", sharers, diskBytes, m.nodes, nil
			for range m.random.IntN(2 * replicasEach) {
				w := Weight{Bytes: 25 << 20 << m.random.IntN(10)}
				n.add(w, +1)
				n.weights = append(n.weights, w)
			}
		}
		var roomBytes [machines]int64
		measure := func() {
			for i := range roomBytes {
				nodes, heldBytes := m.nodes[i*sharers:][:sharers], int64(0)
				for _, n := range nodes {
					heldBytes += n.Bytes
				}
				if roomBytes[i] == 0 {
					roomBytes[i] = heldBytes + 16<<30<<m.random.IntN(6)
				}
				for _, n := range nodes {
					n.FreeBytes = roomBytes[i] - heldBytes
					require.Positive(t, n.FreeBytes, "seed %d", seed)
				}
			}
		}
		for moves, before := 0, -1; before < moves; {
			before = moves
			for _, n := range m.nodes {
				if measure(); m.shedOne(n) {
					moves++
				}
			}
			require.Less(t, moves, machines*sharers*replicasEach, "seed %d", seed)
		}
	}
}

// model is a fleet in three zones, whose nodes know their mates and three far nodes of their zone.
type model struct {
	random *rand.Rand
	nodes  []*modelNode
}

type modelNode struct {
	member.Neighbour
	mates, far []*modelNode
	weights    []Weight
}

func (n *modelNode) add(w Weight, sign int) {
	n.Replicas, n.Bytes, n.Wakes = n.Replicas+sign, n.Bytes+int64(sign)*w.Bytes, n.Wakes+sign*w.Wakes
	n.FreeBytes = diskBytes - n.Bytes
}

func (n *modelNode) sees(others []*modelNode) []member.Neighbour {
	seen := []member.Neighbour{n.Neighbour}
	for _, other := range others {
		if other != n {
			seen = append(seen, other.Neighbour)
		}
	}
	return seen
}

func (m *model) find(id peer.ID) *modelNode {
	at, _ := slices.BinarySearchFunc(m.nodes, id, func(n *modelNode, id peer.ID) int { return cmp.Compare(n.ID, id) })
	return m.nodes[at]
}

func (m *model) grow(count int) {
	for len(m.nodes) < count {
		n := &modelNode{Neighbour: loaded(peer.ID(m.random.Int64()), 0, 0, 0)}
		n.Zone = fmt.Sprint(len(m.nodes) % 3)
		m.nodes = append(m.nodes, n)
	}
	slices.SortFunc(m.nodes, func(a, b *modelNode) int { return cmp.Compare(a.ID, b.ID) })
	var all []member.Node
	for _, n := range m.nodes {
		all = append(all, n.Node)
	}
	for _, n := range m.nodes {
		n.mates, n.far = nil, nil
		for _, id := range member.Mates(n.Node, all) {
			n.mates = append(n.mates, m.find(id))
		}
		for len(n.far) < 3 {
			if far := m.nodes[m.random.IntN(count)]; far.Zone == n.Zone {
				n.far = append(n.far, far)
			}
		}
	}
}

// shedOne reports whether the node moved a replica.
func (m *model) shedOne(n *modelNode) bool {
	lighter := slices.DeleteFunc(Lighter(n.sees(slices.Concat(n.mates, n.far))), func(c member.Neighbour) bool { return c.Zone != n.Zone })
	best, bestTo, bestRelief := 0, peer.ID(0), 0.0
	for i, w := range n.weights {
		if to, relief := Shed(n.Neighbour, lighter, w, func(member.Node) bool { return true }); relief > bestRelief {
			best, bestTo, bestRelief = i, to, relief
		}
	}
	if bestRelief > 0 {
		w, to := n.weights[best], m.find(bestTo)
		n.add(w, -1)
		to.add(w, +1)
		n.weights, to.weights = slices.Delete(n.weights, best, best+1), append(to.weights, w)
	}
	return bestRelief > 0
}

// fullest returns the most that a node has of each measure, over the mean.
func (m *model) fullest() (most [measures]float64) {
	var sums [measures]float64
	for _, n := range m.nodes {
		for i, g := range gauges(n.Neighbour) {
			most[i], sums[i] = max(most[i], g.held), sums[i]+g.held
		}
	}
	for i := range most {
		most[i] *= float64(len(m.nodes)) / sums[i]
	}
	return most
}

func TestAFleetIsEvenAndComesToRestAfterADoubling(t *testing.T) {
	const nodes, apps = 30, 30 * 160
	m := &model{random: rand.New(rand.NewPCG(1, 2))}
	m.grow(nodes)
	for range apps {
		anchor := m.nodes[m.random.IntN(nodes)]
		picked, err := pickAmong(anchor.sees(anchor.mates), 0)
		require.NoError(t, err)
		w := Weight{Bytes: 25 << 20 << (m.random.IntN(3) * m.random.IntN(4)), Wakes: 1} // up to 1.6 GB
		for _, id := range picked {
			n := m.find(id)
			n.add(w, +1)
			n.weights, w.Wakes = append(n.weights, w), 0
		}
	}
	for _, most := range m.fullest() {
		require.Less(t, most, 1.3)
	}
	t.Log("placed", m.fullest())

	m.grow(2 * nodes)
	moves := 0
	for before := -1; before < moves; {
		before = moves
		for _, n := range m.nodes {
			if m.shedOne(n) {
				moves++
			}
		}
		require.Less(t, moves, 3*apps*7/10, "half of the replicas must move, and few more should")
	}
	t.Log("doubled", m.fullest(), moves)
	for _, most := range m.fullest() {
		require.Less(t, most, 1.3)
	}
}
