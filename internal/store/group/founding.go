package group

import (
	"context"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/group/wire"
)

// Unbegun reports whether every one of the voters answers, and none shows that the group has held an election.
// Only then may a Create be repeated: else it could make a quorum of empty replicas.
func (h *Host) Unbegun(ctx context.Context, id ID, voters []peer.ID) (bool, error) {
	got, err := h.surveys.await(ctx, wire.Message{Kind: wire.Ask, Group: string(id), Status: &wire.Status{}}, voters, answerTimeout, nil)
	for _, status := range got {
		if status.Term > 1 || status.Presence == wire.Absent && status.Members.Index > 0 {
			return false, nil
		}
	}
	return len(got) == len(voters), err
}

// A voter that missed the Create may begin empty later, but only if it has never had a log: else it would forget
// its promises. Its marks show that, if they are older than the group. A random number, the boot, names a node's
// marks. Whoever creates a group notes the boots that it has heard from the voters, and the replicas pass those on.

func bootKey(node peer.ID) string { return "@" + node.String() }
func foundersKey(id ID) string    { return string(id) + "@founders" }

// bootsOf leaves out the nodes that have named none.
func (h *Host) bootsOf(nodes ...peer.ID) (boots []uint64) {
	for _, node := range nodes {
		if mark, ok := h.opts.Marks.Get(bootKey(node)); ok {
			boots = append(boots, mark[0])
		}
	}
	return boots
}

func (h *Host) noteBoot(node peer.ID, boot uint64) { h.putMark(bootKey(node), marks.Value{boot}) }

func (h *Host) ownBoot() uint64 {
	if len(h.bootsOf(h.opts.Self)) == 0 {
		h.noteBoot(h.opts.Self, h.life)
	}
	return h.bootsOf(h.opts.Self)[0]
}

func (h *Host) foundersBoots(id ID) []uint64 {
	mark, _ := h.opts.Marks.Get(foundersKey(id))
	return slices.DeleteFunc(mark[:], func(boot uint64) bool { return boot == 0 })
}

// missedCreate reports whether an Ask from one of a group's first voters may stand in for the Create.
// If the marks are too young to tell, the rule for an old disk holds: nobody may be left who could know better.
func (h *Host) missedCreate(from peer.ID, m *wire.Message) bool {
	if m.Kind != wire.Ask || !m.Status.Whole() || m.Status.Members.Index != 1 || !m.Status.Members.Votes(h.opts.Self) {
		return false
	}
	if s := h.find(ID(m.Group)); s != nil && s.hasHad() {
		return false
	}
	_, hadLog := h.opts.Marks.Get(m.Group)
	mayKnowBetter := func(id peer.ID) bool {
		return id != h.opts.Self && id != from && !h.opts.Gone(id) && !slices.Contains(m.Status.Logless, id)
	}
	return !hadLog && (slices.Contains(m.Boots, h.boot) || !slices.ContainsFunc(m.Status.Members.Voters, mayKnowBetter))
}

// logless returns the nodes that show no trace of the group.
func (r reports) logless() []peer.ID {
	return slices.DeleteFunc(r.nodes(), func(id peer.ID) bool {
		return r[id].Presence != wire.Absent || r[id].Removed || r[id].Members.Index > 0
	})
}
