//go:build race

package route_test

import "runtime"

// A watchdog here can be due as it is made: see lab/sim/race_test.go.
func init() { runtime.GOMAXPROCS(1) }
