//go:build exact

package sim_test

import (
	"runtime"
	"runtime/debug"
)

// See package exact. A collection would reorder the goroutines that it finds at work.
func init() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	isExact = true
}
