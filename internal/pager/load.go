package pager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/image"
	"tidewell/internal/pace"
)

const (
	eagerReaders      = 8
	backgroundReaders = 4
	// loadRestAfterFaults is where a tree has shown that it wants most of its memory, as in a full
	// collection. Until then, loading it would only take the disk and the memory from other wakes.
	loadRestAfterFaults = 4096
)

func (p *Pager) loadRest() {
	p.tasks.Go(func() {
		if p.opts.Pace.Shortfall() > 0 {
			return
		}
		// What cannot be read stays pending: the tree may never need it.
		if err := p.loadAll(pace.Background, backgroundReaders); err != nil && p.ctx.Err() == nil {
			slog.Warn("could not load the rest of an image", "stack", p.opts.Stack, "error", err)
		}
	})
}

// loadAll loads every pending page of every space.
func (p *Pager) loadAll(class pace.Class, readers int) error {
	return p.eachSpace(func(s *space) error {
		group, ctx := errgroup.WithContext(p.ctx)
		group.SetLimit(readers)
		loadInPieces := func(st *store, o *object, r pageRange) {
			for piece := range st.pieces(r, image.MaxReadPages) {
				if _, ok := st.firstPending(piece); ok && ctx.Err() == nil {
					group.Go(func() error { return p.load(ctx, class, s, o, piece) })
				}
			}
		}
		loadInPieces(s.private, nil, allPages)
		s.mu.RLock()
		mappings := s.mappings
		s.mu.RUnlock()
		for _, m := range mappings {
			o := p.objects[m.Object]
			loadInPieces(o.store, o, m.objectPages())
		}
		return errors.Join(group.Wait(), p.ctx.Err())
	})
}

// load copies the pending pages of r into s. They belong to o, or to its private memory if o is nil.
func (p *Pager) load(ctx context.Context, class pace.Class, s *space, o *object, r pageRange) error {
	st := s.private
	if o != nil {
		st = o.store
	}
	return p.readPending(ctx, class, st, r, func(first uint64, pages image.Pages) error {
		defer pages.Release()
		return persist(ctx, func() error { return s.install(o, first, pages.Bytes) })
	})
}

// loadObject writes the pending pages of r into the memfd, which also reaches those that nobody maps.
func (p *Pager) loadObject(o *object, r pageRange) error {
	return p.readPending(p.ctx, pace.Fault, o.store, r, func(first uint64, pages image.Pages) error {
		defer pages.Release()
		o.mu.Lock()
		defer o.mu.Unlock()
		for e := range o.pending(between(first, first+uint64(pages.Count()))) {
			part := pages.Bytes[(e.Page-first)*pageSize:][:e.Count*pageSize]
			if _, err := o.file.WriteAt(part, int64(e.Page*pageSize)); err != nil {
				return fmt.Errorf("fill shared memory: %w", err)
			}
			o.noteHashes(e, part)
			o.settled.add(e.Ordinal, e.Count)
		}
		return nil
	})
}

// readPending passes use the pending pages of r, which it must release. Loaded pages
// between them come along, since one larger read is cheaper than two.
func (p *Pager) readPending(ctx context.Context, class pace.Class, st *store, r pageRange,
	use func(first uint64, pages image.Pages) error) error {
	for whole := range st.within(r) {
		for rest := between(whole.Page, whole.End()); ; {
			first, ok := st.firstPending(between(rest.Start, min(rest.End, rest.Start+image.MaxReadPages)))
			if !ok {
				if rest.Start += image.MaxReadPages; rest.Start >= rest.End {
					break
				}
				continue
			}
			pages, err := p.image.Read(ctx, class, first.ID, int(min(rest.End-first.Page, image.MaxReadPages)))
			if err != nil {
				return err
			}
			rest.Start = first.Page + uint64(pages.Count())
			if err := use(first.Page, pages); err != nil {
				return err
			}
		}
	}
	return nil
}
