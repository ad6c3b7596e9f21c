// Package clock keeps one node's wrong clock from dating, expiring or deleting anything.
package clock

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/peer"
)

const (
	timeCall = "stack.clock"
	// Clocks agree if they differ by less than slack.
	slack, patience = time.Minute, time.Second
)

// Serve tells other nodes the time.
func Serve(peers *peer.Transport) {
	peer.Handle(peers, timeCall, func(context.Context, peer.ID, struct{}) (unixMS int64, _ error) { return time.Now().UnixMilli(), nil })
}

// Asker returns how far this node's clock is ahead of another's.
type Asker func(context.Context, peer.ID) (lead time.Duration, _ error)

// Over asks through the transport.
func Over(peers *peer.Transport) Asker {
	return func(ctx context.Context, node peer.ID) (time.Duration, error) {
		unixMS, err := peer.Call[int64](ctx, peers, node, timeCall, struct{}{})
		return time.Since(time.UnixMilli(unixMS)), err
	}
}

// Lead returns how far this node's clock is ahead of most, among itself and the others, if they can tell.
func (ask Asker) Lead(ctx context.Context, others []peer.ID) (lead time.Duration, known bool) {
	if len(others) == 0 {
		return 0, true
	}
	return decide(ask.leads(ctx, others))
}

// leads begins with this node's zero, and ends once most agree with that.
func (ask Asker) leads(ctx context.Context, others []peer.ID) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan []time.Duration, len(others))
	for _, node := range others {
		go func() {
			if lead, err := ask(ctx, node); err == nil {
				answers <- []time.Duration{lead}
			} else {
				answers <- nil
			}
		}()
	}
	leads := []time.Duration{0}
	for range others {
		if leads = append(leads, <-answers...); 2*agreeing(leads) > 1+len(others) {
			break
		}
	}
	return leads
}

func agreeing(leads []time.Duration) (count int) {
	for _, lead := range leads {
		if lead.Abs() < slack {
			count++
		}
	}
	return count
}

func decide(leads []time.Duration) (lead time.Duration, known bool) {
	if len(leads) > 1 && 2*agreeing(leads) > len(leads) {
		return 0, true
	} else if len(leads) < 3 {
		return 0, false
	}
	return slices.Sorted(slices.Values(leads))[len(leads)/2], true
}
