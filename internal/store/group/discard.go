package group

// Discard destroys this node's replica, if it has one, without waiting for a quorum. The other
// members follow when they can be reached.
func (h *Host) Discard(id ID) error {
	s := h.find(id)
	if s == nil || !s.holds() {
		return nil
	}
	return annotate("discard group "+string(id), s.awaitJob(s.destroy))
}
