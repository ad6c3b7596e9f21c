package replay

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/trace"
)

// present uses package policy as the pager does.
type present struct {
	draws    *rand.Rand
	memories []image.Memory // with the policy's working sets
	wakes    int

	forecasts    map[process]*policy.Forecast
	touched      []map[uint64]bool
	lastFault    float64
	answered     bool
	behind       []hotPage
	missedBehind int
}

type process struct{ memory, serial int }

func (p *present) begin(w *wake, _ []trace.Request) float64 {
	if p.memories == nil { // what the surveys saw
		for _, m := range w.Memories {
			p.memories = append(p.memories, m.Memory)
		}
	}
	*p = present{draws: p.draws, memories: p.memories, wakes: p.wakes, forecasts: map[process]*policy.Forecast{}}
	var ahead []hotPage
	for i, m := range p.memories {
		p.touched = append(p.touched, map[uint64]bool{})
		for _, h := range m.Hot {
			page := hotPage{i, h.Page, policy.TreatmentOf(h) != policy.Held}
			if !h.Later {
				ahead = append(ahead, page)
			} else if h.ID != 0 {
				p.behind = append(p.behind, page)
			}
		}
	}
	return w.load(0, ahead)
}

func (p *present) zeros(w *wake, t *trace.Fault) { p.note(w, t.Memory, t.Page, 1) }

func (p *present) note(w *wake, memory int, page uint64, count int) {
	p.answered = p.answered || p.lastFault > 0 && w.now-p.lastFault > micros(policy.BurstPause)
	p.lastFault = w.now
	for i := range uint64(count) {
		p.touched[memory][page+i] = p.touched[memory][page+i] || !p.answered
	}
}

func (p *present) fault(f fault) {
	note := func(page uint64, count int) { p.note(f.wake, f.Memory, page, count) }
	from, pages := policy.FromDisk, policy.ObjectPages(uint64(f.Offset))
	if f.isHeld(f.ordinal) {
		from, pages = policy.FromTrial, 1
	} else if f.isShelved(f.ordinal) {
		from = policy.FromShelf
	}
	if from != policy.FromTrial && policy.IsBehind(&p.memories[f.Memory], f.Page) {
		if p.missedBehind++; p.missedBehind == policy.MissesForBehind(len(p.behind)) {
			f.load(f.now, p.behind)
		}
	}
	key := process{f.Memory, f.m.serial(f.Process)}
	if p.forecasts[key] == nil {
		p.forecasts[key] = new(policy.Forecast)
	}
	advice := p.forecasts[key].Fault(time.Duration(f.now*1000), f.position, f.m.Pages(), from, f.prices())
	var window policy.Range
	if size := max(advice.Read.Size(), advice.Install.Size()); size > 0 && from == policy.FromDisk {
		window = policy.Around(f.position, min(size, image.WindowPages))
	}
	note(f.Page, f.serve(pages, window))
	f.follow(note)
	f.queue(f.m, f.onwards(advice.Install), f.m.of(f.Process))
	if advice.Read.Size() > max(advice.Install.Size(), window.Size()) {
		f.queue(f.m, f.onwards(advice.Read), nil)
	}
}

// onwards lists the ordinals in a range, from the fault's on and then those before it.
func (f fault) onwards(r policy.Range) []int {
	cut := min(max(policy.Around(f.position, image.MaxReadPages).Start, r.Start), r.End)
	return slices.Concat(f.m.within(policy.Range{Start: cut, End: r.End}), f.m.within(policy.Range{Start: r.Start, End: cut}))
}

func (p *present) learn(w *wake, next []trace.Memory) {
	memories := make([]image.Memory, len(next))
	for i, from := range w.Heirs {
		if memories[i].Extents = next[i].Extents; from >= 0 {
			lesson := policy.Lesson{Wakes: p.wakes, Touched: p.touched[from], Pending: w.memories[from].isPending}
			memories[i].Hot = lesson.Learn(&p.memories[from], &memories[i], p.draws)
		}
	}
	policy.Limit(memories)
	p.memories, p.wakes = memories, p.wakes+1
}
