// Package room says who gives way as a node's disk fills, and keeps the account of what is left.
//
// What can be made again goes first, and confirmed data never:
//
//  1. [IsTight]: an app's automatic points shrink to [TightHistoryBytes].
//  2. [IsShort]: they go, but [ForSmallHistory] and [ForArchive], passing work ends, and new marks, rewinds and forks are refused.
//  3. [ToGrow]: volumes stop growing, the largest first.
//  4. [ToUnshare]: blocks that a mark or a fork also has can no longer be overwritten.
//
// These go by a stack's fullest disk, unless a quorum of the others can [Disks.Outvote] it.
package room

import (
	"errors"

	"tidewell/internal/store/statefile"
)

const (
	// TightHistoryBytes is what an app's automatic points may take of a tight disk.
	TightHistoryBytes = 64 << 20
	// marginBytes is kept for logs and images, and for what is written before a disk's next report.
	marginBytes = 256 << 20
	// smallVolumeBytes is what any volume may hold. It could not help a full disk by stopping.
	smallVolumeBytes = 64 << 20
	// archiveSlackBytes is for what is overwritten before a point that has lost its room is dropped.
	archiveSlackBytes = 32 << 20
	// belowFloorBytes is the most that an app's points take of the margin.
	belowFloorBytes = 16 << 20
	// allSmallHistoriesBytes is shared out evenly among a short disk's groups.
	allSmallHistoriesBytes = 128 << 20
	// spentSlackBytes is for what an app writes while it leaves its home.
	spentSlackBytes = 32 << 20
)

// ErrShort refuses or ends work for which a disk has no room.
var ErrShort = errors.New("a node of the app is short of disk")

// IsTight reports whether a disk is half way to being short for an app with so much data.
func IsTight(dataBytes, freeBytes int64) bool { return IsShort(dataBytes, freeBytes/2) }

// IsShort reports whether a disk is close to refusing the writes of an app with so much data.
func IsShort(dataBytes, freeBytes int64) bool {
	return freeBytes < min(dataBytes, statefile.VolumeLeavesBytes)+marginBytes
}

// IsSpent reports whether a home's disk that is outvoted refuses the writes of an app with so much data, or will within moments.
func IsSpent(dataBytes, freeBytes int64) bool {
	return ToUnshare(min(dataBytes, LastBytes), freeBytes) < spentSlackBytes
}

// IsAllButFull reports whether a disk is about to count as failed. A small volume is refused no write before that.
func IsAllButFull(freeBytes int64) bool { return IsExhausted(freeBytes - spentSlackBytes/2) }

// MayBeShort reports whether a disk is short for the largest of apps.
func MayBeShort(freeBytes int64) bool { return IsShort(statefile.VolumeLeavesBytes, freeBytes) }

// ToGrow returns how much a volume may grow, which may be negative. It leaves as much free as it holds, up to a bound.
func ToGrow(usedBytes, freeBytes int64) int64 {
	return max(smallVolumeBytes-usedBytes, (freeBytes-usedBytes)/2, freeBytes-statefile.VolumeLeavesBytes)
}

// ToUnshare returns how much a volume may overwrite of the blocks that stay on the disk for others. It may be negative.
func ToUnshare(usedBytes, freeBytes int64) int64 {
	return freeBytes - min(max(usedBytes, smallVolumeBytes), marginBytes)
}

// ForArchive returns what the points that the archive needs may take of a short disk. They go before they would cost a write.
func ForArchive(dataBytes, freeBytes int64) int64 {
	return max(ForArchiveAtRest(ToUnshare(dataBytes, freeBytes)), min(ForArchiveAtRest(freeBytes)/2, belowFloorBytes))
}

// IsBelowFloor reports whether points could be overwritten only by a grant.
func IsBelowFloor(dataBytes, freeBytes int64) bool {
	return ForArchiveAtRest(ToUnshare(dataBytes, freeBytes)) == 0
}

// ForSmallHistory returns what any app's automatic points may take of a short disk with so many groups. To drop them would free next to nothing.
func ForSmallHistory(dataBytes, freeBytes int64, groups int) int64 {
	return min(ForArchive(dataBytes, freeBytes), allSmallHistoriesBytes/int64(max(groups, 1)))
}

// ForArchiveAtRest is ForArchive for a sleeping app, which overwrites nothing.
func ForArchiveAtRest(freeBytes int64) int64 {
	return min(max(freeBytes-archiveSlackBytes, 0)/2, TightHistoryBytes)
}
