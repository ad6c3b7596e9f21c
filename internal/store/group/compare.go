package group

import "tidewell/internal/cluster/peer"

// CompareWith has a replica ask these nodes about its group, besides the members that it knows.
// It then catches up, or goes if they show that it was replaced.
func (h *Host) CompareWith(id ID, nodes []peer.ID) {
	if h.Holds(id) {
		h.checks.add(id, nodes...)
	}
}
