package pager

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

const (
	// zeroAheadPages spares most of the faults on memory that is used for the first time.
	zeroAheadPages = 128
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
	if e, ok := at.wanted(address); !ok {
		p.zeroFaults.Add(1)
	} else {
		content = at.store.usage.appendHeld(scratch[:0], at.page)
		read, afterwards := s.readAhead(at, len(content) > 0)
		defer afterwards()
		if len(content) == 0 {
			content = appendShelved(scratch[:0], e, p.image.Shelved)
		}
		if len(content) == 0 {
			pages, err := p.image.Read(p.ctx, pace.Fault, appendBlocks(nil, e))
			if err != nil {
				return err
			}
			defer pages.Release()
			content, read = pages.Bytes, true
		}
		if read {
			p.faults.Add(1)
		} else {
			p.heldFaults.Add(1)
		}
	}
	p.watch.tick(began)
	p.noteFault(at.store.usage, between(at.page, at.page+uint64(max(len(content)/pageSize, 1))))
	if len(content) > 0 && at.object == nil {
		s.followPointers(content[address%pageSize&^7:])
	}
	defer p.timeFault(began)
	return s.answer(page, at, content)
}

// answer ends the fault on a page, with content from there on, or else with zeros.
func (s *space) answer(page uint64, at place, content []byte) error {
	fill := func() error {
		if len(content) == 0 {
			return s.fillZeros(page, zeroAheadPages)
		}
		return s.install(at.object, at.page, content)
	}
	err := fill()
	if errors.Is(err, errLater) {
		ctx, cancel := context.WithTimeout(s.pager.ctx, faultPatience)
		defer cancel()
		if err = persist(ctx, fill); errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
	}
	if errors.Is(err, ErrLostTrack) {
		return err
	}
	// Its thread still waits if another filled the page through another mapping, or if nobody could.
	s.wake(page)
	return err
}

// wanted returns the pending pages that a fault at that address is taken to need, if its own is one.
func (at place) wanted(address uint64) (image.Extent, bool) {
	e, ok := at.store.firstPending(between(at.page, min(at.page+uint64(policy.ObjectPages(address)), at.limit.End)))
	return e, ok && e.Page == at.page
}

// appendShelved appends the pages at the start of e that take finds on the shelf.
func appendShelved(content []byte, e image.Extent, take func(image.BlockID, []byte) bool) []byte {
	for i := range image.BlockID(e.Count) {
		grown := slices.Grow(content, pageSize)[:len(content)+pageSize]
		if !take(e.ID+i, grown[len(content):]) {
			break
		}
		content = grown
	}
	return content
}
