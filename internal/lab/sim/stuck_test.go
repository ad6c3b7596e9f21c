package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

func TestHomeGivesUpAStackOnlyIfOneWaitInTheKernelLasts(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			stays := func(blocked bool, d time.Duration) bool {
				l.images.blocked.Store(blocked)
				l.Sleep(d)
				return managerOf(l.Node(1).Process()).Active(stackID)
			}
			for range 3 {
				if !stays(true, 14*time.Second) || !stays(false, 6*time.Second) {
					l.Failf("the home gave the stack up for a wait that ended")
				}
			}
			if stays(true, 30*time.Second) {
				l.Failf("the home kept the stack")
			}
		})
	})
}

func TestADatabaseThatHangsInTheKernelEndsItsRequestsAndStays(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		pass := l.admitOnNode1()
		defer pass.Done()
		l.images.dbBlocked.Store(true)
		if l.Sleep(45 * time.Second); pass.IsHung() {
			l.Failf("a long sync counts as a hang")
		}
		if l.Sleep(20 * time.Second); !pass.IsHung() || pass.Context().Err() != nil {
			l.Failf("hung: %v, given up: %v", pass.IsHung(), pass.Context().Err())
		}
	})
}

func TestAStackBehindSlowDisksCountsAsHungUntilTheyRecover(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
		if err != nil {
			l.Failf("admit: %v", err)
			return
		}
		defer pass.Done()
		db, _ := pass.Dial(home.Ctx)
		hangsAfter := func(lasts, syncTime time.Duration) bool {
			l.Node(1).SlowSyncs(syncTime)
			l.Node(2).SlowSyncs(syncTime)
			l.Node(3).SlowSyncs(syncTime)
			for began := time.Now(); time.Since(began) < lasts; l.Sleep(100 * time.Millisecond) {
				if err := db.(*part).addRow(l.newItem()); err != nil {
					l.Failf("commit: %v", err)
					break
				}
			}
			return pass.IsHung()
		}
		if hangsAfter(45*time.Second, 150*time.Millisecond) || hangsAfter(20*time.Second, time.Second) || !hangsAfter(25*time.Second, time.Second) || hangsAfter(10*time.Second, 0) {
			l.Failf("hung is %v", pass.IsHung())
		}
	})
}

func TestAnImportThatMovesOnSlowDisksIsNoHang(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1).Process()
		pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
		if err != nil {
			l.Failf("admit: %v", err)
			return
		}
		defer pass.Done()
		conn, _ := pass.Dial(home.Ctx)
		db, item := conn.(*part), l.newItem()
		row := rowBatch(len(db.rows), item)
		rewrites := slices.Concat(row, bytes.Repeat(row[1:], 1<<20/len(row)))
		err = db.addRow(item)
		for node := range peer.ID(3) {
			l.Node(node + 1).SlowSyncs(time.Second)
			defer l.Node(node + 1).SlowSyncs(0)
		}
		for began := time.Now(); err == nil && time.Since(began) < 45*time.Second; {
			err = <-db.mount.log.Append(rewrites)
		}
		if err != nil || pass.IsHung() {
			l.Failf("hung: %v, error: %v", pass.IsHung(), err)
		}
	})
}
