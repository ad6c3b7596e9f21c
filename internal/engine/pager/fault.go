package pager

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

const (
	// zeroAheadPages spares most of the faults on memory that is used for the first time.
	zeroAheadPages = 128
	// maxReadAheadPages bounds what a fault reads beyond its own page.
	maxReadAheadPages = 32
	// scanPagesBehind is how many pages in a row make a scan.
	scanPagesBehind = 4
	// usualObjectBytes is how far past a fault a program is expected to read on.
	usualObjectBytes = 1024
	// congestedReadPages use up bytes and requests at the same rate on a typical cloud disk.
	congestedReadPages = 16
	missesPerDoubling  = 256
	// faultPatience is how long a fault waits for an event to clear before its thread tries again.
	faultPatience = time.Millisecond
)

// fault serves one fault. scratch is memory that it may use.
func (s *space) fault(address uint64, scratch []byte) error {
	if s.pager.recorder != nil {
		return s.recordFault(address)
	} else if s.putOff(address) {
		return nil
	}
	p, page, began := s.pager, address/pageSize, time.Now()
	at := s.resolve(page)

	var content []byte
	used, first := onePage(at.page), at.page
	if e, ok := at.wanted(address); !ok {
		p.zeroFaults.Add(1)
	} else if content = at.store.usage.appendHeld(scratch[:0], trialOf(e)); len(content) > 0 {
		p.heldFaults.Add(1)
		used.End = first + uint64(len(content)/pageSize)
	} else if content = appendShelved(scratch[:0], e, p.image.Shelved); len(content) > 0 {
		p.heldFaults.Add(1)
		used.End = first + uint64(len(content)/pageSize)
		defer s.afterHit(at)
	} else {
		used.End = e.End()
		m := s.judgeMiss(at)
		if m.around {
			p.shelve(pace.Fault, at)
		} else if m.congested {
			e = at.widen(e)
		}
		pages, err := p.image.Read(p.ctx, pace.Fault, appendBlocks(nil, e))
		if err != nil {
			return err
		}
		defer pages.Release()
		defer s.afterMiss(m, pages.Page(int(at.page-e.Page)))
		p.faults.Add(1)
		first, content = e.Page, pages.Bytes
	}
	if p.watch.tick(began); !at.inHeadWalk() {
		p.noteFault(at.store.usage, used)
	}
	if len(content) > 0 && at.object == nil {
		s.followPointers(content[(at.page-first)*pageSize+address%pageSize&^7:])
	}
	defer func() { p.faultNanos.Add(int64(time.Since(began))) }()
	return s.answer(page, at, first, content)
}

// answer ends the fault on a page, with content for at's store from the page first on, or else with zeros.
func (s *space) answer(page uint64, at place, first uint64, content []byte) error {
	fill := func() error {
		if len(content) == 0 {
			return s.fillZeros(page, zeroAheadPages)
		}
		return s.install(at.object, first, content)
	}
	err := fill()
	if errors.Is(err, errLater) {
		ctx, cancel := context.WithTimeout(s.pager.ctx, faultPatience)
		defer cancel()
		if err = persist(ctx, fill); errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
	}
	// Its thread still waits if another filled the page through another mapping, or if nobody could.
	s.wake(page)
	return err
}

// wanted returns the pending pages that a fault at that address is taken to need, if its own is one.
func (at place) wanted(address uint64) (image.Extent, bool) {
	e, ok := at.store.firstPending(between(at.page, at.page+at.readAhead(address)))
	return e, ok && e.Page == at.page
}

// readAhead returns how many pages to read for a fault: more, the more of the
// pages just before it are in. So a scan doubles its reads, and a random access reads one page,
// or two if what it begins to read may well go on in the next.
func (at place) readAhead(address uint64) uint64 {
	e, ok := at.store.At(at.page)
	if !ok {
		return 1
	}
	var behind uint32
	for behind < min(e.Ordinal, maxReadAheadPages) && at.store.settled.has(e.Ordinal-behind-1) {
		behind++
	}
	least := 1 + crossesPage(address)
	return min(max(uint64(behind), least), at.limit.End-at.page)
}

// crossesPage returns 1 if an object at that address may well go on in the next page, and else 0.
func crossesPage(address uint64) uint64 { return (address%pageSize + usualObjectBytes) / pageSize }

// widen returns as much around e as one request to a congested disk can bring at no extra cost.
// A store that faults on and on gets more: it has a backlog, and only one fault in the queue at a time.
func (at place) widen(e image.Extent) image.Extent {
	width := uint64(congestedReadPages) << min(at.store.cost.Load()/missCost/missesPerDoubling, 2)
	start := e.Page - e.Page%width
	return at.store.From(e.Page)[0].Clip(start, max(start+width, e.End()))
}

// trialOf returns what to install of held-back pages, where e would be read from the disk.
// Short of a scan it is one page, so that its neighbours have to prove themselves.
func trialOf(e image.Extent) pageRange {
	if e.Count < scanPagesBehind {
		return onePage(e.Page)
	}
	return between(e.Page, e.End())
}
