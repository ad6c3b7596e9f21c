package bench

import (
	"math/rand/v2"
	"sync"
)

// dice are draws that a seed repeats. They are safe for concurrent use.
type dice struct {
	*rand.Rand
	source *lockedSource
}

type lockedSource struct {
	mu  sync.Mutex
	pcg rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pcg.Uint64()
}

func newDice(seed uint64) dice {
	source := &lockedSource{}
	d := dice{rand.New(source), source}
	d.reseed(seed)
	return d
}

func (d dice) reseed(seed uint64) {
	d.source.mu.Lock()
	defer d.source.mu.Unlock()
	d.source.pcg.Seed(seed, seed)
}

// zipf returns a number below n, where k is drawn in proportion to 1/(k+1).
func zipf(dice *rand.Rand, n int) int {
	left := dice.Float64() * harmonic(n)
	for k := range n {
		if left -= 1 / float64(k+1); left < 0 {
			return k
		}
	}
	return n - 1
}

// zipfShare is the rate of the stack of that rank, as a multiple of the mean of count stacks.
func zipfShare(rank, count int) float64 { return float64(count) / harmonic(count) / float64(rank+1) }

func harmonic(n int) (sum float64) {
	for k := range n {
		sum += 1 / float64(k+1)
	}
	return sum
}
