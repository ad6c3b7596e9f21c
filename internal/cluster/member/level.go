package member

import (
	"errors"

	"tidewell/internal/format"
)

var errOutgrown = errors.New("every node of the cluster runs a later release: upgrade this one first")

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

// hasOutgrown reports whether a node of that level must stay out. At level 5 an earlier release could hold
// few stacks and shards, and would turn the hints for domains off.
func (v *view) hasOutgrown(level format.Level) bool {
	return level < format.Five && v.Level() >= format.Five
}
