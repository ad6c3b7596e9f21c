package app

import "math/bits"

// Majors is a set of PostgreSQL's major versions. The empty one is that of a node which has not said.
type Majors uint64

// A set holds the 64 versions from firstMajor on, and takes any other for the nearest of those.
const firstMajor, lastMajor = 10, firstMajor + 63

// MajorsOf returns the set of these.
func MajorsOf(majors ...int) (set Majors) {
	for _, major := range majors {
		set |= 1 << (min(max(major, firstMajor), lastMajor) - firstMajor)
	}
	return set
}

// Lacks reports whether a node with this set is known to lack any of those.
func (m Majors) Lacks(needed Majors) bool { return m != 0 && needed&^m != 0 }

// Oldest returns the lowest version of a set that is not empty.
func (m Majors) Oldest() int { return firstMajor + bits.TrailingZeros64(uint64(m)) }

// Nearest returns the highest version up to wanted, or else the lowest. The set must not be empty.
func (m Majors) Nearest(wanted int) int {
	switch upTo := m & (MajorsOf(wanted)<<1 - 1); {
	case upTo == 0:
		return m.Oldest()
	case upTo&MajorsOf(wanted) != 0:
		return wanted
	default:
		return firstMajor + bits.Len64(uint64(upTo)) - 1
	}
}
