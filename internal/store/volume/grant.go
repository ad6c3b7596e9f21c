package volume

import (
	"errors"
	"sync/atomic"
)

var errGrantSpent = errors.New("points hold the blocks, and their grant is spent")

// Grant keeps points that a short disk can do without from costing a write. Overwrites of blocks that only
// points hold draw on it where the disk would refuse them. The volumes of a stack share one.
type Grant struct {
	LeftBytes atomic.Int64
	// Renew is called before such an overwrite is refused, and may drop points. It may block, and must not write to the mount.
	Renew func(*Store)
}

func (g *Grant) left() int64 {
	if g == nil {
		return 0
	}
	return g.LeftBytes.Load()
}

func (g *Grant) take(bytes int64) {
	if g != nil {
		g.LeftBytes.Add(-bytes)
	}
}
