package policy

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"tidewell/internal/engine/image"
)

const (
	// worthReading is the chance from which a page is in the hot file: what it costs a wake there, over what a fault would.
	worthReading = 0.03
	// From worthWaiting on, the first answer is sooner if the wake waits for it.
	worthWaiting = 3 * worthReading
	// Below worthListing it is forgotten.
	worthListing = worthReading / 8

	// learning is how far a chance moves towards what a wake has shown.
	learning = 0.75
	// drift is the chance that a program stops using a page from one wake to the next.
	drift = 1.0 / 128
	// reprotect is what the fault of a first write costs, over what it costs to store a page that has not changed.
	reprotect = 1.0 / 8
	// priorUses is how many uses of equally likely pages weigh as much as what was known of those pages.
	priorUses = 50

	// mostPages bounds the working set of a tree, with the pages that are only listed.
	mostPages = 384 << 20 / image.PageSize
)

// Lesson is what one wake has shown about one memory.
type Lesson struct {
	Wakes   int             // that came before it
	Touched map[uint64]bool // the pages that faulted: true if before the first answer
	// Rewritten pages were written to, but have kept their content and so their block.
	Rewritten map[uint64]bool
	// Pending reports whether a stored page never came in. The others may have been used without a fault.
	Pending func(page uint64) bool
	// IsNoise says that no visitor came. Such a wake adds pages, and changes only what its like have added.
	IsNoise bool
}

// Learn returns the working set of next, which was restored as old.
func (l Lesson) Learn(old, next *image.Memory, draws *rand.Rand) (hot []image.HotPage) {
	keep := func(page uint64, r record) {
		if r.chance >= worthListing {
			r.installed, r.ofNoise = !r.isDueForTrial(draws), l.IsNoise
			hot = append(hot, r.hotPage(page, next))
		}
	}
	peers, fresh := l.tally(old), maps.Clone(l.Touched)
	for _, h := range old.Hot {
		r := recordOf(h)
		early, touched := fresh[h.Page]
		delete(fresh, h.Page)
		was, wasStored := old.At(h.Page)
		now, stored := next.At(h.Page)
		unprotected := TreatmentOf(h) == Unprotected
		written := stored && wasStored && (now.ID != was.ID || l.Rewritten[h.Page]) && !unprotected
		switch {
		case wasStored && !stored:
			continue
		case l.IsNoise && !r.ofNoise:
			hot = append(hot, r.hotPage(h.Page, next))
			continue
		case touched || written:
			r.chance, r.behind = r.chance+(1-r.chance)*learning, touched && !early || !touched && r.behind
		case !l.shows(old, h):
			r.chance = peers[oddsOf(r.chance)].adjust(r.chance) * (1 - drift)
		case r.chance >= worthReading:
			r.chance *= 1 - learning
		default: // one more wake without it says little
			r.chance *= 1 - worthWaiting
		}
		if written {
			r.writes = min(r.writes+1, 2)
		} else if !unprotected {
			r.writes = 0
		} else if draws.Float64() < reprotect {
			r.writes = 1
		}
		keep(h.Page, r)
	}
	// A page that so many wakes did without was more likely drawn by one request than needed by all.
	for _, page := range slices.Sorted(maps.Keys(fresh)) {
		keep(page, record{chance: max(1/float64(2*l.Wakes+2), worthReading), behind: !fresh[page]})
	}
	slices.SortFunc(hot, byPage)
	return hot
}

func byPage(a, b image.HotPage) int { return cmp.Compare(a.Page, b.Page) }

// isDueForTrial draws whether to hold a page back. On average that happens once installing it
// for nothing is expected to have cost as much as the fault that finds out.
func (r record) isDueForTrial(draws *rand.Rand) bool {
	return draws.Float64()*r.chance < (1-r.chance)*worthReading
}

// shows reports whether the wake could tell if the page was used.
func (l Lesson) shows(old *image.Memory, h image.HotPage) bool {
	_, touched := l.Touched[h.Page]
	_, stored := old.At(h.Page)
	return TreatmentOf(h) == Held && (touched || !stored || l.Pending(h.Page))
}

// trials are those of pages with about the same chance. They speak for the installed ones too.
type trials struct{ used, expected float64 }

func oddsOf(chance float64) int { return math.Ilogb(chance / (1 + drift - chance)) }

func (l Lesson) tally(old *image.Memory) map[int]trials {
	byOdds := map[int]trials{}
	for _, h := range old.Hot {
		if l.shows(old, h) {
			chance := recordOf(h).chance
			t := byOdds[oddsOf(chance)]
			if _, touched := l.Touched[h.Page]; touched {
				t.used++
			}
			t.expected += chance
			byOdds[oddsOf(chance)] = t
		}
	}
	return byOdds
}

// adjust at most doubles the odds: a collection uses every page, and says little about the next wake.
func (t trials) adjust(chance float64) float64 {
	return min(chance*(t.used+priorUses)/(t.expected+priorUses), 2*chance/(1+chance))
}

// Limit drops the least likely pages of a tree's working sets, if they are too many. Among equals the last memories lose theirs.
func Limit(memories []image.Memory) {
	var chances []float64
	for _, m := range memories {
		for _, h := range m.Hot {
			chances = append(chances, recordOf(h).chance)
		}
	}
	excess := len(chances) - mostPages
	if excess <= 0 {
		return
	}
	slices.Sort(chances)
	bar := chances[excess-1]
	atBar := excess - slices.Index(chances, bar)
	for i := range slices.Backward(memories) {
		memories[i].Hot = slices.DeleteFunc(memories[i].Hot, func(h image.HotPage) bool {
			chance := recordOf(h).chance
			if chance == bar {
				atBar--
			}
			return chance < bar || chance == bar && atBar >= 0
		})
	}
}
