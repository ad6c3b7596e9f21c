package host

import (
	"context"
	"time"
)

// settleGrace is how long an idle stack stays awake for a state that should pass, such as a connection
// that an app has yet to accept since it is still loading. A sleep could end that only by a clean stop.
const settleGrace = time.Minute

type patienceKey struct{}

// WithPatience is for a Save that can be tried again later. It fails rather than stop a part for a passing state, within settleGrace.
func WithPatience(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, true)
}

// mayYetSettle counts from the first patient save that has failed since the last request.
func (in *Instance) mayYetSettle(ctx context.Context) bool {
	if ctx.Value(patienceKey{}) == nil {
		return false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.unsettled.After(in.traffic.lastServed) {
		in.unsettled = time.Now()
	}
	return time.Since(in.unsettled) < settleGrace
}
