package stack

import (
	"context"
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/wait"
)

// Work is called off after lateLooks in a row, which outlast a hitch.
const forecastGap, lateLooks = 250 * time.Millisecond, 6

// unlessLate is for a draft or its copy. It ends as soon as their pace shows that they would not be done by then.
func unlessLate(ctx context.Context, by time.Time) (context.Context, context.CancelFunc) {
	progress, began := &image.Progress{}, time.Now()
	ctx, cancel := context.WithCancel(image.WithProgress(ctx, progress))
	go func() {
		defer cancel()
		for late := 0; late < lateLooks && wait.For(ctx, forecastGap); {
			share := progress.Share()
			if late++; share == 1 || time.Since(began).Seconds() <= share*by.Sub(began).Seconds() {
				late = 0
			}
		}
	}()
	return ctx, cancel
}
