package pager_test

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
)

var (
	twinSeeds = flag.Int("twin.seeds", 6, "how many fresh seeds the twin test tries")
	twinSeed  = flag.Uint64("twin.seed", 0, "a seed to replay")
)

// A program that maps, moves, discards, protects, forks, writes and fails calls at random must
// read the same bytes whether or not it is put to sleep, at any moment.
func TestSleepingLeavesTheSameMemoryAsATwinThatNeverSlept(t *testing.T) {
	const rounds = 20
	program := compile(t, "twin")
	for i := range *twinSeeds {
		seed := rand.Uint64()<<1 | uint64(i%2)
		if *twinSeed != 0 {
			seed = *twinSeed
		}
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			memory := []string{"marked", "unmarked"}[seed%2]
			argv := []string{program, strconv.FormatUint(seed, 10), memory}
			plain, sleeper := capturetest.Boot(t, "/", argv...), capturetest.Boot(t, "/", argv...)
			require.Equal(t, plain.Line(), sleeper.Line())
			random := rand.New(rand.NewPCG(seed, 0))
			defer func() {
				if t.Failed() && sleeper.Pager != nil {
					t.Log("the pager:", sleeper.Pager.Err())
				}
			}()
			disturb := func() {
				if random.IntN(4) == 0 { // a request cancels this sleep
					frozen := sleeper.Freeze()
					require.NoError(t, sleeper.Save(frozen))
					frozen.Thaw()
					return
				}
				sleeper.Sleep()
				require.NoError(t, image.Compact(t.Context(), sleeper.Dir, sleeper.Ref, image.Options{}))
				require.NoError(t, wakeWith(t, sleeper, func(o *capture.RestoreOptions) { o.Eager, o.LoadShared = random.IntN(4) == 0, memory == "marked" }))
			}
			for round := range rounds {
				sleeper.Send("work")
				if random.IntN(3) == 0 {
					time.Sleep(time.Duration(random.IntN(4000)) * time.Microsecond) // into the round
					disturb()
				}
				want := plain.Ask("work")
				require.Regexp(t, "^round ", want)
				require.Equal(t, want, sleeper.Line(), "round %d", round)
				if random.IntN(4) != 0 {
					disturb()
				}
			}
			require.Equal(t, plain.Ask("all"), sleeper.Ask("all"))
		})
	}
}
