package pager

import (
	"slices"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

// A fault reads its whole neighbourhood if another is likely to fall there. Those pages go on the
// image's shelf and not into the process, so the working set still learns which of them are used.
const (
	neighbourhoodPages = image.WindowPages
	// A neighbourhood is read at its third scattered fault, and on new ground at its second.
	missesBeforeAround = 3
	// newGroundMisses in one burst are more than a known request takes, so many more are to come.
	// Fewer are enough in a young tree, which knows few of its routes.
	newGroundMisses, youngGroundMisses = 128, 96
	// A burst that has cost a miss for so many pages of a store, and has come back to
	// the shelf that often, is dense: a neighbourhood is read at its first fault.
	densePagesPerMiss, denseHits = 256, 16
	// learnedHits is how many faults on shelved pages a burst spends on learning. Then they are installed wholesale.
	learnedHits   = 1024
	aroundReaders = 8
	// collectionPages, installed around the faults of one burst, show that the tree is going through its memory.
	collectionPages = 8192
)

// miss is a fault that goes to the disk.
type miss struct {
	place
	congested, newGround bool
	around               bool // it reads its neighbourhood
}

func (s *space) judgeMiss(at place) miss {
	p := s.pager
	if p.opts.Pace.Congested() { // bytes are short too; see widen
		return miss{place: at, congested: true}
	}
	soFar := p.burstSoFar(at.store) / missCost
	m := miss{place: at, newGround: soFar >= newGroundMisses || p.layout.Wakes < youngWakes && soFar >= youngGroundMisses}
	enough := uint8(missesBeforeAround)
	if m.newGround && soFar >= int64(at.store.Pages()/densePagesPerMiss) && p.watch.shelfHits.Load() >= denseHits {
		enough = 1
	} else if m.newGround {
		enough = 2
	}
	// A walk over heads touches one page of each neighbourhood.
	m.around = !at.inHeadWalk() && at.store.usage.countMiss(at.page, enough)
	return m
}

// countMiss reports whether the page's neighbourhood has sent enough faults to the disk, and then starts again.
// A record that lies across two pages counts once.
func (u *usage) countMiss(page uint64, enough uint8) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	key := page / neighbourhoodPages
	if page != u.lastMiss+1 {
		u.misses[key]++
	}
	u.lastMiss = page
	if u.misses[key] < enough {
		return false
	}
	delete(u.misses, key)
	return true
}

func (p *Pager) shelve(class pace.Class, at place) {
	e, _ := at.store.At(at.page)
	p.image.Shelve(p.ctx, class, e.ID, int(at.page%neighbourhoodPages))
}

// appendShelved appends the pages at the start of e that take finds on the shelf.
func appendShelved(content []byte, e image.Extent, take func(image.BlockID, []byte) bool) []byte {
	for i := range image.BlockID(e.Count) {
		grown := slices.Grow(content, pageSize)[:len(content)+pageSize]
		if !take(e.ID+i, grown[len(content):]) {
			break
		}
		content = grown
	}
	return content
}

// afterMiss reads more than was asked for, once the faults show that it will pay. page is what the fault has read.
func (s *space) afterMiss(m miss, page []byte) {
	p, cost := s.pager, int64(missCost)
	if m.object == nil && m.store.countHead(m.page) {
		p.tasks.Go(s.loadHeads)
	}
	// Small linked objects lie together, and each is touched as often as the far larger data that it leads to.
	if m.around || m.newGround && m.page%chunkPages != 0 && isFullOfPointers(page) {
		cost += aroundCost
		if !p.learnsFromShelf() {
			s.installAround(m.place)
		} else if !m.around {
			p.beside(func() { p.shelve(pace.Likely, m.place) })
		}
	}
	s.countTowardsRest(m.place, cost)
}

// afterHit follows a fault on a shelved page.
func (s *space) afterHit(at place) {
	if s.pager.watch.shelfHits.Add(1); !s.pager.learnsFromShelf() {
		s.installAround(at)
	}
	s.countTowardsRest(at, hitCost)
}

func (p *Pager) learnsFromShelf() bool {
	_, noted, most := p.noteAllowance()
	return noted.Load() < most && p.watch.shelfHits.Load() < learnedHits && !wait.Closed(p.watch.holdOver)
}

// beside runs a task while the tree goes on, unless too many do.
func (p *Pager) beside(task func()) {
	select {
	case p.aroundTurns <- struct{}{}:
		p.tasks.Go(func() {
			defer func() { <-p.aroundTurns }()
			task()
		})
	default:
	}
}

// installAround starts to load a neighbourhood. What cannot be read stays pending: the tree may never need it.
func (s *space) installAround(at place) {
	p, first := s.pager, at.page-at.page%neighbourhoodPages
	around, _ := between(first, first+neighbourhoodPages).intersect(at.limit)
	p.beside(func() {
		_ = p.readPending(p.ctx, pace.Likely, at.store, around, func(b batch) error {
			if p.watch.pagesAround.Add(int64(b.Count())) >= collectionPages {
				p.collected.Store(true)
			}
			return s.installBatch(p.ctx, at.object, b)
		})
	})
}
