//go:build long

package faults

import (
	"slices"
	"testing"
)

// Each step gets a node of its own, which stops itself exactly there and later serves the stack again.
func TestDoubleActivationAlone(t *testing.T) {
	t.Parallel()
	for _, step := range append([]string{awake}, sleepSteps...) {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			old, twins := doubleActivation(t, []string{step})
			twins[0].proveReplica(old)
		})
	}
}

func TestTakeoverAtEachStepOfASleep(t *testing.T)  { eachStep(t, true, sleepSteps, killInSleep) }
func TestTakeoverAtEachStepOfADeploy(t *testing.T) { eachStep(t, true, deploySteps, killInDeploy) }

func TestTakeoverAtEachStepOfAWake(t *testing.T) {
	eachStep(t, true, slices.Concat(wakeSteps, bootSteps), killInWake)
}

func TestKillAfterARaceAtEachStep(t *testing.T)     { eachStep(t, false, sleepSteps, killAfterRace) }
func TestTakeoverAfterARaceAtEachStep(t *testing.T) { eachStep(t, true, sleepSteps, killAfterRace) }

var losses = []damage{
	{"volume-checkpoint", flipAt(100, "machine", "db", "checkpoint")},
	{"no-log", remove("log")},
	{"no-state", remove("machine", "state")},
	{"no-blocks", remove("machine", "db", "blocks.*")},
	{"no-volume", remove("machine", "db")},
	{"no-folder", remove()},
}

func TestLostFilesOnTheHome(t *testing.T)        { healEach(t, true, losses) }
func TestDamagedReplicaOnAFollower(t *testing.T) { healEach(t, false, slices.Concat(damages, losses)) }
