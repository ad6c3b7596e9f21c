package replay

import (
	"maps"
	"sort"

	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/trace"
)

// hindsight knows which pages the wake will touch, and installs no others. Its working set has those that were
// ever seen before. At a fault it brings all the others that lie within one read of it.
type hindsight struct {
	seen []map[uint64]bool
	due  []map[uint64]bool
}

func (h *hindsight) begin(w *wake, first []trace.Request) float64 {
	if h.seen == nil {
		for _, m := range w.Memories {
			seen := map[uint64]bool{}
			for _, hot := range m.Hot {
				seen[hot.Page] = true
			}
			h.seen = append(h.seen, seen)
		}
	}
	h.due = nil
	for range w.Memories {
		h.due = append(h.due, map[uint64]bool{})
	}
	var ahead, behind []hotPage
	for _, t := range w.Faults {
		page, listed := hotPage{t.Memory, t.Page, true}, h.seen[t.Memory][t.Page] && !h.due[t.Memory][t.Page]
		if listed && len(first) > 0 && t.At <= first[len(first)-1].Until {
			ahead = append(ahead, page)
		} else if listed {
			behind = append(behind, page)
		}
		h.due[t.Memory][t.Page] = true
	}
	ready := w.load(0, ahead)
	w.load(ready, behind)
	return ready
}

func (*hindsight) zeros(*wake, *trace.Fault) {}

func (h *hindsight) fault(f fault) {
	reach := int((f.Latency + f.Request + f.Machine.Fault) / f.Machine.Page / 2)
	around := policy.Range{Start: f.position, End: f.position + 1}
	var along []int
	for _, o := range f.m.within(policy.Range{Start: f.position - reach, End: f.position + reach}) {
		if o != f.ordinal && f.m.installedAt(f.Process, o) == never && h.due[f.Memory][f.m.page(o)] {
			along = append(along, o)
			around = policy.Range{Start: min(around.Start, f.m.positions[o]), End: max(around.End, f.m.positions[o]+1)}
		}
	}
	f.serve(1, around)
	for _, o := range along {
		f.install(o, 1)
	}
}

func (h *hindsight) learn(w *wake, _ []trace.Memory) {
	seen := make([]map[uint64]bool, len(w.Heirs))
	for i, from := range w.Heirs {
		if seen[i] = map[uint64]bool{}; from >= 0 {
			maps.Copy(seen[i], h.seen[from])
			maps.Copy(seen[i], h.due[from])
		}
	}
	h.seen = seen
}

func (m *memory) page(ordinal int) uint64 {
	e := m.Extents[sort.Search(len(m.Extents), func(i int) bool { return int(m.Extents[i].Ordinal) > ordinal })-1]
	return e.Page + uint64(ordinal) - uint64(e.Ordinal)
}
