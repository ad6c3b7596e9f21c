package host

import (
	"slices"
	"sync"
	"time"
)

// trace collects the phases of one start, from several goroutines.
type trace struct {
	mu     sync.Mutex
	phases []Phase
}

// time runs step as a phase.
func (t *trace) time(name string, step func() error) error {
	began := time.Now()
	err := step()
	t.add(Phase{Name: name, Start: began, Took: time.Since(began)})
	return err
}

func (t *trace) add(phases ...Phase) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.phases = append(t.phases, phases...)
}

func (t *trace) list() []Phase {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(t.phases), func(a, b Phase) int { return a.Start.Compare(b.Start) })
}
