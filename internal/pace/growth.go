package pace

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"tidewell/internal/deadline"
	"tidewell/internal/wait"
)

// Pages come back as they are touched, so the memory that is free says little of what a burst of wakes will leave.
// Each wake is therefore promised what it is expected to take. If they take more, they take turns: one goes on,
// answers and can be put to sleep, where all together would have run out halfway.
const (
	// A promise lapses after promiseTime without a page, and a spurt is over after spurtGap.
	promiseTime, spurtGap = 3 * time.Second, 500 * time.Millisecond
	// usualSpurtBytes are more than an ordinary request brings in. Nobody waits for them.
	usualSpurtBytes = 32 << 20
	// The largest spurt is expected to grow by spurtFactor times its size.
	spurtFactor = 8
	// No more than this share of the node is kept for one stack, or it might never fit.
	largestShare = 3
	// slackBytes are for what a wake takes besides its pages, in the node and in the kernel.
	slackBytes = 96 << 20
	// longestTurnWait ends before a waiting thread is taken to hang. After it, the kernel kills a tenant if it must.
	longestTurnWait   = 12 * time.Second
	longestMemoryWait = deadline.Memory
	growthCheckBytes  = 1 << 20
)

// growth knows the stacks that are taking memory, or are about to.
type growth struct {
	mu     sync.Mutex
	spurts map[string]*spurt
}

// spurt is one stack's wake, or a later run of faults.
type spurt struct {
	promised, taken int64 // bytes; nothing is promised once a wake has answered
	wanted          int64 // by a wake that waits for its promise
	activeAt        time.Time
	heldSince       time.Time
}

func (p *spurt) isOver(now time.Time) bool {
	idle := now.Sub(p.activeAt)
	return idle > promiseTime || p.promised == 0 && idle > spurtGap
}

// spurtOf marks the stack's spurt as active. It needs g.mu.
func (g *growth) spurtOf(stack string, now time.Time) *spurt {
	p := g.spurts[stack]
	if p == nil || p.isOver(now) {
		p = &spurt{}
		g.spurts[stack] = p
	}
	p.activeAt = now
	return p
}

// outlook sums up the spurts.
type outlook struct {
	owed, wanted int64  // promised but not yet taken; waited for
	wakes        int    // that have a promise
	held         bool   // some spurt has had to wait
	largest      *spurt // nil unless one is larger than usual
	largestNeeds int64  // to finish
}

// outlook needs g.mu.
func (g *growth) outlook(now time.Time, totalBytes int64) (o outlook) {
	maps.DeleteFunc(g.spurts, func(_ string, p *spurt) bool { return p.isOver(now) })
	for _, p := range g.spurts {
		o.owed += max(p.promised-p.taken, 0)
		o.wanted += p.wanted
		if p.promised > 0 {
			o.wakes++
		}
		o.held = o.held || !p.heldSince.IsZero()
		if p.taken > usualSpurtBytes && (o.largest == nil || p.taken > o.largest.taken) {
			o.largest, o.largestNeeds = p, max(min(spurtFactor*p.taken, totalBytes/largestShare)-p.taken, p.taken/2)
		}
	}
	return o
}

// freeToShare keeps the margins within the tenants' limit while several stacks grow. One that grows alone
// may go up to that limit, since nobody could make room for it. It needs growth.mu, and follows outlook.
func (s *Scheduler) freeToShare(free int64) int64 {
	if s.gauge != nil && len(s.growth.spurts) > 1 {
		return free - s.gauge.beyondTenants.Load()
	}
	return free
}

// PromiseMemory sets aside what a stack's wake is expected to take, and reports whether there was room. Follow it with EndWake.
func (s *Scheduler) PromiseMemory(stack string, bytes int64) bool {
	return s == nil || s.promise(stack, bytes, false)
}

// AwaitMemory is PromiseMemory for a wake that has nowhere else to go. One that is alone
// is let through to Admit, since it may well take less than expected. It fails with ErrBusy.
func (s *Scheduler) AwaitMemory(ctx context.Context, stack string, bytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, longestMemoryWait)
	defer cancel()
	for s != nil && !s.promise(stack, bytes, true) {
		if !wait.For(ctx, recheckEvery) {
			return fmt.Errorf("%w: it has no room for a wake of %d MB", ErrBusy, bytes>>20)
		}
	}
	return nil
}

func (s *Scheduler) promise(stack string, bytes int64, waits bool) bool {
	free, total := s.freeMemory()
	g, now := &s.growth, time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	o, p := g.outlook(now, total), g.spurtOf(stack, now)
	bytes = max(min(bytes, total/largestShare), 1)
	spare := s.freeToShare(free) - total/refuseBelowShare - s.loads.owedBytes()
	// The largest spurt's needs are a guess, for which a lone wake is not refused.
	fitsAlone := o.wakes == 0 && (o.largest == nil || spare-slackBytes-o.largest.taken >= bytes)
	switch {
	case p.promised > 0:
	case spare-slackBytes-o.owed-o.largestNeeds >= bytes, waits && fitsAlone:
		p.promised, p.wanted, p.taken = bytes, 0, 0
	case waits:
		p.wanted = bytes
	}
	return p.promised > 0
}

// EndWake gives back the rest of a promise, and returns how much the wake has taken.
func (s *Scheduler) EndWake(stack string) (bytes int64) {
	if s == nil {
		return 0
	}
	s.growth.mu.Lock()
	defer s.growth.mu.Unlock()
	if p := s.growth.spurts[stack]; p != nil {
		p.promised, bytes = 0, p.taken
	}
	return bytes
}

// TakeMemory comes before pages are brought in. On a node that is running out, a stack that
// has taken more than usual waits here for the one that has taken most, and that one for a sleep.
func (s *Scheduler) TakeMemory(ctx context.Context, class Class, stack string, bytes int64) {
	if s == nil || !s.growth.add(stack, bytes) || class == WorkingSet {
		return
	}
	for s.mustWaitForMemory(stack) && !s.Hurried(stack) && wait.For(ctx, recheckEvery) {
	}
}

// add reports whether it is time to look at the memory that is left.
func (g *growth) add(stack string, bytes int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.spurtOf(stack, time.Now())
	p.taken += bytes
	return p.taken > usualSpurtBytes && p.taken%growthCheckBytes < bytes
}

func (s *Scheduler) mustWaitForMemory(stack string) bool {
	free, total := s.freeMemory()
	g, now := &s.growth, time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.spurtOf(stack, now)
	o := g.outlook(now, total)
	spare := s.freeToShare(free) - total/refuseBelowShare - slackBytes/2
	if p != o.largest && o.largest != nil {
		spare -= slackBytes/2 + o.largestNeeds
	}
	if spare < 0 && p.heldSince.IsZero() {
		p.heldSince = now
	}
	return spare < 0 && now.Sub(p.heldSince) < longestTurnWait
}

// Crowded reports whether wakes or faults wait for memory, so that any idle stack should make room.
func (s *Scheduler) Crowded() bool {
	if s == nil {
		return false
	}
	free, total := s.freeMemory()
	s.growth.mu.Lock()
	defer s.growth.mu.Unlock()
	o := s.growth.outlook(time.Now(), total)
	return (o.wanted > 0 || o.held) && s.freeToShare(free)-total/refuseBelowShare-slackBytes < o.owed+o.wanted+o.largestNeeds
}
