//go:build long

package chaos_test

import "testing"

// A run lasts for as many entries of the record as it has kinds, and these kinds make several each.

func TestARebootBesideADeadNodeHeals(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--keep-marks=false --disk-gib 0 --nodes 5 --chores-every 0", "reboot-beside-dead,kill-in-reboot,kill-in-reboot")
}

func TestACrashBesideADemotedNodeHeals(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--keep-marks=false --disk-gib 0 --nodes 3 --chores-every 0 --node-flag=--demote-after=1s", "demote,demote,demote,demote")
}

func TestARebootJustAfterADeathLosesNothing(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--keep-marks=false --disk-gib 0 --nodes 5 --chores-every 0", "reboot-after-death,reboot-after-death,reboot-after-death,reboot-after-death")
}

func TestRollsAndAChangeOfKeyOutlastTheirFaults(t *testing.T) {
	for _, kind := range []string{"roll", "new-key"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			requirePromises(t, "--keep-marks=false --disk-gib 0 --nodes 4 --chores-every 0", kind)
		})
	}
}
