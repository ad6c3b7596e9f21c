package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/wait"
)

// catchUpTime is how far a voter may trail a busy group.
const catchUpTime = 500 * time.Millisecond

// Unfit names a voter that could not stand in for another, and says why.
type Unfit struct {
	Node peer.ID
	Why  string
}

func (u *Unfit) Error() string { return fmt.Sprint(u.Node, " ", u.Why) }

// CheckVoters asks the voters, without loading the group. It fails with *Unfit unless each is whole, vouched for and up to date.
func (h *Host) CheckVoters(ctx context.Context, id ID) error {
	commit, err := h.checkVotersAt(ctx, id, 0)
	if unfit, ok := errors.AsType[*Unfit](err); ok && unfit.Why == isBehind && wait.For(ctx, catchUpTime) {
		_, err = h.checkVotersAt(ctx, id, commit)
	}
	return err
}

const isBehind = "is behind"

// checkVotersAt compares the voters with an index or, if that is zero, with the highest that any knows to be committed.
func (h *Host) checkVotersAt(ctx context.Context, id ID, index uint64) (uint64, error) {
	s := h.find(id)
	if s == nil {
		return 0, ErrUnknown
	}
	own, err := s.awaitStatus()
	if err != nil {
		return 0, err
	} else if !own.Whole() {
		return 0, &Unfit{h.opts.Self, "has no whole copy"}
	}
	got, err := s.ask(ctx, own, own.Members.Voters, nil)
	if err != nil {
		return 0, err
	}
	if index == 0 {
		for _, status := range got {
			index = max(index, status.Commit)
		}
	}
	for _, node := range slices.Concat(own.Members.Voters, own.Members.Outgoing) {
		if why := objection(got, node, own, index); why != "" {
			return index, &Unfit{node, why}
		}
	}
	return index, nil
}

func objection(got reports, node peer.ID, own wire.Status, index uint64) string {
	switch status := got[node]; {
	case own.Members.Joint() || got.answered(node) && status.Whole() && status.Members.Index != own.Members.Index:
		return "is in a change of members"
	case !got.answered(node):
		return "does not answer"
	case !status.Whole():
		return "has no whole copy"
	case len(status.Awaits) > 0 || status.Forgot:
		return "is yet to be vouched for"
	case status.Last.Index < index:
		return isBehind
	}
	return ""
}
