// Package replay scores paging policies on recorded wakes, with a model of the disk and the processors.
// It counts only what paging adds to a request's wait. A part's threads are taken to fault one after the other.
package replay

import (
	"math/rand/v2"

	"tidewell/internal/engine/trace"
)

// rules are a policy, which lives through one part's wakes.
type rules interface {
	// begin loads the working set for the requests that wake the part, and returns when the part may run.
	begin(w *wake, first []trace.Request) float64
	zeros(w *wake, t *trace.Fault)
	fault(f fault)
	// learn ends a wake, whose sleep has saved those memories.
	learn(w *wake, next []trace.Memory)
}

// Policies are those that Run knows.
var Policies = []string{"present", "hindsight"}

func newRules(name string) rules {
	draws := rand.New(rand.NewPCG(1, 2))
	return map[string]rules{"present": &present{draws: draws}, "hindsight": &hindsight{}}[name]
}

// Cost is what one wake took. Times are in microseconds.
type Cost struct {
	First           float64   // the wait of the requests that woke it
	Next            []float64 // those of the others
	CPU, PagesRead  float64
	Misses, Hits    float64 // faults that needed the disk, and those on pages already read
	Installed, Used float64 // pages
}

// Run plays one part's wakes in order. After a gap in them, the policy starts afresh.
func Run(wakes []*trace.Wake, policy string, m Machine) (costs []Cost) {
	rules := newRules(policy)
	for i, t := range wakes {
		w := newWake(t, m)
		costs = append(costs, w.play(rules))
		if i+1 < len(wakes) && wakes[i+1].Number == t.Number+1 && len(wakes[i+1].Memories) == len(t.Heirs) {
			rules.learn(w, wakes[i+1].Memories)
		} else {
			rules = newRules(policy)
		}
	}
	return costs
}
