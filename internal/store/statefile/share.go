package statefile

// VolumeLeavesBytes is the most that a volume leaves free on a disk, however much it holds.
const VolumeLeavesBytes = 8 << 30

// A tenant's files that are in no volume get the share of a disk that a volume gets, but leave
// twice as much at most, so that they never make a large volume full.
const (
	smallShareBytes = 64 << 20
	mostLeftBytes   = 2 * VolumeLeavesBytes
	// LeastLeftBytes is left even by the smallest.
	LeastLeftBytes = 32 << 20
)

// Crowds reports whether a tenant that holds so much of a disk leaves too little of it free.
func Crowds(heldBytes, freeBytes int64) bool {
	return freeBytes < LeastLeftBytes || heldBytes > smallShareBytes && freeBytes < min(heldBytes, mostLeftBytes)
}
