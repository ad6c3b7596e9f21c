package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/cluster/gossip"
	"tidewell/internal/peer"
)

const (
	farewellTimeout = time.Second
	// knockers is how many nodes call at the address of one that has retired.
	knockers = 2
)

// Leave retires this node, which is drained and about to stop, and tells its neighbours.
func (l *List) Leave() {
	l.announceMu.Lock()
	l.self.Health, l.self.RetiredDay = Retired, today()
	l.announceMu.Unlock()
	l.announce()
	ctx, cancel := context.WithTimeout(l.ctx, farewellTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, id := range l.neighbourhood().near {
		calls.Go(func() { _, _ = l.greet(ctx, l.address(id)) }) // the greeting carries the record
	}
	calls.Wait()
}

func (l *List) farewell() []gossip.Entry {
	l.announceMu.Lock()
	defer l.announceMu.Unlock()
	if l.self.Health != Retired {
		return nil
	}
	return []gossip.Entry{l.self.entry()}
}

// strayAddresses lists where this node is to call: nodes that have retired, and that would found
// a cluster of their own if they came back empty. It needs v.mu.
func (v *view) strayAddresses() (addrs []string) {
	for id := range v.strays {
		addr := v.members[id].PeerAddr
		if v.isAmongFirstAfter(id, knockers) && !slices.ContainsFunc(v.ring, func(m *member) bool { return m.PeerAddr == addr }) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// isAmongFirstAfter needs v.mu.
func (v *view) isAmongFirstAfter(point peer.ID, count int) bool {
	for m := range v.walk(point, 1) {
		if m.ID == v.selfID {
			return true
		} else if m.Health == Up {
			count--
		}
		if count == 0 {
			break
		}
	}
	return false
}

// knock calls at those addresses, unless the last calls are still under way.
func (p *prober) knock(addrs []string) {
	if time.Since(p.lastKnock) < knockGap*3/4 || !p.knocking.CompareAndSwap(false, true) {
		return
	}
	p.lastKnock = time.Now()
	p.loops.Go(func() {
		defer p.knocking.Store(false)
		ctx, cancel := context.WithTimeout(p.ctx, seedlessGrace/2)
		defer cancel()
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, addr := range addrs {
			calls.Go(func() { p.greetStranger(ctx, addr) })
		}
	})
}
