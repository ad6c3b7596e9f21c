package replay

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/trace"
)

const (
	// handOver is the part of a recorded gap between two faults that was not the program's own work.
	handOver = 50 * time.Microsecond
	// Requests that come together with the first have waited for the wake too.
	together = 20 * time.Millisecond
	instant  = 500 * time.Microsecond
)

var never = math.Inf(1)

// wake plays one trace on a model of a machine. Times are in microseconds.
type wake struct {
	*trace.Wake
	Machine
	now, diskFree, coresFree float64
	memories                 []*memory
	jobs                     []job     // reads that no fault waits for
	readers                  []float64 // when each is free
	cost                     Cost
}

// memory has, for each ordinal, when the page is there.
type memory struct {
	*trace.Memory
	positions       []int
	byPosition      []int
	installed, held []float64         // by the working set, for all processes
	own             map[int][]float64 // installed, by process
	zeros           map[uint64]bool
}

type job struct {
	at        float64
	positions []int // in order
	into      []float64
	ordinals  []int
}

func newWake(t *trace.Wake, m Machine) *wake {
	w := &wake{Wake: t, Machine: m, readers: make([]float64, readers)}
	for i := range t.Memories {
		mem := &memory{Memory: &t.Memories[i], own: map[int][]float64{}, zeros: map[uint64]bool{}}
		mem.installed, mem.held = mem.absent(), mem.absent()
		for _, p := range mem.Places {
			for j := range p.Count {
				mem.positions = append(mem.positions, p.Position+j)
			}
		}
		w.memories = append(w.memories, mem)
	}
	return w
}

// readers is how many reads that no fault waits for are under way at once.
const readers = 8

func (m *memory) absent() []float64 { return slices.Repeat([]float64{never}, m.Pages()) }

func (m *memory) ordinal(page uint64) (int, bool) {
	e, ok := m.At(page)
	return int(e.Ordinal), ok
}

// serial returns whose pages a process sees. All see the same of shared memory.
func (m *memory) serial(process int) int {
	if m.Shared {
		return 0
	}
	return process
}

func (m *memory) isPending(page uint64) bool {
	ordinal, stored := m.ordinal(page)
	for _, own := range m.own {
		stored = stored && own[ordinal] == never
	}
	return stored && m.installed[ordinal] == never
}

func (m *memory) of(process int) []float64 {
	if process = m.serial(process); m.own[process] == nil {
		m.own[process] = m.absent()
	}
	return m.own[process]
}

func (m *memory) installedAt(process, ordinal int) float64 {
	return min(m.installed[ordinal], m.of(process)[ordinal])
}

// within returns the ordinals of the pages at those positions, in the disk's order.
func (m *memory) within(r policy.Range) []int {
	if m.byPosition == nil {
		for i := range m.positions {
			m.byPosition = append(m.byPosition, i)
		}
		slices.SortFunc(m.byPosition, func(a, b int) int { return cmp.Compare(m.positions[a], m.positions[b]) })
	}
	find := func(position int) int {
		return sort.Search(len(m.byPosition), func(i int) bool { return m.positions[m.byPosition[i]] >= position })
	}
	return m.byPosition[find(r.Start):find(r.End)]
}

// read returns when a request that is made at that time ends.
func (w *wake) read(at, pages float64) float64 {
	w.diskFree = max(w.diskFree, at) + w.Request + pages*w.Page
	w.cost.CPU, w.cost.PagesRead = w.cost.CPU+readCPU, w.cost.PagesRead+pages
	return w.diskFree + w.Latency
}

// work returns when the processors have done that much more.
func (w *wake) work(at, cpu float64) float64 {
	w.cost.CPU, w.coresFree = w.cost.CPU+cpu, max(w.coresFree, at)+cpu/w.Cores
	return max(w.coresFree, at+cpu)
}

// load brings pages of the hot file from that time on, and returns when the last is in.
func (w *wake) load(at float64, pages []hotPage) (end float64) {
	end, busy := at, w.diskFree
	for piece := range slices.Chunk(pages, image.MaxReadPages) {
		cpu := float64(len(piece)) * hotPageCPU
		for _, h := range piece {
			if h.install {
				cpu, w.cost.Installed = cpu+w.Install, w.cost.Installed+1
			}
		}
		end = w.work(w.read(at, float64(len(piece))/hotPacking), cpu)
		for _, h := range piece {
			m := w.memories[h.memory]
			if ordinal, stored := m.ordinal(h.page); !stored {
				m.zeros[h.page] = h.install
			} else if h.install {
				m.installed[ordinal] = end
			} else {
				m.held[ordinal] = end
			}
		}
	}
	w.diskFree = busy // faults pass these reads
	return end
}

type hotPage struct {
	memory  int
	page    uint64
	install bool
}

// queue has pages read and installed while the process goes on.
func (w *wake) queue(m *memory, ordinals []int, into []float64) {
	for len(ordinals) > 0 {
		j := job{at: w.now, into: into}
		for first := m.positions[ordinals[0]]; len(ordinals) > 0 && m.positions[ordinals[0]]/image.MaxReadPages == first/image.MaxReadPages; ordinals = ordinals[1:] {
			if o := ordinals[0]; m.installed[o] == never {
				j.positions, j.ordinals = append(j.positions, m.positions[o]), append(j.ordinals, o)
			}
		}
		w.jobs = append(w.jobs, j)
	}
}

// catchUp starts the jobs whose turn has come.
func (w *wake) catchUp() {
	for ; len(w.jobs) > 0; w.jobs = w.jobs[1:] {
		j, reader := w.jobs[0], slices.Index(w.readers, slices.Min(w.readers))
		at := max(j.at, w.readers[reader])
		if at > w.now {
			return
		}
		end, first, last, count := at, -1, 0, 0.0
		for i, position := range j.positions {
			if j.into[j.ordinals[i]] != never {
				continue
			}
			if count, last = count+1, position; first < 0 {
				first = position
			}
		}
		if count > 0 {
			end, w.cost.Installed = w.work(w.read(at, float64(last+1-first)), count*w.Install), w.cost.Installed+count
			for _, o := range j.ordinals {
				j.into[o] = min(j.into[o], end)
			}
		}
		w.readers[reader] = end
	}
}

// play runs the trace, and returns what the wake has cost.
func (w *wake) play(rules rules) Cost {
	requests := slices.SortedFunc(slices.Values(w.Requests), func(a, b trace.Request) int { return cmp.Compare(a.At, b.At) })
	// A node that only asks for a wake, to send its request afterwards, is attended to for an instant.
	requests = slices.DeleteFunc(requests, func(r trace.Request) bool { return r.Until-r.At < instant })
	waits := make([]float64, len(requests))
	var first []trace.Request // those that woke it
	for _, r := range requests {
		if r.At < requests[0].At+together && r.At < requests[0].Until {
			first = append(first, r)
		}
	}
	w.now = rules.begin(w, first)
	ahead, last := w.now, time.Duration(0)
	for i := range w.Faults {
		t := &w.Faults[i]
		if i > 0 {
			w.now += micros(max(t.At-last-handOver, 0))
		}
		last = max(last, t.Until)
		w.catchUp()
		before := w.now
		w.touch(t, rules)
		for j, r := range requests {
			if (j < len(first) || r.At <= t.At) && t.At <= r.Until {
				waits[j] += w.now - before
			}
		}
	}
	w.now = never
	w.catchUp()
	w.cost.First, w.cost.Next = ahead+slices.Max(append([]float64{0}, waits[:len(first)]...)), waits[len(first):]
	return w.cost
}

func (w *wake) touch(t *trace.Fault, rules rules) {
	m := w.memories[t.Memory]
	ordinal, stored := m.ordinal(t.Page)
	switch {
	case t.Zeros && !m.zeros[t.Page]:
		w.now, w.cost.CPU = w.now+w.Fault, w.cost.CPU+faultCPU
		rules.zeros(w, t)
	case t.Zeros || !stored:
	case m.installedAt(t.Process, ordinal) <= w.now:
		w.cost.Used++
	default:
		w.cost.Used++
		rules.fault(fault{t, w, m, ordinal, m.positions[ordinal]})
	}
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }
