package capture

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Pause is Freeze for a tree that is to run on. It also leaves a connect alone, whose timeout a stop would start again.
func (u *Usage) Pause(ctx context.Context) (*Frozen, error) {
	connects := func(call blockedCall) bool { return call.number == unix.SYS_CONNECT }
	if err := awaitCalls(ctx, u.init, connects, time.Now().Add(transferPatience), busy("a thread is making a connection")); err != nil {
		return nil, fmt.Errorf("pause processes: %w", err)
	}
	return u.Freeze(ctx)
}
