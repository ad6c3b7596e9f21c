package pager

import "time"

// HeadsPending reports whether the first space still lacks any head.
func (p *Pager) HeadsPending() bool {
	for e := range p.stores[0].pending(allPages) {
		if len(appendHeads(nil, between(e.Page, e.End()))) > 0 {
			return true
		}
	}
	return false
}

// WatchForever, called before Resumed, makes the whole wake count as its first burst.
func (p *Pager) WatchForever() {
	p.watch.mu.Lock()
	defer p.watch.mu.Unlock()
	p.watch.timer = time.NewTimer(time.Hour)
}

// TrialIsRead reports whether every page on trial is being held back.
func (p *Pager) TrialIsRead() bool {
	for memory, h := range p.image.HotPages(true) {
		if p.stores[memory].usage.appendHeld(nil, onePage(h.Page)) == nil {
			return false
		}
	}
	return true
}
