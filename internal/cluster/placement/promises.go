package placement

import (
	"maps"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

// promiseLife frees the room that was kept for a giver that has died.
const promiseLife = 10 * time.Minute

// Offer is a replica that a node would give away to even out load.
type Offer struct {
	Stack  app.ID      `cbor:"1,keyasint"`
	Weight Weight      `cbor:"2,keyasint"`
	Load   member.Load `cbor:"3,keyasint"` // the giver's
}

// Promises are the offers that a node has accepted. Givers go by old reports and know nothing of each other,
// so the taker has the last word. Each has one move at a time.
type Promises struct {
	// Arrived returns how much of a stack is in this node's load, and whether its replica is.
	Arrived func(app.ID) (Weight, bool)

	mu sync.Mutex
	to map[peer.ID]promise
}

type promise struct {
	Offer
	at time.Time
}

// Accept reports whether the offer fits in spareBytes and still gives relief, once all that was promised has arrived.
func (p *Promises) Accept(giver, self member.Neighbour, spareBytes int64, offer Offer, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.to, func(id peer.ID, old promise) bool { return id == giver.ID || now.Sub(old.at) > promiseLife })
	for _, promised := range p.to {
		arrived, isHeld := p.Arrived(promised.Stack)
		toCome := max(promised.Weight.Bytes-arrived.Bytes, 0)
		self.Bytes, self.FreeBytes, spareBytes = self.Bytes+toCome, self.FreeBytes-toCome, spareBytes-toCome
		if self.Wakes += max(promised.Weight.Wakes-arrived.Wakes, 0); !isHeld {
			self.Replicas++
		}
	}
	if giver.Load = offer.Load; offer.Weight.Bytes >= spareBytes || !self.IsWeighed() || Relief(giver, self, offer.Weight) == 0 {
		return false
	}
	if p.to == nil {
		p.to = map[peer.ID]promise{}
	}
	p.to[giver.ID] = promise{offer, now}
	return true
}

// End follows a giver's move, whether it was made or not.
func (p *Promises) End(giver peer.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.to, giver)
}
