package member

import "tidewell/internal/format"

// Level returns the lowest format level among the nodes that are not retired, up or down.
func (v *view) Level() format.Level {
	v.mu.RLock()
	defer v.mu.RUnlock()
	level := format.Current
	for _, m := range v.ring {
		level = min(level, m.Level)
	}
	return max(level, format.Oldest)
}
