//go:build !faults

package failpoint

import (
	"fmt"
	"os"
	"time"
)


// Hit marks a named step.
func Hit(string) {}

// HitFor is Hit for a step of one app.
func HitFor(app, step string) {
	if probe != nil {
		fmt.Fprintln(probe, time.Now().UnixMilli(), os.Getpid(), app, step)
	}
}

var probe, _ = os.OpenFile(os.Getenv("TW_PROBE"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)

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
