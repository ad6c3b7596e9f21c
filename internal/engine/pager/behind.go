package pager

import (
	"golang.org/x/sync/errgroup"

	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

// The second half of the hot file has the routes that followed a wake's first answer, and its doubtful pages.
// Many wakes answer one request and never need it. See journal/design/second-half.md.

// loadBehind reads that half once faults ask for it, or at once for a page load. What cannot be read stays pending.
func (p *Pager) loadBehind(pieces []hotPiece) {
	waiting := func() int { return p.opts.Pace.Waiting(p.opts.Stack) }
	if len(pieces) == 0 || wait.On(p.ctx, p.mayRun) != nil || waiting() < 2 && wait.On(p.ctx, p.watch.wantsBehind) != nil {
		return
	}
	class := pace.Likely
	if waiting() > 0 { // behind other wakes' loads, it would come after its pages' faults
		class = pace.WorkingSet
	}
	var group errgroup.Group
	group.SetLimit(readers)
	for _, piece := range pieces {
		group.Go(func() error {
			packed, err := p.image.ReadHot(p.ctx, class, piece.index)
			if err != nil {
				return err
			}
			return p.installPiece(piece, packed)
		})
	}
	_ = group.Wait()
}
