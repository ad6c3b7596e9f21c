package pager

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/trace"
	"tidewell/internal/pace"
)

// recorder traces a wake. While it does, pages come in one at a time and only when touched.
type recorder struct {
	began time.Time

	mu   sync.Mutex
	wake trace.Wake
}

// recordFault serves a fault with its own page alone, and traces it.
func (s *space) recordFault(address uint64) error {
	p, r, page := s.pager, s.pager.recorder, address/pageSize
	at := s.resolve(page)
	f := trace.Fault{At: time.Since(r.began), Memory: p.indexOf(at.store), Process: int(s.serial), Page: at.page, Offset: int(address % pageSize)}
	var content []byte
	if e, ok := at.store.firstPending(onePage(at.page)); ok {
		pages, err := p.image.Read(p.ctx, pace.Fault, []image.BlockID{e.ID})
		if err != nil {
			return err
		}
		defer pages.Release()
		p.faults.Add(1)
		content = pages.Bytes
	}
	f.Zeros, f.Until = content == nil, time.Since(r.began)
	r.mu.Lock()
	r.wake.Faults = append(r.wake.Faults, f)
	r.mu.Unlock()
	return s.answer(page, at, content, nil)
}

// indexOf returns the memory that a store, or its clone, was made from, or -1 for nil.
func (p *Pager) indexOf(st *store) int {
	return slices.IndexFunc(p.stores, func(other *store) bool { return st != nil && other.Memory == st.Memory })
}

// Attend says that a request for that path is about to reach the tree's stack. Call done when it is over.
func (p *Pager) Attend(path string) (done func()) {
	r := p.recorder
	if r == nil {
		return func() {}
	}
	at := time.Since(r.began)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wake.Requests = append(r.wake.Requests, trace.Request{At: at, Until: time.Since(r.began), Path: path})
	}
}

func (p *Pager) recordHeirs(sources []source) {
	if r := p.recorder; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wake.Heirs = nil
		for _, src := range sources {
			r.wake.Heirs = append(r.wake.Heirs, p.indexOf(src.old))
		}
	}
}

// writeTrace leaves out a tree that was never saved.
func (p *Pager) writeTrace() {
	r := p.recorder
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wake.Heirs == nil {
		return
	}
	r.wake.Number = p.layout.Wakes
	for i, st := range p.stores {
		m := trace.Memory{Memory: *st.Memory, Shared: i >= len(p.originals)}
		for _, e := range st.Extents {
			for part, position := range p.image.Positions(e) {
				m.Places = append(m.Places, trace.Place{Page: part.Page, Position: position, Count: int(part.Count)})
			}
		}
		r.wake.Memories = append(r.wake.Memories, m)
	}
	if err := r.wake.Write(p.opts.TraceDir); err != nil {
		slog.Warn("could not write a trace", "stack", p.opts.Stack, "error", err)
	}
}
