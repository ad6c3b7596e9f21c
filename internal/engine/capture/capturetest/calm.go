package capturetest

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/engine/capture"
	"tidewell/internal/wait"
)

// Pressure is a mean over the cores, so calmShare is less than one starved core of 32.
const calmStep, calmShare = 100 * time.Millisecond, 0.02

// WithCalmTimeout is a capture.FreezeTimer that counts the time in which the machine keeps nobody waiting, and
// otherwise only the freeze's own work and pauses. However busy the machine is, it gives no longer than an answer has.
func WithCalmTimeout(ctx context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	return withCalmTimeout(ctx, timeout, cause, stalledSeconds, (&freezeWatch{initPID: capture.StubOf(ctx).PID(), ran: map[int]time.Duration{}}).ownPartOfStep)
}

func withCalmTimeout(ctx context.Context, timeout time.Duration, cause error, stalled func() float64, own func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, expire := context.WithCancelCause(ctx)
	ctx, cancel := context.WithTimeoutCause(ctx, answerTimeout, cause)
	go func() {
		defer expire(cause)
		timeout -= calmStep // the first goes unread, as most freezes end within it
		for before := math.NaN(); timeout > 0 && wait.For(ctx, calmStep); {
			now := stalled()
			if now-before < calmShare*calmStep.Seconds() {
				timeout -= calmStep
			} else {
				timeout -= own()
			}
			before = now
		}
	}()
	return ctx, cancel
}

// stalledSeconds sums the waits for processors, disks and memory, and the time that the machine's host took.
// It is NaN, and so never calm, on a kernel that does not tell.
func stalledSeconds() float64 {
	machine, err := procfs.NewDefaultFS()
	if err != nil {
		return math.NaN()
	}
	stat, err := machine.Stat()
	if err != nil {
		return math.NaN()
	}
	seconds := stat.CPUTotal.Steal
	for _, resource := range []string{"cpu", "io", "memory"} {
		pressure, err := machine.PSIStatsForResource(resource)
		if err != nil {
			return math.NaN()
		}
		seconds += float64(pressure.Some.Total) / 1e6
	}
	return seconds
}
