//go:build !faults

package failpoint

import "time"

// Hit marks a named step.
func Hit(string) {}

// HitFor is Hit for a step of one app.
func HitFor(_, _ string) {}

// Removed reports whether a test took the guard out.
func Removed(Guard) bool { return false }

// DelayWithout waits if a test took the guard out.
func DelayWithout(Guard, time.Duration) {}

// Overslept returns how much longer than it was a test makes each sleep seem.
func Overslept() time.Duration { return 0 }

// Paged reports whether a test has every part paged, as if it were too large to load whole.
func Paged() bool { return false }

// AtMost returns a long time, unless a test has cut it.
func AtMost(_ string, usual time.Duration) time.Duration { return usual }
