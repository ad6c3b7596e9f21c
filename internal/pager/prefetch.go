package pager

import (
	"context"
	"slices"
	"sync"

	"tidewell/internal/image"
	"tidewell/internal/pace"
)

// hotReadsInFlight keeps a fast disk busy without starving the faults of other stacks.
const hotReadsInFlight = 4

// hotPiece is one read of the hot file.
type hotPiece struct {
	first, count int
	runs         []hotRun
}

// hotRun is neighbouring pages of one memory.
type hotRun struct {
	memory int
	pages  pageRange
}

// hotPieces lists one of the hot file's two halves, which begins at its page first.
func (p *Pager) hotPieces(later bool, first int) (pieces []hotPiece, end int) {
	for memory, h := range p.image.HotPages(later) {
		if len(pieces) == 0 || pieces[len(pieces)-1].count == image.MaxReadPages {
			pieces = append(pieces, hotPiece{first: first})
		}
		piece := &pieces[len(pieces)-1]
		if n := len(piece.runs) - 1; n >= 0 && piece.runs[n].memory == memory && piece.runs[n].pages.End == h.Page {
			piece.runs[n].pages.End++
		} else {
			piece.runs = append(piece.runs, hotRun{memory, onePage(h.Page)})
		}
		piece.count++
		first++
	}
	return pieces, first
}

// each passes use the content of each run.
func (piece hotPiece) each(pages image.Pages, use func(r hotRun, content []byte) error) error {
	rest := pages.Bytes
	for _, r := range piece.runs {
		size := r.pages.count() * pageSize
		if err := use(r, rest[:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	return nil
}

// prefetch reads the working set while the tree is rebuilt, and installs each piece once its
// space is attached. The pages on trial are read after that, and nobody waits for them.
func (p *Pager) prefetch() {
	installed, count := p.hotPieces(false, 0)
	onTrial, count := p.hotPieces(true, count)
	p.workingSetBytes = int64(count) * pageSize
	turns := make(chan struct{}, hotReadsInFlight)
	var reads sync.WaitGroup
	reads.Add(len(installed))
	for _, piece := range installed {
		p.beforeRunning(func() error {
			turns <- struct{}{}
			pages, err := p.image.ReadHot(p.ctx, pace.WorkingSet, piece.first, piece.count)
			<-turns
			reads.Done()
			if err != nil {
				return err
			}
			defer pages.Release()
			return piece.each(pages, p.installHot)
		})
	}
	p.beforeRunning(p.prefetchZeros)
	p.tasks.Go(func() {
		reads.Wait()
		for _, piece := range onTrial {
			p.holdTrial(piece)
		}
	})
}

func (p *Pager) holdTrial(piece hotPiece) {
	if !p.watch.on.Load() {
		return
	}
	pages, err := p.image.ReadHot(p.ctx, pace.WorkingSet, piece.first, piece.count)
	if err != nil {
		return // a fault will find out
	}
	held := p.holdBack(pages, func() {
		_ = piece.each(pages, func(r hotRun, content []byte) error {
			p.stores[r.memory].usage.hold(r.pages.Start, content)
			return nil
		})
	})
	if !held {
		pages.Release()
	}
}

func (p *Pager) installHot(r hotRun, content []byte) error {
	index, shared := r.memory, (*object)(nil)
	if objectIndex := r.memory - len(p.originals); objectIndex >= 0 {
		shared = p.objects[objectIndex]
		index = slices.IndexFunc(p.layout.Spaces, func(l spaceLayout) bool {
			return slices.ContainsFunc(l.Mappings, func(m mapping) bool {
				return m.Object == objectIndex && m.objectPages().contains(r.pages.Start)
			})
		})
		if index < 0 {
			return nil
		}
	}
	s, err := p.waitAttached(index)
	if err != nil {
		return err
	}
	return persist(p.ctx, func() error { return s.install(shared, r.pages.Start, content) })
}

func (p *Pager) prefetchZeros() error {
	for i := range p.originals {
		for _, h := range p.stores[i].Hot {
			if h.ID != 0 || h.Later {
				continue
			}
			s, err := p.waitAttached(i)
			if err == nil {
				err = persist(p.ctx, func() error { return s.fillZeros(h.Page, zeroAheadPages) })
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Pager) waitAttached(index int) (*space, error) {
	o := p.originals[index]
	select {
	case <-o.attached:
		return o.space, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
}
