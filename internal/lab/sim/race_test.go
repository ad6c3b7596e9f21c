//go:build race

package sim_test

import "runtime"

// Two threads that fire a bubble's timers at once crash the race detector (go.dev/issue/78156).
// It finds races by their lack of order, so it needs no second thread.
func init() {
	runtime.GOMAXPROCS(1)
	isRace = true
}
