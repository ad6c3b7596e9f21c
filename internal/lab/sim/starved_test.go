package sim_test

import (
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// slowSync has one of a node's syncs take so long, from now.
func (l *lifeCycleRun) slowSync(node peer.ID, took time.Duration) {
	time.AfterFunc(took, managerOf(l.Node(node).Process()).Pace.Syncing())
}

// In each case the home's latest sync was slow, and the others' were not.
func TestAHandOverKeepsItsImagesHoweverSlowItsDiskSeems(t *testing.T) {
	for name, c := range map[string]struct {
		starved  bool
		slow     []peer.ID
		syncTime time.Duration
	}{
		"one hitch":           {false, nil, 700 * time.Millisecond},
		"a shared disk":       {false, []peer.ID{1, 2, 3}, 700 * time.Millisecond},
		"short of processors": {true, []peer.ID{1}, 700 * time.Millisecond},
		"a slow disk":         {false, []peer.ID{1}, 700 * time.Millisecond},
		"starved, and hung":   {true, []peer.ID{1}, 20 * time.Second},
	} {
		for _, step := range []string{"save", "clean-up", "copy"} {
			t.Run(name+" in the "+step, func(t *testing.T) {
				asleepOnNode1(t, func(l *lifeCycleRun) {
					l.wake(1, 1, "image")
					if l.images.full = 2; step == "save" {
						l.images.saveTime = 8 * time.Second
					} else if step == "clean-up" {
						l.images.pruneTime = 8 * time.Second
					} else {
						l.images.slow = 3
					}
					l.starved[1].Store(c.starved)
					for _, node := range c.slow {
						l.probeTime[node].Store(int64(c.syncTime))
					}
					l.slowSync(1, c.syncTime)
					home := l.Node(1).Process()
					go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
					l.Sleep(time.Millisecond)
					l.wake(2, 0, "image")
				})
			})
		}
	}
}

func TestAHandOverIsReportedBetweenItsSealAndItsCopy(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home, entry := l.Node(1).Process(), l.Node(2).Process()
		if _, err := managerOf(home).Locate(home.Ctx, stack.Ask{ID: stackID, Wake: app.Web}); err != nil {
			l.Failf("wake: %v", err)
		}
		l.images.pruneTime = 20 * time.Second
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
		if l.Sleep(5 * time.Second); !managerOf(entry).HandsOver(entry.Ctx, stackID, []peer.ID{1, 2, 3}) {
			l.Failf("the request that it holds would be refused")
		}
		l.Sleep(time.Minute)
	})
}

func TestAHandOverIsReportedUntilTheNewHomeHasWokenTheApp(t *testing.T) {
	for _, handsOver := range []bool{true, false} {
		for via := range peer.ID(3) {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				home, entry := l.Node(1).Process(), l.Node(via+1).Process()
				wake := func() {
					if _, err := managerOf(entry).Locate(entry.Ctx, stack.Ask{ID: stackID, Wake: app.Web}); err != nil {
						l.Failf("wake: %v", err)
					}
				}
				isReported := func() bool { return managerOf(entry).HandsOver(entry.Ctx, stackID, []peer.ID{1, 2, 3}) }
				if wake(); handsOver {
					_ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1)
				} else {
					_ = managerOf(home).Sleep(home.Ctx, stackID)
				}
				l.images.onStart = func(peer.ID, app.Part, host.Origin) { time.Sleep(4 * time.Second) }
				go wake()
				if l.Sleep(2 * time.Second); isReported() != handsOver {
					l.Failf("in the wake the answer was %v", !handsOver)
				}
				if l.Sleep(20 * time.Second); isReported() {
					l.Failf("it is reported after the wake")
				}
			})
		}
	}
}

func TestAStepThatMeetsTheEndOfAnIdleSleepKeepsItsImages(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		l.images.pruneTime = 8 * time.Second
		home := l.Node(1).Process()
		go func() { _ = managerOf(home).Sleep(home.Ctx, stackID) }()
		l.Sleep(time.Second)
		defer l.hangDisk(1)()
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3, 1) }()
		l.Sleep(time.Millisecond)
		l.wake(2, 0, "image")
	})
}
