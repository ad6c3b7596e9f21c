package replay

import (
	"math"
	"math/rand/v2"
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
	if f.isHeld(f.ordinal) {
		p.note(f.wake, f.Memory, f.Page, f.serve(1, policy.Range{}))
		return
	} else if policy.IsBehind(&p.memories[f.Memory], f.Page) {
		if p.missedBehind++; p.missedBehind == policy.MissesForBehind(len(p.behind)) {
			f.load(f.now, p.behind)
		}
	}
	key := process{f.Memory, f.m.serial(f.Process)}
	if p.forecasts[key] == nil {
		p.forecasts[key] = new(policy.Forecast)
	}
	advice := p.forecasts[key].Fault(time.Duration(f.now*1000), f.Page, f.position, f.m.Pages(), f.prices())
	p.note(f.wake, f.Memory, f.Page, f.serve(policy.ObjectPages(uint64(f.Offset)), advice.Window))
	f.installBeside(advice.Window)
	if advice.Rest == policy.Now {
		f.queue(f.m, f.m.within(policy.Range{End: math.MaxInt}), f.m.of(f.Process))
	}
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
