package pager

import (
	"sync/atomic"
	"time"

	"tidewell/internal/engine/policy"
)

// quoteLife is how long a quote serves before the next is asked for.
const quoteLife = 10 * time.Millisecond

// From spinPressure on, the processors are taken to be short.
const spinPressure = 0.5

// quote is what a tree's faults need to know of the node. Finding that out takes the node's locks and
// reads its files, so a fault makes do with the last one.
type quote struct {
	policy.Prices
	memoryIsShort bool
	spins         bool // waiting without sleeping takes no core that others want
	at            time.Time
	outdated      atomic.Bool
}

// quote must be called from one of the Pager's tasks.
func (p *Pager) quote() *quote {
	q := p.lastQuote.Load()
	if time.Since(q.at) > quoteLife && q.outdated.CompareAndSwap(false, true) {
		p.tasks.Go(p.askForQuote)
	}
	return q
}

func (p *Pager) askForQuote() {
	node, stack := p.opts.Pace, p.opts.Stack
	prices := node.Prices()
	p.lastQuote.Store(&quote{
		Prices:        policy.PricesAt(prices, node.Waiting(stack), p.hasRoomForAll()).Among(p.largeProcesses()),
		memoryIsShort: node.Shortfall() > 0, spins: prices.Pressure < spinPressure, at: time.Now(),
	})
}

// largeProcesses are taken for a server's workers.
func (p *Pager) largeProcesses() (count int) {
	for _, st := range p.stores[:len(p.originals)] {
		if st.Pages() >= largeSetPages {
			count++
		}
	}
	return count
}
