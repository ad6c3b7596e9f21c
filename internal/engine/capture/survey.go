package capture

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// Linux tells how many pages of a mapping were touched, but not which. So a survey has the frozen
// process cut its mappings into pieces, by excluding every other one from core dumps, reads the
// counts, and has it mend them. The next round cuts up only the pieces that were touched in part.
const (
	surveyRounds  = 4
	wideRounds    = 12 // if a process is glimpsed
	piecesPerPage = 8  // how finely a piece is cut, for each of its touched pages
	// leastPieces gets through a huge, almost unused mapping in few rounds.
	leastPieces, hugeMappingPages = 64, 4096
	// maxPieces, over the tree and in one round, bounds the pause and the kernel's memory.
	maxPieces = 24000
	// surveyBytes is the room that a survey needs under the tree's memory limit.
	surveyBytes   = 32 << 20
	hugePageBytes = 2 << 20
)

// surveyed is a process whose touched pages are being narrowed down.
type surveyed struct {
	*liveProcess
	touches
	vdso stub.Area
	open []openArea
}

// openArea is a mapping with pieces that were touched in part.
type openArea struct {
	area   *mapping
	pieces []mapping // in address order
	later  []mapping // those after them, for which this round has no room
	cuts   []uint64  // of this round, from the area's start to its end
}

func (s *saver) survey(ctx context.Context, kind SurveyKind) (found []touches, err error) {
	var processes []*surveyed
	rounds := surveyRounds
	room := s.usage.opts.MemoryBytes - surveyBytes - s.usage.scratchBytes()
	for _, p := range s.live {
		for i := range p.mappings {
			room -= int64(p.mappings[i].ownBytes)
		}
		if sp := newSurveyed(p, kind, s.usage.startsOf(p.pid)); sp != nil {
			if processes = append(processes, sp); sp.glimpsed {
				rounds = wideRounds
			}
		}
	}
	for round, began := 0, time.Now(); round < rounds && hasTimeForRound(ctx, round, began); round++ {
		busy := slices.DeleteFunc(slices.Clone(processes), func(p *surveyed) bool { return len(p.open) == 0 })
		if len(busy) == 0 || s.usage.opts.MemoryBytes > 0 && room < 0 {
			break
		}
		if err := s.onTracer(func() error { return s.narrow(ctx, busy) }); err != nil {
			return nil, err
		}
	}
	for _, p := range processes {
		found = append(found, p.touches)
	}
	return found, nil
}

// hasTimeForRound reports whether one more is likely to end before ctx does, which would lose all that the others have found.
func hasTimeForRound(ctx context.Context, done int, began time.Time) bool {
	deadline, has := ctx.Deadline()
	return !has || done < surveyRounds || time.Until(deadline) > 2*time.Since(began)/time.Duration(done)
}

// newSurveyed returns nil if the process cannot take an injection.
// earlier has where its mappings began at the last survey.
func newSurveyed(live *liveProcess, kind SurveyKind, earlier []uint64) *surveyed {
	idle := kind == OfIdling
	p := &surveyed{liveProcess: live, touches: touches{of: live.pid, childOf: live.parent.pid}}
	var areas []*mapping
	for i := range p.mappings {
		m := &p.mappings[i]
		p.starts = append(p.starts, m.Start)
		switch private := m.Traits&isShared == 0; {
		case m.name == "[vdso]":
			p.vdso = stub.Area{Start: m.Start, End: m.End}
		case m.isKernels() || m.oddFlag != "" || m.Traits&droppable != 0 || m.touchedBytes == 0:
		case private && m.device == 0 || !private && !idle && m.isSharedAnonymous():
			areas = append(areas, m)
		case private && m.changed && m.touchedBytes*8 >= m.residentBytes: // not every file's mapping can be mended
			p.pages = append(p.pages, pager.Span{Start: m.Start, End: m.End})
		}
	}
	// An injection ends with a SIGSTOP, which would discard a SIGCONT.
	continued := slices.ContainsFunc(p.statuses, func(state proc.Fields) bool {
		return (state.Number("SigPnd", 16)|state.Number("ShdPnd", 16))&signalBit(unix.SIGCONT) != 0
	})
	if p.vdso.Start == 0 || continued {
		return nil
	}
	if p.stirred = idle; !idle {
		areas = p.ofRequests(areas, kind == Wide)
	}
	if p.stirred {
		areas = besideTheHeap(areas, earlier)
	}
	for _, m := range areas {
		if p.isOpen(m) {
			p.open = append(p.open, openArea{area: m, pieces: []mapping{*m}})
		}
	}
	return p
}

// isOpen notes a piece that was mostly touched, and reports whether it was touched only in part.
func (p *surveyed) isOpen(m *mapping) bool {
	quarters := uint64(3)
	if p.stirred { // such pages are installed only once, so they are not worth more rounds
		quarters = 1
	}
	// Shared memory may have pages that only other processes have in their tables.
	allSeen := m.Traits&isShared == 0 || m.residentBytes*2 >= m.End-m.Start
	switch {
	case m.touchedBytes == 0, m.hugeBytes > 0 && m.hugeBytes == m.residentBytes:
	case m.hugeBytes == 0 && allSeen && m.touchedBytes*4 >= m.residentBytes*quarters:
		p.pages = append(p.pages, pager.Span{Start: m.Start, End: m.End})
	default:
		return true
	}
	return false
}

// narrow runs one round, on the tracing thread.
func (s *saver) narrow(ctx context.Context, processes []*surveyed) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var injections []*injection
	room := maxPieces
	for _, p := range processes {
		if _, err := p.threads[0].leaveRseq(); err != nil {
			return err
		}
		for i := range p.open {
			room -= p.open[i].planCuts(room)
		}
		injections = append(injections, p.cutAndMend())
	}
	var readers errgroup.Group
	readers.SetLimit(procReaders)
	err := inject(s.init, injections, func() {
		for _, p := range processes {
			readers.Go(func() error { return p.readPieces(ctx) })
		}
		_ = readers.Wait()
	})
	return errors.Join(err, readers.Wait())
}

// planCuts returns how many cuts it has planned, which is about room at most. They are aligned, and so spare huge pages.
func (a *openArea) planCuts(room int) int {
	a.cuts, a.later = append(a.cuts[:0], a.area.Start), nil
	for i, piece := range a.pieces {
		if len(a.cuts) > room {
			a.pieces, a.later = a.pieces[:i], a.pieces[i:]
			break
		}
		pages, count := (piece.End-piece.Start)/pageBytes, piecesPerPage*piece.touchedBytes/pageBytes
		if pages > hugeMappingPages {
			count = max(count, leastPieces)
		}
		count = min(count, uint64(max(room-len(a.cuts), 1)))
		step := uint64(pageBytes) << bits.Len64((pages-1)/count)
		if piece.hugeBytes > 0 {
			step = max(step, hugePageBytes)
		}
		for at := piece.Start; at < piece.End; at += step - at%step {
			a.cuts = append(a.cuts, at)
		}
		a.cuts = append(a.cuts, piece.End)
	}
	a.cuts = slices.Compact(append(a.cuts, a.area.End))
	return len(a.cuts) - 2
}

// advice returns what sets a piece apart from its mapping, and what makes it alike again.
func (a *openArea) advice() (apart, alike int) {
	if a.area.Traits&dontDump != 0 {
		return unix.MADV_DODUMP, unix.MADV_DONTDUMP
	}
	return unix.MADV_DONTDUMP, unix.MADV_DODUMP
}

// cutAndMend returns a round's steps for the leader. They are one table, so that nothing can refuse
// the mending. A cut fails if the process has too many mappings, and its pieces are then counted together.
func (p *surveyed) cutAndMend() *injection {
	leader := *p.tracedProcess
	leader.threads = leader.threads[:1]
	in := &injection{process: &leader, vdso: p.vdso}
	in.addThread(p.innerID, func() {
		for _, a := range p.open {
			apart, _ := a.advice()
			for i := 1; i+1 < len(a.cuts); i += 2 {
				in.table.Call(unix.SYS_MADVISE, a.cuts[i], a.cuts[i+1]-a.cuts[i], apart).Allow()
			}
		}
		in.addStop(p.innerID)
		for _, a := range p.open {
			_, alike := a.advice()
			in.table.Call(unix.SYS_MADVISE, a.area.Start, a.area.End-a.area.Start, alike).Allow()
		}
	})
	return in
}

// readPieces replaces the open pieces by those of their parts that are still open.
func (p *surveyed) readPieces(ctx context.Context) error {
	areas, parts := p.open, make([][]mapping, len(p.open))
	pieces := areas[0].pieces
	err := eachMapping(p.pid, func(m *mapping) error {
		for len(areas) > 0 && (len(pieces) == 0 || pieces[0].End <= m.Start) {
			if len(pieces) > 0 {
				pieces = pieces[1:]
			} else if areas = areas[1:]; len(areas) > 0 {
				pieces = areas[0].pieces
			}
		}
		if len(areas) > 0 && pieces[0].Start <= m.Start && m.End <= pieces[0].End && p.isOpen(m) {
			i := len(p.open) - len(areas)
			parts[i] = append(parts[i], *m)
		}
		return ctx.Err()
	})
	for i := range p.open {
		p.open[i].pieces = append(parts[i], p.open[i].later...)
	}
	p.open = slices.DeleteFunc(p.open, func(a openArea) bool { return len(a.pieces) == 0 })
	return err
}
