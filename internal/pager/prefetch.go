package pager

import (
	"context"
	"sync"

	"tidewell/internal/image"
	"tidewell/internal/pace"
)

// hotReadsInFlight keeps a fast disk and several decompressors busy.
const hotReadsInFlight = 8

// hotPiece is one read of the hot file.
type hotPiece struct {
	batch
	index, count int
	memories     []int // of each range
}

// hotPieces lists one of the hot file's two halves, whose first piece has that index.
func (p *Pager) hotPieces(later bool, first int) (pieces []hotPiece) {
	for memory, h := range p.image.HotPages(later) {
		if len(pieces) == 0 || pieces[len(pieces)-1].count == image.MaxReadPages {
			pieces = append(pieces, hotPiece{index: first + len(pieces)})
		}
		piece := &pieces[len(pieces)-1]
		if n := len(piece.ranges) - 1; n >= 0 && piece.memories[n] == memory && piece.ranges[n].End == h.Page {
			piece.ranges[n].End++
		} else {
			piece.ranges, piece.memories = append(piece.ranges, onePage(h.Page)), append(piece.memories, memory)
		}
		piece.count++
		p.workingSetBytes += pageSize
	}
	return pieces
}

// prefetch reads the working set while the tree is rebuilt, and installs each piece once its
// space is attached. The pages on trial are read after that, and nobody waits for them.
func (p *Pager) prefetch() {
	installed := p.hotPieces(false, 0)
	onTrial := p.hotPieces(true, len(installed))
	turns := make(chan struct{}, hotReadsInFlight)
	var reads sync.WaitGroup
	reads.Add(len(installed))
	for _, piece := range installed {
		p.beforeRunning(func() (err error) {
			turns <- struct{}{}
			piece.Pages, err = p.image.ReadHot(p.ctx, pace.WorkingSet, piece.index)
			<-turns
			reads.Done()
			if err != nil {
				return err
			}
			defer piece.Release()
			return piece.each(func(i int, first uint64, content []byte) error {
				return p.installHot(piece.memories[i], first, content)
			})
		})
	}
	p.beforeRunning(p.prefetchZeros)
	p.tasks.Go(func() {
		reads.Wait()
		// The tree runs meanwhile, so only a long list gets more than one reader.
		trialTurns := make(chan struct{}, min(1+len(onTrial)/16, hotReadsInFlight))
		for _, piece := range onTrial {
			trialTurns <- struct{}{}
			p.tasks.Go(func() {
				p.holdTrial(piece)
				<-trialTurns
			})
		}
	})
}

func (p *Pager) holdTrial(piece hotPiece) {
	if !p.watch.on.Load() {
		return
	}
	var err error
	if piece.Pages, err = p.image.ReadHot(p.ctx, pace.WorkingSet, piece.index); err != nil {
		return // a fault will find out
	}
	if !p.holdBack(piece.batch, func(i int) *usage { return p.stores[piece.memories[i]].usage }) {
		piece.Release()
	}
}

// viewer returns a space through which a memory's page can be filled, and the page as that space
// sees it. The space is nil if nobody maps the page.
func (p *Pager) viewer(memory int, page uint64) (*space, uint64, error) {
	if memory < len(p.originals) {
		s, err := p.waitAttached(memory)
		return s, page, err
	}
	for i, l := range p.layout.Spaces {
		for _, m := range l.Mappings {
			if m.Object == memory-len(p.originals) && m.objectPages().contains(page) {
				s, err := p.waitAttached(i)
				return s, page - m.First + m.Pages.Start, err
			}
		}
	}
	return nil, 0, nil
}

func (p *Pager) installHot(memory int, first uint64, content []byte) error {
	s, _, err := p.viewer(memory, first)
	if s == nil {
		return err
	}
	var shared *object
	if memory >= len(p.originals) {
		shared = p.objects[memory-len(p.originals)]
	}
	return persist(p.ctx, func() error { return s.install(shared, first, content) })
}

func (p *Pager) prefetchZeros() error {
	for i, st := range p.stores {
		for _, h := range st.Hot {
			if h.ID != 0 || h.Later {
				continue
			}
			s, page, err := p.viewer(i, h.Page)
			if s != nil {
				err = persist(p.ctx, func() error { return s.fillZeros(page, zeroAheadPages) })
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
