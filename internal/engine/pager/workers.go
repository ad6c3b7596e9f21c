package pager

import (
	"slices"
	"sync"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/wait"
)

// Large forks of one process are the workers of a server such as Puma or gunicorn. Any of them can take
// the waking request, so a wake waits for only one with a large working set. The others are reserves: each is
// kept from running until its own working set is in, since it would take requests and fault through them.

// headStart is how long the first worker runs alone. It may have a job to finish before it accepts the
// request, and Ruby changes threads every 100 ms. A reserve that is seldom used is colder than the wait.
const headStart = 150 * time.Millisecond

// largeSetPages take about as long to install as the rest of a wake does.
const largeSetPages = 32 << 20 / pageSize

// areForks reports whether two large memories descend from one exec. Their highest page is the top
// of the stack, which each exec draws afresh.
func areForks(a, b *image.Memory) bool {
	top := func(m *image.Memory) uint64 { return m.Extents[len(m.Extents)-1].End() }
	return len(a.Extents) > 0 && b.Pages() >= largeSetPages && top(a) == top(b)
}

// reserve is a worker that the wake does not wait for.
type reserve struct {
	pieces []hotPiece
	ready  chan struct{} // closed once the pieces are installed, or have failed
}

func awaitedPages(m *image.Memory) (pages int) {
	for _, h := range m.Hot {
		if !h.Later {
			pages++
		}
	}
	return pages
}

func hasLargeSet(m image.Memory) bool { return awaitedPages(&m) >= largeSetPages }

func (p *Pager) findReserves() {
	first := slices.IndexFunc(p.image.Memories[:len(p.originals)], hasLargeSet)
	if first < 0 || p.isWhole() {
		return
	}
	for i := first + 1; i < len(p.originals); i++ {
		if areForks(&p.image.Memories[first], &p.image.Memories[i]) {
			p.originals[i].reserve = &reserve{ready: make(chan struct{})}
		}
	}
}

// withoutReserves hands the reserves their pieces, and returns the rest.
func (p *Pager) withoutReserves(pieces []hotPiece) []hotPiece {
	isUrgent := func(memory int) bool { return memory >= len(p.originals) || p.originals[memory].reserve == nil }
	return slices.DeleteFunc(pieces, func(piece hotPiece) bool {
		if slices.ContainsFunc(piece.memories, isUrgent) {
			return false
		}
		r := p.originals[piece.memories[0]].reserve
		r.pieces = append(r.pieces, piece)
		return true
	})
}

// loadReserves lets the reserves run, one after the other.
func (p *Pager) loadReserves() {
	headStartOver := sync.OnceFunc(func() {
		_ = wait.On(p.ctx, p.mayRun)
		wait.For(p.ctx, headStart)
	})
	// Before the sleep the workers shared their pages, so a copy for each may not fit.
	fits := p.opts.MemoryBytes == 0 || p.workingSetBytes < p.opts.MemoryBytes*3/4
	for _, o := range p.originals {
		if o.reserve == nil {
			continue
		}
		headStartOver()
		if fits {
			p.loadPieces(o.reserve.pieces)
		}
		close(o.reserve.ready)
	}
}

// putOff serves a fault later, if it is a reserve's and comes too early. The faults of the rebuild are not.
func (s *space) putOff(address uint64) bool {
	p := s.pager
	if s.reserve == nil || !wait.Closed(p.mayRun) || wait.Closed(s.reserve.ready) {
		return false
	}
	p.tasks.Go(func() {
		<-s.reserve.ready
		p.fail(s.fault(address, nil))
	})
	return true
}

// IsReserve reports whether the process with that memory is kept from running until after the wake.
func (p *Pager) IsReserve(memory int) bool { return p.originals[memory].reserve != nil }
