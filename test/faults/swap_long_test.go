//go:build long

package faults

import (
	"syscall"
	"testing"

	"tidewell/test/harness"
)

// Such a move has four voters, of which a node that stops must take one away.
func TestAZoneThatStopsAmidAMoveBesideAnEarlierReleaseLeavesTheAppItsQuorum(t *testing.T) {
	t.Parallel()
	for name, successor := range map[string]syscall.Signal{"the successor leaves": syscall.SIGTERM, "the mover leaves": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Nodes: 4, Binary: harness.BinaryAt(t, "3674944e")})
			c.Binary = harness.Binary(t, true)
			for _, n := range c.Others(c.Nodes[1]) {
				n.Argv[0] = c.Binary
			}
			endZoneAmidMove(t, putInZones(c, "abcc"), zoneSignals{successor, syscall.SIGTERM})
		})
	}
}
