//go:build !faults

package failpoint

// Hit marks a named step.
func Hit(string) {}

// Removed reports whether a test took the guard out.
func Removed(Guard) bool { return false }
