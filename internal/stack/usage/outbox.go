package usage

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/clock"
)

// PostTime bounds one try to get a report into a log.
const PostTime = 5 * time.Second

// longestRetryGap keeps the stacks that have lost their quorums from holding elections all the time.
const longestRetryGap = 2 * time.Minute

// Outbox holds what this node has counted for stacks outside their epochs, until their logs have it. A stack with nothing there costs nothing.
type Outbox struct {
	ctx   context.Context
	id    uint64
	clock *clock.Clock
	post  func(context.Context, app.ID, Report) error

	mu      sync.Mutex
	number  uint64
	waiting map[app.ID]*pending
}

type pending struct {
	turn  chan struct{} // has a token while one of its reports is on its way
	timer *time.Timer

	// Guarded by Outbox.mu:
	fresh    Amounts
	usedUnix int64
	retryGap time.Duration
	sent     []Report // the first may or may not have committed, and so is sent again as it is
}

// NewOutbox returns one that works until ctx ends. Post returns nil once a report has committed, or never can.
func NewOutbox(ctx context.Context, c *clock.Clock, post func(context.Context, app.ID, Report) error) *Outbox {
	return &Outbox{ctx: ctx, id: rand.Uint64() | 1, clock: c, post: post, waiting: map[app.ID]*pending{}}
}

// Add counts more. It does not wait.
func (o *Outbox) Add(id app.ID, more Amounts) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.pendingFor(id)
	if p.fresh = p.fresh.Plus(more); more[Requests] > 0 {
		p.usedUnix = time.Now().Unix()
	}
}

// pendingFor needs mu.
func (o *Outbox) pendingFor(id app.ID) *pending {
	p := o.waiting[id]
	if p == nil {
		p = &pending{turn: make(chan struct{}, 1)}
		p.timer, o.waiting[id] = time.AfterFunc(ReportGap, func() { o.settleWhenDue(id, p) }), p
	}
	return p
}

// Hurry sends what waits for a stack now, unless that is failing. It does not wait.
func (o *Outbox) Hurry(id app.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.waiting[id]; p != nil && p.retryGap == 0 {
		p.timer.Reset(0)
	}
}

func (o *Outbox) settleWhenDue(id app.ID, p *pending) {
	ctx, cancel := context.WithTimeout(o.ctx, PostTime)
	defer cancel()
	err := o.Settle(ctx, id)
	o.mu.Lock()
	defer o.mu.Unlock()
	gap := ReportGap
	if err != nil {
		gap = min(max(2*p.retryGap, PostTime), longestRetryGap)
		p.retryGap = gap
	}
	if o.waiting[id] == p && o.ctx.Err() == nil {
		p.timer.Reset(gap)
	}
}

// Settle returns nil once the stack's log has all that was added before.
func (o *Outbox) Settle(ctx context.Context, id app.ID) error {
	o.mu.Lock()
	p := o.waiting[id]
	o.mu.Unlock()
	if p == nil {
		return nil
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, withFresh := range []bool{false, true} { // in this order, so that an outage piles up no reports
		for _, report := range o.unsent(p, withFresh) {
			if err := o.send(ctx, id, p, report); err != nil {
				return err
			}
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if p.retryGap = 0; p.fresh == (Amounts{}) && len(p.sent) == 0 && o.waiting[id] == p {
		p.timer.Stop()
		delete(o.waiting, id)
	}
	return nil
}

// unsent returns the reports that the log may lack, and can first make one of the fresh counts.
func (o *Outbox) unsent(p *pending, withFresh bool) []Report {
	report := Dated(o.clock)
	o.mu.Lock()
	defer o.mu.Unlock()
	if withFresh && p.fresh != (Amounts{}) {
		o.number++
		report.Amounts, report.UsedUnix, report.Sender = p.fresh, min(p.usedUnix, report.Unix), Sender{o.id, o.number}
		p.sent, p.fresh, p.usedUnix = append(p.sent, report), Amounts{}, 0
	}
	return slices.Clone(p.sent)
}

func (o *Outbox) send(ctx context.Context, id app.ID, p *pending, first Report) error {
	if err := o.post(ctx, id, first); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	p.sent = p.sent[1:]
	return nil
}

// SettleAll is for a node that stops.
func (o *Outbox) SettleAll(ctx context.Context) {
	o.mu.Lock()
	ids := slices.Collect(maps.Keys(o.waiting))
	o.mu.Unlock()
	var posts errgroup.Group
	posts.SetLimit(64)
	for _, id := range ids {
		posts.Go(func() error { return o.Settle(ctx, id) })
	}
	_ = posts.Wait()
}
