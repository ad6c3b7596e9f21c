package pager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/image"
)

// Markers cost about 9 ms a GB, and most large processes never fork. So a large one gets them only
// when it does: the seccomp filter holds the forks that are called from its code.

const (
	// markAtOncePages take about 0.5 ms.
	markAtOncePages = 64 << 20 / pageSize
	// markPages is how many one thread marks at a time.
	markPages = 4096
	// Code that is closer than codeGapBytes counts as one span. A filter has room for maxCodeSpans.
	codeGapBytes, maxCodeSpans = 64 << 20, 64
)

// markersRefuseZeros is set once the kernel has shown what dropUnmarked relies on.
var markersRefuseZeros atomic.Bool

// Forker says what a fork of a restored process would involve. Spans are in address order.
type Forker struct {
	Copied []Span // the Private and Copied areas without MADV_DONTFORK
	Code   []Span // the executable areas
	// Interruptible means that an everyday signal would make a held fork fail with EINTR.
	Interruptible bool
}

// PlanForks takes a Forker for each space. Call it before TrapFilter and Attach.
func (p *Pager) PlanForks(forkers []Forker) error {
	if len(forkers) == 0 || len(forkers) != len(p.originals) {
		return fmt.Errorf("%w: it has %d processes and %d address spaces", image.ErrUnusable, len(forkers), len(p.originals))
	}
	for i, f := range forkers {
		o, pages := p.originals[i], uint32(0)
		for _, a := range f.Copied {
			r := pagesOf(a.Start, a.End)
			o.toMark = slices.AppendSeq(o.toMark, p.stores[i].pieces(r, markPages))
			for e := range p.stores[i].within(r) {
				pages += e.Count
			}
		}
		if pages <= markAtOncePages || f.Interruptible {
			continue
		}
		if code := joinCode(f.Code); fitsFilter(code) {
			o.heldCode, o.marksLate = code, true
		}
	}
	return nil
}

// FiltersApart reports whether each space needs a TrapFilter of its own. A server's master has the
// same code as its workers, and a SIGCHLD must not fail its forks because theirs are held.
func (p *Pager) FiltersApart() bool {
	return len(p.originals) > 1 && slices.ContainsFunc(p.originals, func(o *original) bool { return o.marksLate })
}

// fitsFilter counts a span once for each 4 GB that it touches, as forkFilter does.
func fitsFilter(code []Span) bool {
	var spans uint64
	for _, span := range code {
		spans += span.End>>32 - span.Start>>32 + 1
	}
	return spans <= maxCodeSpans
}

func joinCode(spans []Span) (joined []Span) {
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.Start < joined[last].End+codeGapBytes {
			joined[last].End = span.End
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// markAll prepares for a held fork. Finding the caller would cost each later fork more than this does.
func (p *Pager) markAll() error {
	for i, o := range p.originals {
		if !o.marksLate {
			continue
		}
		s, err := p.waitAttached(i)
		if err == nil {
			err = s.markPatiently()
		}
		if err != nil && !errors.Is(err, errGone) {
			return err
		}
	}
	return nil
}

// markPatiently starts its pauses afresh after any progress: each event of another thread stops the marking.
func (s *space) markPatiently() error {
	for {
		var outcome error
		if err := persist(s.pager.ctx, func() error {
			before := s.markedRuns.Load()
			if outcome = s.mark(); s.markedRuns.Load() > before {
				return nil
			}
			return outcome
		}); err != nil || !errors.Is(outcome, errLater) {
			return cmp.Or(err, outcome)
		}
	}
}

// mark puts markers on the pending pages that a fork would copy. After errLater it goes on where it stopped.
func (s *space) mark() error {
	s.mu.Lock() // protecting a page that has just come in would hide a write to it
	defer s.mu.Unlock()
	if s.fd < 0 {
		return errGone
	} else if s.mayFork {
		return nil
	}
	if s.markedRuns.Load() == 0 && !s.changing() {
		if err := s.markInParallel(); err != nil {
			return err
		}
	}
	// Between another thread's events there is time for little more than one call.
	for ; len(s.toMark) > 0; s.toMark = s.toMark[1:] {
		if err := s.markPiece(&s.toMark[0]); err != nil {
			return err
		}
	}
	if s.changing() { // it may be a fork that came too early
		return errLater
	}
	s.toMark, s.mayFork = nil, true
	return nil
}

// changing reports whether an event is under way, from the start of its call until after it is read. It needs s.mu.
func (s *space) changing() bool { return s.fd.probe(onePage(allPages.End-1)) == unix.EAGAIN }

// markInParallel gets as far as it can with the large pieces. It needs s.mu locked.
func (s *space) markInParallel() error {
	var group errgroup.Group
	group.SetLimit(loadReaders)
	for i := range s.toMark {
		if piece := &s.toMark[i]; piece.count() >= markPages {
			group.Go(func() error {
				if err := s.markPiece(piece); !errors.Is(err, errLater) {
					return err
				}
				return nil // the rest is left to mark
			})
		}
	}
	return group.Wait()
}

// markPiece takes what it has marked off the piece. It needs s.mu locked.
func (s *space) markPiece(piece *pageRange) error {
	var run pageRange
	for e := range s.private.pending(*piece) {
		if e.Page != run.End {
			if err := s.markRun(run); err != nil {
				return err
			}
			piece.Start, run.Start = e.Page, e.Page
		}
		run.End = e.End()
	}
	if err := s.markRun(run); err != nil {
		return err
	}
	piece.Start = piece.End
	return nil
}

func (s *space) markRun(r pageRange) error {
	if r.count() == 0 {
		return nil
	}
	if errno := s.fd.protect(r); errno != 0 {
		return fmt.Errorf("mark pages: %w", fillError(errno))
	}
	if s.markedRuns.Add(1); markersRefuseZeros.Load() {
		return nil
	}
	if _, errno := s.fd.zero(onePage(r.Start)); errno == unix.EEXIST {
		markersRefuseZeros.Store(true)
	} else if errno == 0 {
		return errors.New("this kernel fills a marked page with zeros, so a fork could not be followed")
	}
	return nil
}
