package proxy

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// hangTime is how long a request waits for an app that hangs on a disk. Which requests wait for that disk is unknown.
const hangTime = 30 * time.Second

// onceHung calls giveUp when the request has stood still for hangTime, and the app hangs.
// An app that is only slow has no limit. stop reports false if it came too late.
func (x *exchange) onceHung(ctx context.Context, app interface{ IsHung() bool }, giveUp func()) (stop func() bool) {
	var over atomic.Bool
	timer := time.AfterFunc(hangTime, func() {
		for !app.IsHung() || !x.standsStill() {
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

// standsStill reports whether neither body has moved for hangTime. A response that waits for its client does not stand still.
func (x *exchange) standsStill() bool {
	if moves, at := x.output.isMoving.Load(), x.output.movedAt.Load(); moves || at != nil && time.Since(*at) < hangTime {
		return false
	}
	return x.streamed == nil || x.streamed.isStill(hangTime)
}

// output notes how a response's body goes to its client.
type output struct {
	to       io.Writer
	tally    *tally
	isMoving atomic.Bool
	movedAt  atomic.Pointer[time.Time]
}

func (o *output) Write(p []byte) (n int, err error) {
	o.move(func() { n, err = o.to.Write(p) })
	o.tally.addOut(n)
	return n, err
}

func (o *output) move(send func()) {
	o.isMoving.Store(true)
	send()
	o.movedAt.Store(new(time.Now()))
	o.isMoving.Store(false)
}
