package pager

import (
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/s2"

	"tidewell/internal/engine/image"
)

// One request of a large interpreted app touches tens of megabytes, scattered over its whole heap.
// Faults cannot teach that: a few hundred of them load the process whole, which hides the others.
// Such a process is broad, and learns from the other end. All its pages are guessed to be in the
// working set, each wake puts a share of the guesses on trial, and wakes stop waiting for the unused ones.
const (
	// A wake swamps a process if its first answer takes swampingFaults that nothing had foreseen,
	// it goes on to load most of its memory, and it writes to that in swampingWrites places.
	// Interpreters write wherever they read. Node, loaded whole by a busy wake, writes in far fewer.
	swampingFaults = 512
	swampingWrites = 1536
	// A second swamped wake must follow this soon, which a rare collection does not.
	swampMemoryWakes = 4
	// All guesses are dropped after a wake in which no process wrote in so many places.
	confirmingWrites = 1024

	minBroadPages = 32 << 20 / pageSize  // of a process; a smaller one fits the ordinary working set
	maxGuessPages = 256 << 20 / pageSize // of a process
	maxBroadPages = 384 << 20 / pageSize // installed or on trial, over all broad processes of a tree

	// guessWakes is over how many wakes the guesses go on trial.
	guessWakes = 32
	// behindWakes is the least time between two trials of a page that only collections touch.
	behindWakes = 64
)

// breadth is what the image remembers about a process's demand for memory.
type breadth struct {
	Alert uint8 `cbor:"1,keyasint"` // wakes left in which a second swamped one makes it broad
	Broad bool  `cbor:"2,keyasint"`
}

// loadedByFaults reports whether the first answer's faults made a process of a fitting size load most of itself.
func (s *store) loadedByFaults() bool {
	s.usage.mu.Lock()
	unforeseen := s.usage.unforeseen
	s.usage.mu.Unlock()
	if unforeseen < swampingFaults || s.Pages() < minBroadPages || s.Pages() > maxGuessPages {
		return false
	}
	pending := 0
	for e := range s.pending(allPages) {
		pending += int(e.Count)
	}
	return pending < s.Pages()/4
}

// packsWell reports whether a sample of the process's pages compresses to half, as an interpreter's
// objects do. A heap of data is read sparsely, and a guess would cost all its bytes on every wake.
func (src source) packsWell(m *image.Memory) bool {
	var sample []piece
	stride := uint32(m.Pages()/readBatchPages + 1)
	for _, e := range m.Extents {
		for i := (stride - e.Ordinal%stride) % stride; i < e.Count; i += stride {
			if page := e.Page + uint64(i); src.old == nil || src.old.isInMemory(page) {
				sample = append(sample, piece{pageRange: onePage(page)})
			}
		}
	}
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	if len(sample) == 0 || src.reader.read(sample, buffer) != nil {
		return false
	}
	plain := buffer[:len(sample)*pageSize]
	return len(s2.Encode(nil, plain)) <= len(plain)/2
}

// rewrittenRuns counts the runs of stored pages that have other content in next.
func (s *store) rewrittenRuns(next *image.Memory) (runs int) {
	var runEnd uint64
	for _, now := range next.Extents {
		for was := range s.within(between(now.Page, now.End())) {
			if was.ID == now.Clip(was.Page, was.End()).ID {
				continue
			}
			if was.Page != runEnd {
				runs++
			}
			runEnd = was.End()
		}
	}
	return runs
}

// broaden adds guesses to the working sets of the next memories, or drops them.
// It returns what the image should remember about each process.
func (p *Pager) broaden(sources []source, next []image.Memory) []breadth {
	breadths, writes := make([]breadth, len(sources)), make([]int, len(sources))
	// A first wake, or a broad sibling, is reason enough not to wait for a second swamped wake.
	expected := p.untaught
	for i, src := range sources {
		if old := src.old; old != nil {
			breadths[i], writes[i] = old.usage.breadth, old.rewrittenRuns(&next[i])
			expected = expected || breadths[i].Broad
		}
	}
	// The tree is judged by its busiest process, since a request reaches only one of several workers.
	wrong := !slices.ContainsFunc(writes, func(runs int) bool { return runs >= confirmingWrites })
	for i, src := range sources {
		old, b, m := src.old, &breadths[i], &next[i]
		switch swamped := writes[i] >= swampingWrites && old.loadedByFaults() && src.packsWell(m); {
		case swamped && (expected || b.Alert > 0):
			m.Hot, *b = withGuesses(m, old.isInMemory), breadth{Broad: true}
		case swamped:
			b.Alert = swampMemoryWakes
		default:
			if b.Broad && wrong {
				m.Hot = slices.DeleteFunc(m.Hot, func(h image.HotPage) bool { r := recordOf(h); return r.credit > 0 && r.proofs == 1 })
			} else if b.Broad { // a heap grows without a fault on most of its new pages
				m.Hot = withGuesses(m, old.lacks)
				if writes[i] >= confirmingWrites {
					keepBehind(m)
				}
			}
			*b = breadth{Alert: max(b.Alert, 1) - 1, Broad: b.Broad && len(m.Hot) > maxHotPages/2}
		}
	}
	return breadths
}

// keepBehind has the pages whose trial has just ended installed behind the next wakes. A busy
// interpreter needs them all at its next full collection, and faults would double that pause.
func keepBehind(m *image.Memory) {
	for i, h := range m.Hot {
		if r := recordOf(h); r.misses == stages[r.proofs].trial {
			if _, stored := m.At(h.Page); stored {
				m.Hot[i] = record{proofs: 1, credit: behindWakes + rand.N[uint8](behindWakes), behind: true}.hotPage(h.Page, m)
			}
		}
	}
}

func (s *store) isInMemory(page uint64) bool {
	_, pending := s.firstPending(onePage(page))
	return !pending
}

// lacks reports whether the image had nothing for the page, or nothing that still counts.
func (s *store) lacks(page uint64) bool {
	e, stored := s.At(page)
	return !stored || s.void.has(e.Ordinal)
}

// withGuesses returns the working set of next, with the chosen ones of its pages installed.
func withGuesses(next *image.Memory, chosen func(page uint64) bool) []image.HotPage {
	hot, known := make([]image.HotPage, 0, next.Pages()), next.Hot
	for _, e := range next.Extents {
		for page := e.Page; page < e.End(); page++ {
			for ; len(known) > 0 && known[0].Page < page; known = known[1:] {
				hot = append(hot, known[0])
			}
			if !chosen(page) {
				continue
			}
			r := record{proofs: 1, credit: rand.N[uint8](guessWakes)}
			if len(known) > 0 && known[0].Page == page {
				if earlier := recordOf(known[0]); earlier.proofs > 1 && earlier.credit > 0 {
					r = earlier
				} else if earlier.credit == 0 && earlier.misses == 0 { // it is more than a guess, and must outlast a wrong one
					r = earlier.proven()
				}
				known = known[1:]
			}
			hot = append(hot, r.hotPage(page, next))
		}
	}
	return append(hot, known...)
}
