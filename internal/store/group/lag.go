package group

import (
	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
)

// Lagging returns the voters that are far behind, or have not been heard in this term.
// It asks nobody, and only a leader knows of any.
func (h *Host) Lagging(id ID) (nodes []peer.ID) {
	h.useLoaded(id, func(c *core.Core) { nodes = c.Lagging() })
	return nodes
}

// CatchingUp reports whether any of the lagging voters is making progress.
func (h *Host) CatchingUp(id ID) (some bool) {
	h.useLoaded(id, func(c *core.Core) { some = c.CatchingUp() })
	return some
}

// Ahead returns a node whose copy this replica is known to need before it could lead, or 0. It asks nobody.
func (h *Host) Ahead(id ID) (node peer.ID) {
	h.useLoaded(id, func(c *core.Core) { node = c.Ahead() })
	return node
}

func (h *Host) awaitsDiff(id ID) (does bool) {
	h.useLoaded(id, func(c *core.Core) { does = c.AwaitsDiff() })
	return does
}

func (h *Host) useLoaded(id ID, call func(*core.Core)) {
	if s := h.find(id); s != nil {
		(&Handle{slot: s}).use(call)
	}
}

// Leader returns the leader that a loaded replica knows of, or 0.
func (h *Host) Leader(id ID) (leader peer.ID) {
	h.useLoaded(id, func(c *core.Core) { leader = c.Leader() })
	return leader
}
