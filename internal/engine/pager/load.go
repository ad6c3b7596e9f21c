package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

const (
	loadReaders = 8
	// So many waiting requests, after so many faults on the disk, will go through most of a store.
	crowdRequests, crowdMisses = 64, 256
)

// What serving a fault costs, relative to one that needs no disk.
const hitCost, missCost, aroundCost = 1, 4, 2

// burstSoFar returns what the store's faults have cost in the current burst.
func (p *Pager) burstSoFar(st *store) int64 {
	if burst := p.watch.bursts.Load(); st.burst.Swap(burst) != burst {
		st.burstCost.Store(0)
	}
	return st.burstCost.Load()
}

// countTowardsRest counts a fault that nothing had foreseen, and loads the store whole once its faults
// have cost about as much as that would. If they came in one burst, as in a collection, it does so
// at once. Otherwise it lets the wake's first requests, and a storm around them, go by.
func (s *space) countTowardsRest(at place, cost int64) {
	p, st := s.pager, at.store
	enough := missCost * int64(max(st.Pages()/64, 512))
	if st.Pages() > 256<<20/pageSize { // loading it takes the disk and the memory from other wakes
		enough = missCost * 4096
	}
	reaches := func(sum *atomic.Int64) bool { now := sum.Add(cost); return now >= enough && now-cost < enough }
	p.burstSoFar(st) // which starts the count afresh in a new burst
	if inAll := reaches(&st.cost); reaches(&st.burstCost) {
		p.collected.Store(true)
		p.tasks.Go(func() { s.loadRest(at) })
	} else if inAll {
		p.tasks.Go(func() {
			<-p.watch.holdOver
			s.loadRest(at)
		})
	} else if st.cost.Load() >= crowdMisses*missCost && !st.loadsRest.Load() && p.holdsCrowdUp() {
		p.tasks.Go(func() { s.loadRest(at) })
	}
}

// holdsCrowdUp reports whether many requests wait for this stack, while no other needs the disk.
func (p *Pager) holdsCrowdUp() bool {
	return p.opts.Pace.Waiting(p.opts.Stack) >= crowdRequests && p.opts.Pace.Alone(p.opts.Stack)
}

// loadRest loads all of the store that s has faulted on, unless that has begun or memory is short.
func (s *space) loadRest(at place) {
	p := s.pager
	if at.store.loadsRest.Swap(true) {
		return
	}
	release, err := p.opts.Pace.Admit(p.ctx, pace.Load, p.opts.Stack)
	if err != nil {
		return
	}
	defer release()
	if p.opts.Pace.Shortfall() > 0 {
		return
	}
	// What cannot be read stays pending: the tree may never need it.
	if err := p.loadFast(pace.Load, s, at.object, at.limit); errors.Is(err, image.ErrUnusable) {
		slog.Warn("could not load the rest of an image", "stack", p.opts.Stack, "error", err)
	}
}

// loadAll loads every pending page of every space.
func (p *Pager) loadAll() error {
	return p.eachSpace(func(s *space) error {
		err := p.loadFast(pace.WorkingSet, s, nil, allPages)
		for _, m := range s.shared {
			if err == nil {
				err = p.loadFast(pace.WorkingSet, s, p.objects[m.Object], m.objectPages())
			}
		}
		return err
	})
}

// loadFast is load with several reads in flight.
func (p *Pager) loadFast(class pace.Class, s *space, o *object, r pageRange) error {
	group, ctx := errgroup.WithContext(p.ctx)
	group.SetLimit(loadReaders)
	st := s.storeOf(o)
	for piece := range st.pieces(r, image.MaxReadPages) {
		if _, ok := st.firstPending(piece); ok && ctx.Err() == nil {
			group.Go(func() error { return p.load(ctx, class, s, o, piece) })
		}
	}
	return cmp.Or(group.Wait(), p.ctx.Err())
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

// loadObject writes the pending pages of r into the memfd, which also reaches those that nobody maps.
func (p *Pager) loadObject(o *object, r pageRange) error {
	return p.readPending(p.ctx, pace.Fault, o.store, r, func(b batch) error {
		defer b.Release()
		o.mu.Lock()
		defer o.mu.Unlock()
		return b.each(func(i int, first uint64, content []byte) error {
			for e := range o.pending(b.ranges[i]) {
				part := content[(e.Page-first)*pageSize:][:e.Count*pageSize]
				if err := fillFile(o.file, e.Page, part); err != nil {
					return fmt.Errorf("fill shared memory: %w", err)
				}
				o.noteHashes(e, part)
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
