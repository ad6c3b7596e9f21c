//go:build long

package sim_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/lab/sim"
)

// TestAYearOfDoubleFaults compares the policies. With -seeds 12 it takes some minutes.
func TestAYearOfDoubleFaults(t *testing.T) {
	var mu sync.Mutex
	hours := map[policy]float64{}
	t.Cleanup(func() {
		for p, cost := range hours {
			assert.LessOrEqual(t, hours[shipped], cost*1.1, "%+v", p)
		}
	})
	for _, atStop := range []bool{false, true} {
		for _, demoteAfter := range []time.Duration{0, 5 * time.Second, time.Minute, repairAfter} {
			t.Run(fmt.Sprintf("atStop=%v,demotion=%v", atStop, demoteAfter), func(t *testing.T) {
				t.Parallel()
				p := policy{atStop, shipped.spared, demoteAfter}
				cost := yearsOutage(t, p)
				mu.Lock()
				defer mu.Unlock()
				hours[p] = cost
			})
		}
	}
}

// yearsOutage weighs each pair of absences by how often it befalls one of 400,000 stacks. Every policy meets the same draws.
func yearsOutage(t *testing.T, p policy) (stackHours float64) {
	const stacks, orderedPairs, year = 400_000, 6, 8760 * time.Hour
	absences, draws := []absence{restart, reboot, crash, rack, death, partition, zoneOff, zoneCut}, max(*seedCount, 4)
	dice, costly := sim.Dice{Rand: rand.New(rand.NewPCG(*firstSeed, 0))}, ""
	for _, first := range absences {
		for _, second := range absences {
			if second.orderly && (first.orderly || first.wide) || first.wide && second.wide || first == death && second == death { // no roll goes on then, and no policy saves the last
				continue
			}
			var sum float64
			for i := range draws {
				f := doubleFault{first: first, second: second, firstTakes: dice.Between(first.shortest, first.most), secondTakes: dice.Between(second.shortest, second.most)}
				exposed := f.firstTakes + 2*promotedAfter
				if !first.wide {
					exposed = min(exposed, replacedAfter+time.Minute)
				}
				f.gap = (time.Duration(i)*exposed + dice.Between(0, exposed)) / time.Duration(draws)
				sum += stacks * orderedPairs * first.perYear * second.perYear * exposed.Hours() / year.Hours() * f.play(t, p, dice.Uint64()).Hours() / float64(draws)
			}
			if stackHours += sum; sum >= 20 {
				costly += fmt.Sprintf(" %s,%s=%.0f", first.name, second.name, sum)
			}
		}
	}
	t.Logf("%.0f stack-hours:%s", stackHours, costly)
	return stackHours
}
