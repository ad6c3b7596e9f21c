package sim_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
)

// The home's claim times out, and then the standby's. The third replica's would be the one under way when the shortage ends.
func TestAShortageThatAllReplicasShareBootsNoSleeper(t *testing.T) {
	for via := range peer.ID(3) {
		for _, syncTime := range []time.Duration{3500 * time.Millisecond, 5 * time.Second} {
			for _, lasts := range []time.Duration{3 * time.Second, 6 * time.Second, 9 * time.Second} {
				t.Run(fmt.Sprintf("syncs of %v for %v via %d", syncTime, lasts, via+1), func(t *testing.T) {
					asleepOnNode1(t, func(l *lifeCycleRun) {
						for node := range peer.ID(3) {
							l.Node(node + 1).SlowSyncs(syncTime)
							l.probeTime[node+1].Store(int64(syncTime))
							time.AfterFunc(lasts, func() { l.Node(node + 1).SlowSyncs(0) })
						}
						if origin := l.askUntilServed(via + 1); origin != "image" {
							l.Failf("it came up as %q", origin)
						}
					})
				})
			}
		}
	}
}

func (l *lifeCycleRun) askUntilServed(via peer.ID) (origin string) {
	p := l.Node(via).Process()
	for range 20 {
		if answer, err := managerOf(p).Locate(p.Ctx, stack.Ask{ID: stackID, Wake: app.Cache}); err == nil {
			return answer.Wake
		}
		l.Sleep(time.Second)
	}
	return "nothing"
}

func TestTheOnlyHolderIsPassedOverIfItAloneCannotCommit(t *testing.T) {
	for via := range peer.ID(3) {
		for _, isCut := range []bool{false, true} {
			asleepOnNode1(t, func(l *lifeCycleRun) {
				clear(l.images.held[2])
				clear(l.images.held[3])
				if l.Node(1).SlowSyncs(time.Minute); !isCut {
					l.wakeInTime(via+1, 0, "cold")
					return
				}
				l.CutLink(1, 3)
				if began := time.Now(); l.askUntilServed(via+1) != "cold" || time.Since(began) > 10*time.Second {
					l.Failf("beside a cut link it took %v through node %d", time.Since(began), via+1)
				}
			})
		}
	}
}

func TestTheNodesOwnBulkWorkExcusesASlowDiskButNoHungOne(t *testing.T) {
	for _, c := range []struct {
		syncTime      time.Duration
		writes, stays bool
	}{{3 * time.Second, true, true}, {time.Minute, true, false}, {3 * time.Second, false, false}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			m := managerOf(home)
			defer m.Pace.Unpaced()()
			l.whileAwakeOn(1, func() {
				l.Node(1).SlowSyncs(c.syncTime)
				for began := time.Now(); time.Since(began) < 15*time.Second; l.Sleep(100 * time.Millisecond) {
					if c.writes {
						_ = m.Pace.Throttle(home.Ctx, "another", 16<<20)
					}
				}
				if m.Active(stackID) != c.stays {
					l.Failf("%+v went the other way", c)
				}
			})
		})
	}
}

func TestNewRequestsAreHeldOnlyWhileTheHomesLogAloneStandsStill(t *testing.T) {
	for _, slow := range [][]peer.ID{{1}, {1, 2, 3}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			admit := func(within time.Duration) error {
				ctx, cancel := context.WithTimeout(home.Ctx, within)
				defer cancel()
				pass, err := managerOf(home).Admit(ctx, stack.Ask{ID: stackID, Wake: app.Cache})
				if err == nil {
					pass.Done()
				}
				return err
			}
			pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
			if err != nil {
				l.Failf("admit: %v", err)
				return
			}
			defer pass.Done()
			l.Sleep(time.Second)
			for _, node := range slow {
				l.Node(node).SlowSyncs(3 * time.Second)
				time.AfterFunc(time.Second, func() { l.Node(node).SlowSyncs(0) })
			}
			db, _ := pass.Dial(home.Ctx)
			db.(*part).mount.log.Append(rowBatch(0, 1))
			l.Sleep(1500 * time.Millisecond)
			if err := admit(100 * time.Millisecond); errors.Is(err, ledger.ErrStalled) != (len(slow) == 1) {
				l.Failf("with slow disks on %v a request got %v", slow, err)
			}
			if err := admit(2 * time.Second); err != nil || pass.Context().Err() != nil {
				l.Failf("after the stall: %v, %v", err, pass.Context().Err())
			}
		})
	}
}

func TestEachStallGetsItsWholePatience(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		stays := func(stall time.Duration) bool {
			var pass *stack.Pass
			for range 32 {
				var err error
				if pass, err = managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB}); err != nil {
					l.Failf("admit: %v", err)
					return false
				}
				defer pass.Done()
			}
			l.Node(1).SlowSyncs(stall)
			time.AfterFunc(time.Second, func() { l.Node(1).SlowSyncs(0) })
			db, _ := pass.Dial(home.Ctx)
			db.(*part).mount.log.Append(rowBatch(0, 1))
			l.Sleep(stall + time.Second)
			return pass.Context().Err() == nil
		}
		if stays(7 * time.Second) {
			l.Failf("it stayed through a long stall")
		}
		l.askUntilServed(2)
		if err := managerOf(l.Node(2).Process()).MoveTo(l.Node(2).Process().Ctx, stackID, 1); err != nil {
			l.Failf("move back: %v", err)
		}
		if l.Sleep(5 * time.Second); !stays(5500 * time.Millisecond) {
			l.Failf("it left in a short one")
		}
	})
}
