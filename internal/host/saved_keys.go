package host

import (
	"context"
	"time"

	"tidewell/internal/app"
)

// trialLife is how long a trial of the installed Redis stands for the next.
const trialLife = 10 * time.Second

type formatTrial struct {
	loads bool
	at    time.Time
}

// RedisLoads reports whether this machine's Redis can boot from keys that were saved in a format.
func (h *Host) RedisLoads(ctx context.Context, format string) (bool, error) {
	loads, err := h.opts.Programs.RedisLoads(ctx, format)
	if err == nil {
		h.formats.Store(format, formatTrial{loads, time.Now()})
	}
	return loads, err
}

// keepsKeys reports false if the cache is known to boot empty here. An image that came from another node brought its own Redis, which may be a later one.
func (h *Host) keepsKeys(sealed Sealed) bool {
	format := sealed.Parts[app.Cache].DataFormat
	if format == "" {
		return true
	}
	if last, tried := h.formats.Load(format); tried && time.Since(last.(formatTrial).at) < trialLife {
		return last.(formatTrial).loads
	}
	loads, err := h.RedisLoads(context.Background(), format)
	return loads || err != nil
}
