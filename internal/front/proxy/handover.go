package proxy

import (
	"context"
	"time"

	"tidewell/internal/front/route"
)

// A drain or an orderly stop holds requests while it saves and copies a stack, which takes as long as the stack is large.
// Such a request is served late rather than refused. The hand-over lasts until the new home has woken the app.
const (
	askHandOverAfter, askHandOverGap = 2 * time.Second, time.Second
	// handOverTime outlasts an orderly stop.
	handOverTime = 2 * time.Minute
	// handOverMemory spans the questions that a starved replica leaves unanswered, and the new home's work on all that was held.
	handOverMemory = 10 * time.Second
)

// watchHandOver sets x.metHandOver if that is why the request waits.
func (p *Proxy) watchHandOver(hold context.Context, x *exchange, guess *route.Home) (stop func()) {
	if p.opts.HandsOver == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(hold)
	timer := time.AfterFunc(askHandOverAfter-x.queued-time.Since(x.began), func() {
		for ctx.Err() == nil && !x.metHandOver.Load() {
			if p.handsOver(guess) {
				x.metHandOver.Store(true)
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// handsOver is slow to say no, so that all of an app's requests share one question in each askHandOverGap.
func (p *Proxy) handsOver(home *route.Home) bool {
	does, _, _ := p.handOvers.Do(string(home.ID), func() (any, error) {
		next := time.After(askHandOverGap)
		does := p.opts.HandsOver(context.Background(), home.ID, home.Replicas)
		if does {
			name, report := home.ID.Name(), new(time.Now())
			p.handedOver.Store(name, report)
			time.AfterFunc(handOverMemory, func() { p.handedOver.CompareAndDelete(name, report) })
		} else {
			<-next
		}
		return does, nil
	})
	return does == true
}

// waitedForHandOver reports whether a hand-over explains why the request's last hold has run out.
func (p *Proxy) waitedForHandOver(x *exchange) bool {
	_, lately := p.handedOver.Load(x.name)
	return x.metHandOver.Swap(false) || lately && !x.overdue && x.queued+time.Since(x.began) >= askHandOverAfter
}
