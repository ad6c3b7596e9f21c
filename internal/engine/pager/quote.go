package pager

import (
	"tidewell/internal/engine/policy"
)

// quote is what a tree's faults need to know of the node.
type quote struct {
	policy.Prices
	memoryIsShort bool
}

func (p *Pager) quote() *quote {
	node := p.opts.Pace
	return &quote{Prices: policy.PricesAt(node.Prices(), node.Waiting(p.opts.Stack), p.hasRoomForAll()), memoryIsShort: node.Shortfall() > 0}
}
