package pager_test

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
)

var (
	stressSeeds = flag.Int("stress.seeds", 1, "how many fresh seeds the test of streams beside a mob tries")
	stressSeed  = flag.Uint64("stress.seed", 0, "a seed to replay")
)

// Each wake is whole or paged by the dice. Streams begin in every process, and saves cut in, while the threads fork and remap.
func TestStreamsAndSavesBesideForksAndRemapsLeaveEveryPageRight(t *testing.T) {
	t.Parallel()
	program := compile(t, "mob")
	for range *stressSeeds {
		seed := 1 + rand.Uint64N(1e6)
		if *stressSeed != 0 {
			seed = *stressSeed
		}
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s, dice := boot(t, program, strconv.FormatUint(seed, 10)), rand.New(rand.NewPCG(seed, 0))
			cycle := func() {
				s.Sleep()
				require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.Eager = dice.IntN(4) == 0 }))
			}
			saveAndGoOn := func() {
				frozen := s.Freeze()
				require.NoError(t, s.Save(frozen))
				frozen.Thaw()
			}
			for round := range 3 {
				cycle()
				s.Send("work")
				for range 1 + dice.IntN(3) {
					time.Sleep(time.Duration(dice.IntN(20_000)) * time.Microsecond) // into the round
					s.Pager.StreamRest()
					[]func(){cycle, saveAndGoOn, func() {}}[dice.IntN(3)]()
				}
				require.Equal(t, "ok", s.Line(), "round %d; the pager: %v", round, s.Pager.Err())
			}
			require.Equal(t, "ok", s.Ask("all"))
		})
	}
}
