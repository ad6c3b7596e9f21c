package group

import (
	"context"

	"tidewell/internal/cluster/peer"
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
