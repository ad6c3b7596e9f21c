package pager

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

// readers is how many reads that no fault waits for a tree has under way, each with its copying.
const readers = 8

// forecast is a store's policy.Forecast.
type forecast struct {
	mu sync.Mutex
	policy.Forecast
}

// run is pages that follow each other both in memory and on the disk.
type run struct {
	pageRange
	position int
}

func (r run) positions() policy.Range {
	return policy.Range{Start: r.position, End: r.position + int(r.count())}
}

// pagesAt returns those of the run's pages that lie at the positions.
func (r run) pagesAt(positions policy.Range) pageRange {
	page := func(position int) uint64 { return r.Start + uint64(min(max(position-r.position, 0), int(r.count()))) }
	return between(page(positions.Start), page(positions.End))
}

func (p *Pager) appendRuns(runs []run, e image.Extent) []run {
	for part, position := range p.image.Positions(e) {
		runs = append(runs, run{between(part.Page, part.End()), position})
	}
	return runs
}

// runsOf lists a store's runs by position.
func (p *Pager) runsOf(st *store) []run {
	u := st.usage
	u.listRuns.Do(func() {
		for _, e := range st.Extents {
			u.runs = p.appendRuns(u.runs, e)
		}
		slices.SortFunc(u.runs, func(a, b run) int { return cmp.Compare(a.position, b.position) })
	})
	return u.runs
}

// room returns how many pages a process may be given on a guess. Before the sleep forks shared theirs, so a copy for each may not fit.
func (p *Pager) room() (pages int) {
	for _, st := range p.stores {
		pages += st.Pages()
	}
	if p.opts.MemoryBytes > 0 && int64(pages)*pageSize > MostCopies*p.opts.MemoryBytes {
		return image.WindowPages
	}
	return 4 * pages
}

// readAhead does what the policy advises for a fault. It reads up to a window around
// the fault, which takes hardly longer than the page. Once the fault is answered, afterwards starts the rest.
func (s *space) readAhead(at place, held bool) (read bool, afterwards func()) {
	p, st := s.pager, at.store
	if !held && policy.IsBehind(st.Memory, at.page) && p.watch.toMissBehind.Add(-1) == 0 {
		close(p.watch.wantsBehind)
	}
	var room [2]run
	near := p.appendRuns(room[:0], st.From(at.page)[0].Clip(at.page-min(at.page, image.WindowPages), at.page+image.WindowPages))
	i := slices.IndexFunc(near, func(r run) bool { return r.contains(at.page) })
	if i < 0 { // only the hot file has it
		return false, func() {}
	}
	own, prices := near[i], policy.PricesAt(p.opts.Pace.Prices(), p.opts.Pace.Demand(p.opts.Stack).Waiting, p.room())
	position, from := own.position+int(at.page-own.Start), policy.FromDisk
	if held {
		from = policy.FromTrial
	} else if p.image.IsShelved(position) {
		from = policy.FromShelf
	}
	st.forecast.mu.Lock()
	advice := st.forecast.Fault(p.watch.age(), position, st.Pages(), from, prices)
	st.forecast.mu.Unlock()
	if advice == (policy.Advice{}) || p.opts.Pace.Shortfall() > 0 {
		return false, func() {}
	}
	var window policy.Range
	if size := max(advice.Read.Size(), advice.Install.Size()); size > 0 && from == policy.FromDisk {
		window = policy.Around(position, min(size, image.WindowPages))
		p.image.Shelve(p.ctx, pace.Fault, window.Start, window.End)
	}
	return window.Size() > 0, func() {
		if advice.Install.Size() > image.WindowPages {
			p.tasks.Go(func() { s.installRuns(at, p.runsOf(st), advice.Install, position) })
		} else if advice.Install.Size() > 0 { // not worth listing them all
			p.tasks.Go(func() { s.installRuns(at, []run{own}, advice.Install, position) })
		}
		if advice.Read.Size() > max(advice.Install.Size(), window.Size()) {
			p.tasks.Go(func() { p.shelve(advice.Read, position) })
		}
		if advice.Rest {
			p.tasks.Go(func() { s.installRest(at) })
		}
	}
}

// inTurns passes work the parts of r, each of that size, from the one at a position on and then those before it.
func (p *Pager) inTurns(r policy.Range, from, size int, work func(part policy.Range) error) error {
	group, ctx := errgroup.WithContext(p.ctx)
	size = min(size, r.Size())
	parts, first := r.Size()/size, (from-r.Start)/size
	var next atomic.Int64
	for range min(parts, readers) {
		group.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < parts && err == nil && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				p.readerTurns <- struct{}{}
				err = work(policy.Around(r.Start+(first+i)%parts*size, size))
				<-p.readerTurns
			}
			return err
		})
	}
	return group.Wait()
}

func (p *Pager) shelve(r policy.Range, from int) {
	_ = p.inTurns(r, from, image.WindowPages, func(window policy.Range) error {
		p.image.Shelve(p.ctx, pace.Likely, window.Start, window.End)
		return nil
	})
}

// installRuns loads those pages of the runs that lie at the positions. What cannot be read stays pending: the tree may never need it.
func (s *space) installRuns(at place, runs []run, positions policy.Range, from int) {
	p := s.pager
	_ = p.inTurns(positions, from, image.MaxReadPages, func(part policy.Range) error {
		var ranges []pageRange
		first := sort.Search(len(runs), func(i int) bool { return runs[i].positions().End > part.Start })
		room := uint64(image.MaxReadPages) // equal pages may share a block
		for _, r := range runs[first:] {
			if r.position >= part.End {
				break
			}
			if pages, ok := r.pagesAt(part).intersect(at.limit); ok && pages.count() <= room {
				ranges, room = append(ranges, pages), room-pages.count()
			}
		}
		b, err := p.readBatch(p.ctx, pace.Likely, at.store, ranges)
		if err != nil || len(b.ranges) == 0 {
			return err
		}
		return s.installBatch(p.ctx, at.object, b)
	})
}

// installRest loads all of the store that s has faulted on.
func (s *space) installRest(at place) {
	p := s.pager
	if err := p.stream(pace.Load, s, at.object, at.limit); errors.Is(err, image.ErrUnusable) {
		slog.Warn("could not load the rest of an image", "stack", p.opts.Stack, "error", err)
	}
}
