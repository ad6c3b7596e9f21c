package pager

import "tidewell/internal/pace"

const (
	// A neighbourhood that has sent missesBeforeAround scattered faults to the disk is read whole,
	// in the background. Object headers and index arrays are that dense; their payloads are not.
	neighbourhoodPages = 64
	missesBeforeAround = 3
	aroundReaders      = 4
	// newGroundMisses in one burst are more than a known request takes, so many more are to come.
	newGroundMisses = 64
	// collectionPages, read around the faults of one burst, show that the tree is going through its memory.
	collectionPages = 8192
)

// readAround starts to read a neighbourhood, unless all its readers are busy.
func (s *space) readAround(at place) {
	p := s.pager
	select {
	case p.aroundTurns <- struct{}{}:
	default:
		return
	}
	first := at.page - at.page%neighbourhoodPages
	at.store.usage.forgetMisses(at.page)
	around, _ := between(first, first+neighbourhoodPages).intersect(at.limit)
	class := pace.Background
	if at.store.burstMisses.Load() > newGroundMisses {
		class = pace.Likely // in a storm the background's turn comes after the request is over
	}
	p.tasks.Go(func() {
		defer func() { <-p.aroundTurns }()
		// What cannot be read stays pending: the tree may never need it.
		_ = p.readPending(p.ctx, class, at.store, around, func(b batch) error {
			defer b.Release()
			if p.watch.pagesAround.Add(int64(b.Count())) >= collectionPages {
				p.collected.Store(true)
			}
			return b.each(func(_ int, first uint64, content []byte) error {
				// Installed pages would hide from the working set which of them are used.
				if _, noted, most := p.noteAllowance(); noted.Load() < most && p.holdBack(at.store.usage, first, content) {
					return nil
				}
				return persist(p.ctx, func() error { return s.install(at.object, first, content) })
			})
		})
	})
}

// countMiss returns how many faults the page's neighbourhood has sent to the disk.
// A record that lies across two pages counts once.
func (u *usage) countMiss(page uint64) uint8 {
	u.mu.Lock()
	defer u.mu.Unlock()
	key := page / neighbourhoodPages
	if page != u.lastMiss+1 {
		u.misses[key] = min(u.misses[key]+1, missesBeforeAround)
	}
	u.lastMiss = page
	return u.misses[key]
}

func (u *usage) forgetMisses(page uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.misses, page/neighbourhoodPages)
}
