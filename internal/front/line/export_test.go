package line

// WithClock returns a line that goes by c.
func WithClock(c clock) *Line { return &Line{clock: c} }

// IsDecided reports whether Wait would return at once.
func (t *Ticket) IsDecided() bool { return len(t.verdict) > 0 }
