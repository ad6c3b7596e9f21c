package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// hangTime is how long a request waits for an app that has a hung thread. Which requests wait for that thread is unknown.
const hangTime = 30 * time.Second

// onceHung calls giveUp when the request has stood still for hangTime, and the app hangs.
// An app that is only slow has no limit. stop reports false if it came too late.
func (x *exchange) onceHung(ctx context.Context, app interface{ IsHung() bool }, giveUp func()) (stop func() bool) {
	var over atomic.Bool
	timer := time.AfterFunc(hangTime, func() {
		for !app.IsHung() || x.streamed != nil && !x.streamed.isStill(hangTime) {
			if !wait.For(ctx, time.Second) || over.Load() {
				return
			}
		}
		if !over.Swap(true) {
			giveUp()
		}
	})
	return func() bool { return timer.Stop() || !over.Swap(true) }
}
