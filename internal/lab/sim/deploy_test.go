package sim_test

import (
	"strings"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/verb"
)

func TestADeployWhoseHomeIsCutOffSaysWhatBecameOfIt(t *testing.T) {
	for _, cutFor := range []time.Duration{time.Second, 9 * time.Second, 12 * time.Second, 13 * time.Second, time.Minute} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			p := l.Node(1).Process()
			_, err := verb.Deploy(p.Ctx, managerOf(p), stackID, func(r app.Release) (app.Release, error) {
				l.CutOff(1)
				time.AfterFunc(cutFor, func() { l.CutOff(0) })
				return r, nil
			}, verb.DeployOptions{NoStart: true})
			l.Sleep(2 * time.Minute)
			releases, _ := verb.Releases(p.Ctx, managerOf(p), stackID)
			undecided := err != nil && strings.Contains(err.Error(), "may or may not")
			if undecided != (cutFor == time.Minute) || !undecided && (err == nil) != (len(releases) == 2) {
				l.Failf("after a cut of %v there are %d releases, and the deploy said: %v", cutFor, len(releases), err)
			}
		})
	}
}
