package pager_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The twin forks from one thread. Here several fork while the others change their mappings.
func TestThreadsThatAllForkAndRemapKeepTheirMemory(t *testing.T) {
	t.Parallel()
	program := compile(t, "mob")
	seed := strconv.Itoa(rand.IntN(1e6))
	s := boot(t, program, seed)
	defer func() {
		if t.Failed() && s.Pager != nil {
			t.Logf("the pager: %v, %+v", s.Pager.Err(), s.Pager.Stats())
		}
	}()
	for round := range 3 {
		s.Cycle()
		s.Send("work")
		for range rand.IntN(3) {
			time.Sleep(rand.N(100 * time.Millisecond)) // into the round
			s.Cycle()
		}
		require.Equal(t, "ok", s.Line(), "seed %s, round %d", seed, round)
	}
	require.Equal(t, "ok", s.Ask("all"), "seed %s", seed)
}
