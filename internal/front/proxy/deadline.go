package proxy

import (
	"context"
	"net/http"
	"time"

	"tidewell/internal/deadline"
	"tidewell/internal/wait"
)

const (
	holdTime    = deadline.Hold
	refusalTime = deadline.Refusal
	// overdueTime is how much longer a request is held once it is too late to refuse it. That outlasts a takeover and a boot.
	overdueTime, overdueGap = 15 * time.Second, 250 * time.Millisecond
)

// queueTime returns how long ago the kernel got the last byte on a request's connection. On a node
// that is short of processors, a request can lie there for seconds before its handler starts.
func queueTime(r *http.Request) time.Duration {
	_, waited := tcpInfo(r)
	return waited
}

// hold returns the context of a request that may wait for its app until it is as old as limit.
func (x *exchange) hold(limit time.Duration, lately stalls) (context.Context, context.CancelFunc) {
	x.queued = max(queueTime(x.r), time.Until(owedUntil(socketOf(x.r).conn)))
	if freed := socketOf(x.r).freed.Load(); freed != nil { // a pipelined request has waited for its turn, not for this node
		x.queued = min(x.queued, time.Since(*freed))
	}
	x.stall = min(lately.worst, holdTime/4)
	return context.WithDeadline(x.r.Context(), x.holdEnd(limit, lately.reserve))
}

// holdEnd leaves a starved node some of the time for the refusal, but half of what is left is always used.
func (x *exchange) holdEnd(limit, reserve time.Duration) time.Time {
	limit -= x.queued
	// A node that was this slow to begin will be as slow to refuse.
	reserve = max(reserve, x.queued)
	return x.began.Add(limit - min(reserve, max(limit/2, 0)))
}

// cutShort also ends a hold early if the node has begun to starve since the request came.
func (p *Proxy) cutShort(hold context.Context, x *exchange) (_ context.Context, stop func()) {
	if x.overdue {
		return hold, func() {}
	}
	ctx, cancel := context.WithCancel(hold)
	timer := time.AfterFunc(time.Until(x.holdEnd(holdTime, holdTime)), func() {
		for time.Now().Before(x.holdEnd(holdTime, p.lateness.recent().reserve)) && wait.For(ctx, latenessSampleGap) {
			p.lateness.sample()
		}
		cancel()
	})
	return ctx, func() { timer.Stop(); cancel() }
}

// tooLateToRefuse reports whether a 503 would break its promise. The entry alone can tell.
func (x *exchange) tooLateToRefuse() bool {
	return !x.forEntry && x.upload+x.queued+time.Since(x.began)+x.stall >= refusalTime
}
