package sim_test

import (
	"context"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/life"
)

func TestAStallThatNobodyTookOverFromCostsNoCache(t *testing.T) {
	for name, stall := range map[string]func(*lifeCycleRun){
		"the home is cut off":    func(l *lifeCycleRun) { l.CutOff(1) },
		"the others are paused":  func(l *lifeCycleRun) { l.Node(2).Pause(time.Minute); l.Node(3).Pause(time.Minute) },
		"the others' disks hang": func(l *lifeCycleRun) { l.Node(2).SlowSyncs(time.Minute); l.Node(3).SlowSyncs(time.Minute) },
		"all disks hang": func(l *lifeCycleRun) {
			for _, n := range l.Nodes {
				n.SlowSyncs(time.Minute)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				home := l.Node(1).Process()
				l.wake(1, 1, "image")
				pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
				if err != nil {
					l.Failf("admit: %v", err)
					return
				}
				context.AfterFunc(pass.Context(), pass.Done)
				conn, _ := pass.Dial(home.Ctx)
				l.images.onStart = func(node peer.ID, name app.Part, origin host.Origin) {
					if name == app.Cache && origin != host.FromImage {
						l.Failf("the stack has lost its cache")
					}
				}
				stall(l)
				written := conn.(*part).mount.log.Append(rowBatch(0, 1))
				if l.Sleep(45 * time.Second); pass.Context().Err() == nil {
					l.Failf("the request still waits")
				} else if len(written) > 0 {
					l.Failf("the write has ended without a second disk, or the stack has lost its cache: %v", <-written)
					return
				}
				l.Heal()
				if err := <-written; err != nil {
					l.Failf("write: %v", err)
				}
				l.Sleep(time.Minute)
				l.wake(2, 1, "image")
			})
		})
	}
}

func TestAStalledHomeLetsGoOnceAnotherHasTheStack(t *testing.T) {
	for _, heals := range []bool{true, false} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.whileAwakeOn(1, func() {
				l.CutOff(1)
				l.Sleep(20 * time.Second)
				l.wake(2, 0, "cold")
				if heals {
					l.CutOff(0)
					l.Sleep(3 * time.Second)
				} else {
					l.Sleep(life.StallPatience)
				}
				if managerOf(l.Node(1).Process()).Active(stackID) {
					l.Failf("the former home still runs the stack")
				}
			})
		})
	}
}
