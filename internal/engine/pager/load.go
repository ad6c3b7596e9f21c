package pager

import (
	"cmp"
	"context"
	"fmt"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

// loadShared loads the shared memory that a space maps, before it runs.
func (s *space) loadShared() error {
	for _, m := range s.shared {
		if err := s.pager.stream(pace.WorkingSet, s, s.pager.objects[m.Object], m.objectPages()); err != nil {
			return err
		}
	}
	return nil
}

// stream is load in large reads, on many cores. The process may be running.
func (p *Pager) stream(class pace.Class, s *space, o *object, r pageRange) error {
	var booking *pace.Booking
	if class < pace.Load { // the background takes its time
		booking = p.opts.Pace.BookLoad(p.sizeOf(s.storeOf(o).pendingIn(r)))
		defer booking.End()
	}
	return p.image.Load(p.ctx, class, s.storeOf(o).appendWants(nil, r, 0), s.putter(class, o, booking))
}

// putter installs what a load brings, with memory that is taken in that class.
func (s *space) putter(class pace.Class, o *object, booking *pace.Booking) image.Put {
	return func(_ int, page uint64, content []byte) error {
		p := s.pager
		p.opts.Pace.TakeMemory(p.ctx, class, p.opts.Stack, int64(len(content)))
		defer booking.Took(len(content))
		return persist(p.ctx, func() error { return s.install(o, page, content) })
	}
}

// load copies the pending pages of r into s. They belong to o, or to its private memory if o is nil.
func (p *Pager) load(ctx context.Context, class pace.Class, s *space, o *object, r pageRange) error {
	return p.readPending(ctx, class, s.storeOf(o), r, func(b batch) error { return s.installBatch(ctx, o, b) })
}

func (s *space) installBatch(ctx context.Context, o *object, b batch) error {
	defer b.Release()
	return b.each(func(_ int, first uint64, content []byte) error {
		return persist(ctx, func() error { return s.install(o, first, content) })
	})
}

func (p *Pager) loadObjects() (err error) {
	for _, o := range p.objects {
		err = cmp.Or(err, p.loadObject(o))
	}
	return err
}

// loadObject writes the pending pages into the memfd, which also reaches those that nobody maps.
func (p *Pager) loadObject(o *object) error {
	return p.readPending(p.ctx, pace.Fault, o.store, allPages, func(b batch) error {
		defer b.Release()
		o.mu.Lock()
		defer o.mu.Unlock()
		return b.each(func(i int, first uint64, content []byte) error {
			for e := range o.pending(b.ranges[i]) {
				part := content[(e.Page-first)*pageSize:][:e.Count*pageSize]
				if err := fillFile(o.file, e.Page, part); err != nil {
					return fmt.Errorf("fill shared memory: %w", err)
				}
				o.settled.add(e.Ordinal, e.Count)
			}
			return nil
		})
	})
}

// batch is the content of several ranges of pages, one after the other.
type batch struct {
	ranges []pageRange
	image.Pages
}

// each passes use the index, first page and content of each range.
func (b batch) each(use func(i int, first uint64, content []byte) error) error {
	rest := b.Bytes
	for i, r := range b.ranges {
		size := r.count() * pageSize
		if err := use(i, r.Start, rest[:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	return nil
}

// readPending reads the pending pages of r. use must release each batch.
func (p *Pager) readPending(ctx context.Context, class pace.Class, st *store, r pageRange, use func(batch) error) error {
	for piece := range st.pieces(r, image.MaxReadPages) {
		b, err := p.readBatch(ctx, class, st, []pageRange{piece})
		if err == nil && len(b.ranges) > 0 {
			err = use(b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readBatch reads the pending pages of ranges that store at most image.MaxReadPages.
// If there are none, the batch has no ranges and nothing to release.
func (p *Pager) readBatch(ctx context.Context, class pace.Class, st *store, ranges []pageRange) (b batch, err error) {
	var ids []image.BlockID
	for _, r := range ranges {
		for e := range st.pending(r) {
			b.ranges, ids = appendRange(b.ranges, between(e.Page, e.End())), appendBlocks(ids, e)
		}
	}
	if len(ids) > 0 {
		b.Pages, err = p.image.Read(ctx, class, ids)
	}
	return b, err
}

func appendBlocks(ids []image.BlockID, e image.Extent) []image.BlockID {
	for i := range e.Count {
		ids = append(ids, e.ID+image.BlockID(i))
	}
	return ids
}
