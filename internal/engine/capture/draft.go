package capture

import (
	"context"
	"fmt"
	"slices"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// Draft stores the memory of a tree while it runs, in opts.Draft, so that a Save with those options has only the rest to write.
// served is the tree's pager, or nil. It may be repeated, and returns how much was new. The tree notices nothing.
func Draft(ctx context.Context, init *stub.Init, served *pager.Pager, opts SaveOptions) (_ image.Ref, bytes int64, _ error) {
	s := &saver{Frozen: &Frozen{init: init, pager: served}, keeping: opts.Keeping}
	for _, pid := range descendantsOf(init.PID()) {
		p := &liveProcess{tracedProcess: &tracedProcess{pid: pid}, saved: &process{}}
		p.mappings, _ = readMappings(ctx, pid, &s.mappings) // it may have ended
		if status, err := proc.Status(pid); err == nil {
			s.uid = status.Int("Uid")
		}
		s.live = append(s.live, p)
	}
	l, err := s.newLayout(ctx)
	if err != nil {
		return image.Ref{}, 0, fmt.Errorf("draft processes: %w", err)
	}
	l.paged, _ = findPagedMemfds(s.live) // or the save writes those
	spaces := make([]pager.Space, len(s.live))
	for i, p := range s.live {
		spaces[i].PID = p.pid
		// This also takes the digests of its files, which the save then finds ready.
		if space, err := l.add(p.pid, p.saved, withoutOverlaps(p.mappings)); err == nil {
			spaces[i].Areas = space.content
		}
	}
	return opts.Draft.Revise(ctx, served, spaces, opts.Dir, opts.Image)
}

// withoutOverlaps mends a list that has changed while it was read.
func withoutOverlaps(mappings []mapping) []mapping {
	var end uint64
	for i := range mappings {
		m := &mappings[i]
		if m.Start < end {
			m.Offset, m.Start = m.Offset+end-m.Start, end
		}
		end = max(end, m.End)
	}
	return slices.DeleteFunc(mappings, func(m mapping) bool { return m.Start >= m.End })
}
