package group

import "tidewell/internal/peer"

// CompareWith has a replica ask these nodes about its group, besides the members that it knows.
// It then catches up, or goes if they show that it was replaced.
func (h *Host) CompareWith(id ID, nodes []peer.ID) {
	if h.Holds(id) {
		h.checks.add(id, nodes...)
	}
}

// MayHaveRestarted has one group that is shared with the node checked. If its answer shows a restart, all are. It does not block.
func (h *Host) MayHaveRestarted(node peer.ID) {
	h.checks.mu.Lock()
	hasSpoken := h.checks.lives[node] != 0 // else this host's own start has listed them
	h.checks.mu.Unlock()
	if hasSpoken {
		h.checks.addShared(node, 1)
	}
}
