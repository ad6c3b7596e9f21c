package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
)

const (
	// A verdict is renewed after agreedLife if it was that this clock is right, and else after doubtedLife.
	agreedLife, doubtedLife = time.Minute, 2 * time.Second
	mostWitnesses           = 4
)

// Clock is a node's clock as its neighbours correct it. A nil Clock is the machine's, unchecked.
type Clock struct {
	Ask Asker
	// Witnesses returns other nodes that are up, and whether the cluster has no other at all.
	Witnesses func() (_ []peer.ID, isAlone bool)
	// Unseen is that of the node's uptime.Log.
	Unseen func(period time.Duration) time.Duration
	// Wall is time.Now.
	Wall func() time.Time

	asking sync.Mutex
	last   atomic.Pointer[verdict]
}

type verdict struct {
	at   time.Time // for its monotonic reading
	wall time.Time // without one
	// lead is how far wall was ahead. Unless that is known, it goes by the verdict before.
	lead, leastLead time.Duration
	known, isAlone  bool
	// isDisputed says that some answer spoke against this clock. Silence does not.
	isDisputed bool
}

// jump returns how far the wall clock has been set ahead since.
func (v *verdict) jump(wall time.Time) time.Duration { return wall.Sub(v.wall) - time.Since(v.at) }

// read waits for other nodes, up to a second, only if this clock has jumped or others differ.
func (c *Clock) read() (wall time.Time, _ *verdict) {
	if c == nil {
		return time.Now(), &verdict{known: true}
	}
	wall, last := c.Wall().Round(0), c.last.Load()
	switch isSteady := last != nil && last.jump(wall).Abs() < slack; {
	case isSteady && time.Since(last.at) < doubtedLife:
	case isSteady && last.lead == 0 && !last.isDisputed && !last.isAlone:
		if (!last.known || time.Since(last.at) > agreedLife) && c.asking.TryLock() {
			go func() {
				defer c.asking.Unlock()
				c.renew(last)
			}()
		}
	default:
		c.asking.Lock()
		defer c.asking.Unlock()
		c.renew(last)
		return c.Wall().Round(0), c.last.Load()
	}
	return wall, last
}

// renew needs asking.
func (c *Clock) renew(last *verdict) {
	if c.last.Load() != last {
		return
	}
	others, isAlone := c.Witnesses()
	next := &verdict{at: time.Now(), wall: c.Wall().Round(0), known: isAlone, isAlone: isAlone}
	if !isAlone {
		leads := c.Ask.leads(context.Background(), others[:min(len(others), mostWitnesses)])
		next.lead, next.known = decide(leads)
		next.isDisputed = !next.known && agreeing(leads) < len(leads)
		if next.leastLead = next.lead; !next.known {
			if last != nil {
				if next.lead = last.lead + last.jump(c.Wall().Round(0)); next.lead.Abs() < slack {
					next.lead = 0
				}
			}
			next.leastLead = min(next.lead, slices.Min(leads))
		}
	}
	c.last.Store(next)
}

// Now returns the best guess, for dating things.
func (c *Clock) Now() time.Time {
	wall, v := c.read()
	return wall.Add(-v.lead)
}

// Latest returns the latest that it may be, for allowing things until a time.
func (c *Clock) Latest() time.Time {
	wall, v := c.read()
	return wall.Add(-v.leastLead)
}

// Earliest returns a time that has surely come, for deleting what is older than period. It is zero if no other node can confirm one.
// A node that has none to ask leaves out the jumps of its clock, and its downtime, until it has run for that period.
func (c *Clock) Earliest(period time.Duration) time.Time {
	switch wall, v := c.read(); {
	case v.isAlone:
		return wall.Add(-c.Unseen(period))
	case v.known:
		return wall.Add(-v.lead)
	}
	return time.Time{}
}
