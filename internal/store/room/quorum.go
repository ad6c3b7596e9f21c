package room

import (
	"maps"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/statefile"
)

// LastBytes is what a large writer leaves of a disk that is outvoted.
const LastBytes = 128 << 20

// IsExhausted reports whether a disk has less than any volume leaves free. It has failed, and its stacks go on without it.
func IsExhausted(freeBytes int64) bool { return freeBytes < statefile.LeastLeftBytes }

// Disks holds the free bytes of some of a group's voters.
type Disks map[peer.ID]int64

// Working returns the disks of those voters that can take writes. freeBytes is zero for one that is down or not known.
func Working(voters []peer.ID, freeBytes func(peer.ID) int64) Disks {
	disks := Disks{}
	for _, node := range voters {
		if free := freeBytes(node); !IsExhausted(free) {
			disks[node] = free
		}
	}
	return disks
}

// Outvote reports whether a quorum of so many voters has clearly more room than freeBytes.
// Disks that fill at about one pace never outvote each other, as that would give up a copy for a few more writes.
func (d Disks) Outvote(freeBytes int64, voters int) bool {
	roomier := 0
	for _, free := range d {
		if free-marginBytes >= freeBytes {
			roomier++
		}
	}
	return roomier > voters/2
}

// Deciding returns the disks that are not outvoted.
func (d Disks) Deciding(voters int) Disks {
	deciding := maps.Clone(d)
	maps.DeleteFunc(deciding, func(_ peer.ID, free int64) bool { return d.Outvote(free, voters) })
	return deciding
}

// Least returns the room of the fullest disk, or at most so much.
func (d Disks) Least(mostBytes int64) int64 {
	return slices.Min(append(slices.Collect(maps.Values(d)), mostBytes))
}
