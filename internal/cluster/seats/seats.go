// Package seats says which nodes count as a group's replicas, and which of them it can do without.
//
// A group has three seats. A voter that stays away is demoted to a learner, and keeps its seat until another node
// votes in its place. Repair, drains, rolls and recoveries all ask here. It decides, and does nothing.
// See journal/design/reboot-beside-dead-node.md.
package seats

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/room"
)

// Disk says how a node's disk takes writes.
type Disk int

// The states, from the best.
const (
	Roomy  Disk = iota
	Short       // for its largest volume
	Behind      // so short that it stays behind where others can write on
	Failed      // full, or refusing writes
)

// Node is what is known of one.
type Node struct {
	Up, Removed bool
	AwayFor     time.Duration // as gossip has it, down or retired
	Disk        Disk
	Level       format.Level
}

// View describes any node.
type View func(peer.ID) Node

// ViewOf goes by a list of members, and by what loadOf says of the others' disks.
func ViewOf(list *member.List, loadOf func(peer.ID) member.Load, ownFreeBytes func() int64) View {
	return func(id peer.ID) Node {
		listed, known := list.Get(id)
		n := Node{Up: known && listed.Health == member.Up, Removed: list.Removed(id), AwayFor: list.AwayFor(id), Level: listed.Level}
		load := loadOf(id)
		if id == list.Peers.Self() {
			load.FreeBytes = ownFreeBytes()
		}
		switch free := load.FreeBytes; { // zero if unknown
		case load.Unwritable || free > 0 && room.IsExhausted(free):
			n.Disk = Failed
		case free > 0 && room.IsShort(0, free), free == 0 && listed.Short:
			n.Disk = Behind
		case listed.Short:
			n.Disk = Short
		}
		return n
	}
}

// Holders returns the nodes that a group counts on: those that vote and, while they are too few, its learners.
func Holders(m group.Members) []peer.ID {
	holders := slices.Concat(m.Voters, m.Leaving)
	if len(m.Voters) < placement.Copies {
		holders = append(holders, m.Learners...)
	}
	return holders
}

// Pair returns the two nodes that each commit needs, if there are two such.
func Pair(m group.Members) []peer.ID {
	if len(m.Voters) == 2 {
		return m.Voters
	} else if len(m.Outgoing) == 2 {
		return m.Outgoing
	}
	return nil
}

// Demoted returns the learner that has the third seat while it is away, or zero. Any other was meant to succeed it.
func (view View) Demoted(m group.Members) peer.ID {
	away := slices.DeleteFunc(slices.Clone(m.Learners), func(id peer.ID) bool { return view(id).Up })
	if len(m.Voters) != placement.Copies-1 || len(away) == 0 {
		return 0
	}
	claim := func(id peer.ID) time.Duration {
		if view(id).Removed {
			return -1
		}
		return view(id).AwayFor
	}
	return slices.MaxFunc(away, func(a, b peer.ID) int { return cmp.Compare(claim(a), claim(b)) })
}

// ToDemote returns the one voter of three that has been away for so long, if the other two are fit to be left alone. Else it returns zero.
func (view View) ToDemote(m group.Members, after time.Duration) peer.ID {
	unfit := slices.DeleteFunc(slices.Clone(m.Voters), func(id peer.ID) bool {
		n := view(id)
		return n.Up && n.Disk < Behind && n.Level >= format.Seven // an earlier release would drop the learner
	})
	if len(m.Voters) != placement.Copies || len(m.Outgoing) > 0 || len(unfit) != 1 {
		return 0
	}
	if n := view(unfit[0]); n.Up || n.Removed || n.AwayFor == 0 || n.AwayFor < after { // nobody waits for one that is removed
		return 0
	}
	return unfit[0]
}

// Burden returns the one of a pair that keeps the group from committing, where a third voter would have stood in:
// it is removed, is among those whose logs are lost, or its disk has failed beside one with room. Else it returns zero.
func (view View) Burden(m group.Members, lost ...peer.ID) peer.ID {
	pair := Pair(m)
	for i, id := range pair {
		if n, other := view(id), view(pair[1-i]); other.Up && (n.Removed || slices.Contains(lost, id) || n.Up && n.Disk == Failed && other.Disk < Behind) {
			return id
		}
	}
	return 0
}

// Heir returns the member that goes on with survivor in place of burden. It is zero if none can now,
// and isOpen then says whether any other node may. None may while a member is away: it could know of later voters.
func (view View) Heir(m group.Members, survivor, burden peer.ID) (heir peer.ID, isOpen bool) {
	isOpen = true
	for _, id := range slices.Concat(m.Voters, m.Leaving, m.Learners) {
		switch n := view(id); {
		case id == survivor || id == burden || n.Removed:
		case !n.Up:
			isOpen = false
		case n.Disk < Failed && (heir == 0 || n.Disk < view(heir).Disk):
			heir = id
		}
	}
	return heir, isOpen && heir == 0
}

// CanSpare returns why a group could not do without some nodes for a while, as far as can be told without asking its replicas.
func (view View) CanSpare(m group.Members, leaving []peer.ID) error {
	for _, id := range Holders(m) {
		if !view(id).Up {
			return &group.Unfit{Node: id, Why: "is down"}
		}
	}
	isQuorum := func(nodes []peer.ID) bool { return 2*len(nodes) > len(m.Voters) }
	goes := func(id peer.ID) bool { return slices.Contains(leaving, id) }
	isShort := func(id peer.ID) bool { return view(id).Disk != Roomy }
	staying := slices.DeleteFunc(slices.Clone(m.Voters), goes)
	roomy := slices.DeleteFunc(slices.Clone(m.Voters), isShort)
	switch {
	case len(m.Voters) < placement.Copies:
		return fmt.Errorf("only %d of its replicas vote", len(m.Voters))
	case !isQuorum(staying):
		return fmt.Errorf("%d of its %d replicas would be away at once", len(m.Voters)-len(staying), len(m.Voters))
	case isQuorum(roomy) && !isQuorum(slices.DeleteFunc(roomy, goes)): // it writes by outvoting the short disk
		return &group.Unfit{Node: staying[slices.IndexFunc(staying, isShort)], Why: "is short of disk"}
	}
	return nil
}
