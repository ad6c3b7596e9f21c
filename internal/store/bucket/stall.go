package bucket

import (
	"context"
	"fmt"
	"io"
	"time"
)

// A store shows no progress while it puts an upload's parts together, which S3 says may take several minutes.
const stallLimit, completionLimit = 2 * time.Minute, 30 * time.Minute

var errStalled = fmt.Errorf("the store has made no progress for %v, or has not completed an upload in %v", stallLimit, completionLimit)

// watchdog ends a call to the store that has stalled. Time that the caller takes over the content does not count.
type watchdog struct{ timer *time.Timer }

func watch(ctx context.Context) (_ context.Context, _ watchdog, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	dog := watchdog{time.AfterFunc(stallLimit, func() { cancel(errStalled) })}
	return ctx, dog, func() { dog.pause(); cancel(nil) }
}

func (d watchdog) pause()   { d.timer.Stop() }
func (d watchdog) restart() { d.timer.Reset(stallLimit) }

func (d watchdog) awaitCompletion() { d.timer.Reset(completionLimit) }

// hookedReader calls a function on each side of a read.
type hookedReader struct {
	io.Reader
	before, after func()
}

func (r hookedReader) Read(p []byte) (int, error) {
	r.before()
	defer r.after()
	return r.Reader.Read(p)
}
