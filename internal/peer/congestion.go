package peer

import (
	"context"
	"slices"

	"tidewell/internal/duplex"
	"tidewell/internal/wait"
)

// reconnections bounds the tries to reach a node whose streams still flow: a paused node's kernel sends what it has left.
const reconnections = 3

// OutlastCongestion is for a user of streams whose Watch has ended. On a full link a few lost packets silence
// the shared connection while the streams flow on. It returns once the node is really gone, or no longer needed.
func (t *Transport) OutlastCongestion(node ID, needed func() bool) {
	for failures := 0; failures < reconnections && needed() && t.streamsFlowFrom(node); {
		gone, stop := t.Watch(node)
		if failures++; t.Ping(t.ctx, node) == nil {
			failures = 0
		}
		for failures == 0 && needed() && !wait.Closed(gone) {
			ctx, cancel := context.WithTimeout(t.ctx, t.opts.Silence)
			_ = wait.On(ctx, gone)
			cancel()
		}
		stop()
	}
}

// streamsFlowFrom asks the kernel, since bytes that are read now may have come long ago.
func (t *Transport) streamsFlowFrom(node ID) bool {
	var streams []*stream
	t.mu.RLock()
	for s := range t.streams {
		if s.peer == node {
			streams = append(streams, s)
		}
	}
	t.mu.RUnlock()
	return slices.ContainsFunc(streams, func(s *stream) bool { return duplex.HeardWithin(s, t.opts.Silence/2) })
}
