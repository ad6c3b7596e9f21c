package replay

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/trace"
)

// previous is the pager's rules as of c14f7b6, less those that make a process broad after its first sleep.
type previous struct {
	rand  *rand.Rand
	sets  []map[uint64]oldRecord
	wakes int

	stores            []*oldStore
	bursts, shelfHits int
	noted             [2]int
	lastFault         float64
	collected         bool
}

type oldRecord struct {
	proofs, credit, misses, writes uint8
	behind                         bool
}

type oldStore struct {
	faulted         map[uint64]bool
	misses          map[uint64]int
	lastMiss        uint64
	cost, burstCost int
	burst, heads    int
	loadsRest       bool
}

var oldStages = [...]struct{ trial, memory uint8 }{{1, 1}, {3, 16}, {6, 32}, {12, 32}}

func (p *previous) begin(w *wake, _ []trace.Request) float64 {
	if p.sets == nil {
		for _, m := range w.Memories {
			set := map[uint64]oldRecord{}
			for _, h := range m.Hot {
				set[h.Page] = oldRecord{h.Usage[0], h.Usage[1], h.Usage[2], h.Usage[3], h.Later}
			}
			p.sets = append(p.sets, set)
		}
	}
	*p = previous{rand: p.rand, sets: p.sets, wakes: p.wakes}
	var halves [2][]hotPage
	for i, set := range p.sets {
		p.stores = append(p.stores, &oldStore{faulted: map[uint64]bool{}, misses: map[uint64]int{}})
		for _, page := range slices.Sorted(maps.Keys(set)) {
			if r, half := set[page], 0; r.misses < oldStages[r.proofs].trial {
				if r.credit == 0 || r.behind {
					half = 1
				}
				halves[half] = append(halves[half], hotPage{i, page, r.credit > 0})
			}
		}
	}
	return w.start(halves[0], halves[1])
}

func (p *previous) attend(*wake, trace.Request) {}

func (p *previous) zeros(w *wake, t *trace.Fault) { p.tick(w.now); p.note(t.Memory, t.Page, 1) }

func (p *previous) tick(now float64) {
	if p.lastFault != 0 && now-p.lastFault > 100e3 {
		p.bursts, p.shelfHits = p.bursts+1, 0
	}
	p.lastFault = now
}

func (p *previous) note(memory int, page uint64, count int) {
	noted, most := &p.noted[min(p.bursts, 1)], 4096
	if count >= 4 && p.wakes > 0 {
		most = 768
	}
	if *noted+count <= most {
		*noted += count
		for i := range uint64(count) {
			p.stores[memory].faulted[page+i] = p.stores[memory].faulted[page+i] || p.bursts == 0
		}
	}
}

func (p *previous) fault(f fault) {
	st, page, pages := p.stores[f.Memory], f.Page, f.m.Pages()
	if p.tick(f.now); st.burst != p.bursts {
		st.burst, st.burstCost = p.bursts, 0
	}
	behind := 0
	for behind < min(f.ordinal, 32) && f.m.installedAt(f.Process, f.ordinal-behind-1) <= f.now {
		behind++
	}
	most, isHead := max(behind, policy.ObjectPages(uint64(f.Offset))), page%64 == 0
	window := policy.Range{Start: f.position - int(page%64), End: f.position - int(page%64) + 64}
	learns := p.noted[min(p.bursts, 1)] < 4096 && p.shelfHits < 1024
	cost, around, guess := 0, policy.Range{}, false
	switch {
	case f.isHeld(f.ordinal):
		if most < 4 {
			most = 1
		}
	case f.isShelved(f.ordinal):
		p.shelfHits++
		cost, guess = 1, !learns
	case f.Request > 300: // congested
		cost, most = 4, max(most, 16<<min(st.cost/4/256, 2))
	default:
		soFar, enough := st.burstCost/4, 3
		newGround := soFar >= 128 || p.wakes < 3 && soFar >= 96
		if newGround && soFar >= pages/256 && p.shelfHits >= 16 {
			enough = 1
		} else if newGround {
			enough = 2
		}
		if cost = 4; !isHead || st.heads < 6 {
			if page != st.lastMiss+1 {
				st.misses[page/64]++
			}
			if st.lastMiss = page; st.misses[page/64] >= enough {
				delete(st.misses, page/64)
				around, cost, guess = window, 6, !learns
			} else if newGround && !isHead && f.Rich {
				if cost, guess = 6, !learns; learns {
					f.queue(f.m, f.m.within(window), nil)
				}
			}
		}
		p.countHead(f, isHead && behind == 0)
	}
	if count := f.serve(most, around); !isHead || st.heads < 6 {
		p.note(f.Memory, page, count)
	}
	f.follow(func(page uint64, count int) { p.note(f.Memory, page, count) })
	if guess {
		f.queue(f.m, f.m.within(window), f.m.of(f.Process))
	}
	enough := 4 * max(pages/64, 512)
	if pages > 65536 {
		enough = 4 * 4096
	}
	if st.cost, st.burstCost = st.cost+cost, st.burstCost+cost; st.burstCost >= enough && !st.loadsRest {
		st.loadsRest, p.collected = true, true
		f.queue(f.m, f.m.within(policy.Range{End: 1 << 40}), f.m.of(f.Process))
	}
}

func (p *previous) countHead(f fault, isHead bool) {
	st := p.stores[f.Memory]
	if !isHead {
		if st.heads > 0 && st.heads < 6 {
			st.heads--
		}
	} else if st.heads++; st.heads == 6 {
		var heads []int
		for _, e := range f.m.Extents {
			for page := (e.Page + 63) / 64 * 64; page < e.End(); page += 64 {
				heads = append(heads, int(e.Ordinal)+int(page-e.Page))
			}
		}
		slices.SortFunc(heads, func(a, b int) int { return cmp.Compare(f.m.positions[a], f.m.positions[b]) })
		f.queue(f.m, heads, f.m.of(f.Process))
	}
}

func (p *previous) n(most uint8) uint8 { return uint8(p.rand.UintN(uint(most))) }

func (p *previous) proven(r oldRecord) oldRecord {
	if r.proofs <= 1 {
		return oldRecord{proofs: 2, credit: 8 + p.n(24)}
	}
	return oldRecord{proofs: 3, credit: 32 + p.n(96)}
}

func (p *previous) learn(w *wake, next []trace.Memory) {
	firstCredit := uint8(0)
	if !p.collected && p.wakes == 0 {
		firstCredit = uint8(min(max(p.noted[0]/48, 4), 64))
	} else if !p.collected && p.wakes < 3 {
		firstCredit = 6
	}
	sets := make([]map[uint64]oldRecord, len(next))
	for i, from := range w.Heirs {
		if sets[i] = map[uint64]oldRecord{}; from < 0 {
			continue
		}
		faulted := maps.Clone(p.stores[from].faulted)
		for _, page := range slices.Sorted(maps.Keys(p.sets[from])) {
			r := p.sets[from][page]
			if r.proofs == 0 {
				continue
			}
			early, seen := faulted[page]
			delete(faulted, page)
			keep, behind := true, seen && !early || !seen && r.behind
			written := !p.collected && !(r.credit > 0 && r.writes > 1) && r.misses < oldStages[r.proofs].trial && isWritten(&w.Memories[from].Memory, &next[i].Memory, page)
			switch {
			case written && r.writes > 0:
				r = p.proven(r)
				r.writes = 8 + p.n(16)
			case seen:
				r = p.proven(r)
			case r.credit > 0:
				r.credit, r.writes = r.credit-1, max(r.writes, 1)-1
			default:
				r.misses, r.writes = r.misses+1, max(r.writes, 1)-1
				keep = r.misses < oldStages[r.proofs].memory
			}
			if r.behind = behind; written {
				r.writes = max(r.writes, 1)
			}
			if keep {
				sets[i][page] = r
			}
		}
		for _, page := range slices.Sorted(maps.Keys(faulted)) {
			r := oldRecord{proofs: 1}
			switch early := faulted[page]; {
			case firstCredit > 0 && early:
				r.credit = 1 + p.n(firstCredit)
			case firstCredit > 0:
				r.credit, r.behind = 1+p.n(min(firstCredit, 6)), true
			case !early:
				r.misses = 14
			}
			sets[i][page] = r
		}
	}
	p.sets, p.wakes = sets, p.wakes+1
}

func isWritten(old, next *image.Memory, page uint64) bool {
	was, stored := old.At(page)
	now, still := next.At(page)
	return stored && still && was.ID != now.ID
}
