// Package guest keeps the list of what works beside a stack's parts: commands, deploys, backups and restores.
// A stack with a guest cannot be frozen, and one that must leave its node ends them.
package guest

import (
	"context"
	"sync"
)

// List has the guests of one instance.
type List struct {
	mu   sync.Locker // the instance's, so that no guest comes between a look at the list and a freeze
	wait func(context.Context, <-chan struct{}) error

	guests   map[*Guest]struct{}
	refusals map[*error]struct{} // why no guest is admitted, for each caller of End
}

// NewList returns a list that mu guards. wait must also give up when the instance is killed.
func NewList(mu sync.Locker, wait func(context.Context, <-chan struct{}) error) *List {
	return &List{mu: mu, wait: wait, guests: map[*Guest]struct{}{}, refusals: map[*error]struct{}{}}
}

// IsEmpty needs the list's lock.
func (l *List) IsEmpty() bool { return len(l.guests) == 0 }

// Add admits a guest, unless they are being ended. It needs the list's lock, which is also held while onLeave runs.
func (l *List) Add(ctx context.Context, onLeave func()) (*Guest, error) {
	for refusal := range l.refusals {
		return nil, *refusal
	}
	g := &Guest{list: l, onLeave: onLeave, left: make(chan struct{})}
	g.ctx, g.end = context.WithCancelCause(ctx)
	l.guests[g] = struct{}{}
	return g, nil
}

// End returns once all guests have left. They fail with cause, and so do new ones until readmit is called, which is due also after an error.
func (l *List) End(ctx context.Context, cause error) (readmit func(), _ error) {
	return l.endAllBut(ctx, nil, cause)
}

func (l *List) endAllBut(ctx context.Context, spared *Guest, cause error) (readmit func(), _ error) {
	var ended []*Guest
	l.mu.Lock()
	l.refusals[&cause] = struct{}{}
	for g := range l.guests {
		if g != spared {
			g.end(cause)
			ended = append(ended, g)
		}
	}
	l.mu.Unlock()
	readmit = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.refusals, &cause)
	}
	for _, g := range ended {
		if err := l.wait(ctx, g.left); err != nil {
			return readmit, err
		}
	}
	return readmit, nil
}

// Guest is one piece of work beside the parts.
type Guest struct {
	list    *List
	ctx     context.Context
	end     context.CancelCauseFunc
	onLeave func()
	left    chan struct{}
}

// Context ends with the one that the guest came with, and when the guest is ended.
func (g *Guest) Context() context.Context { return g.ctx }

// EndOthers is List.End, but spares this guest.
func (g *Guest) EndOthers(cause error) (readmit func(), _ error) {
	return g.list.endAllBut(g.ctx, g, cause)
}

// Leave may be repeated.
func (g *Guest) Leave() {
	g.list.mu.Lock()
	defer g.list.mu.Unlock()
	if _, isListed := g.list.guests[g]; isListed {
		delete(g.list.guests, g)
		g.onLeave()
		close(g.left)
	}
}

// Blame returns why the guest was ended, if it was, in place of the failure that followed.
func (g *Guest) Blame(err error) error {
	if err != nil && g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	return err
}
