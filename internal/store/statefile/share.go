package statefile

// A tenant's files that are in no volume get the share of a disk that a volume gets, but leave
// twice as much at most, so that they never make a large volume full.
const (
	smallShareBytes = 64 << 20
	mostLeftBytes   = 16 << 30
	// LeastLeftBytes is left even by the smallest.
	LeastLeftBytes = 32 << 20
)

// Crowds reports whether a tenant that holds so much of a disk leaves too little of it free.
func Crowds(heldBytes, freeBytes int64) bool {
	return freeBytes < LeastLeftBytes || heldBytes > smallShareBytes && freeBytes < min(heldBytes, mostLeftBytes)
}
