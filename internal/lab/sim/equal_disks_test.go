package sim_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/app"
	"tidewell/internal/known"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

// As in an import, the others look quick between two large syncs. One such disk alone excuses nothing.
func TestHomeKeepsAStackWhoseLoadSwampsTheOtherDisksToo(t *testing.T) {
	for _, swamped := range [][]peer.ID{{2}, {3}, {2, 3}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			defer l.swampNowAndThen(swamped...)()
			if stayed := l.importsOnASlowHome(9*time.Second, 9*time.Second); stayed != (len(swamped) == 2) {
				l.Failf("with %v swamped, stayed is %t", swamped, stayed)
			}
		})
	}
}

func TestAnImportLeavesAHungDiskBesideBusyOnes(t *testing.T) {
	staysIf := func(deviceStops bool) (stayed bool) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			defer l.swampNowAndThen(2, 3)()
			l.hung[1].Store(deviceStops)
			stayed = l.importsOnASlowHome(time.Minute, 9*time.Second)
		})
		return stayed
	}
	assert.False(t, staysIf(true))
	stayed := staysIf(false)
	known.Bug(t, "upload-pins-hung-home", func(t known.T) { assert.False(t, stayed) })
}

func TestBusyDisksExcuseAHungOneOnlySoLong(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		defer l.swampNowAndThen(2, 3)()
		if l.importsOnASlowHome(time.Minute, 18*time.Second) {
			l.Failf("the stack stayed")
		}
	})
}

func (l *lifeCycleRun) swampNowAndThen(nodes ...peer.ID) (stop func()) {
	var timers []*time.Timer
	for _, node := range nodes {
		for at := time.Duration(0); at < 2*time.Minute; at += 3 * time.Second {
			timers = append(timers,
				time.AfterFunc(at, func() { l.slowSync(node, 1500*time.Millisecond) }),
				time.AfterFunc(at+2*time.Second, func() { l.slowSync(node, time.Millisecond) }))
		}
	}
	return func() {
		for _, timer := range timers {
			timer.Stop()
		}
	}
}

// importsOnASlowHome has node 1 take that long over each sync of 2 MiB, and reports whether the stack stayed for the span.
func (l *lifeCycleRun) importsOnASlowHome(syncTime, span time.Duration) bool {
	home := l.Node(1).Process()
	pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
	if err != nil {
		l.Failf("admit: %v", err)
		return false
	}
	defer pass.Done()
	const setBlock, inode, blockBytes = 2, 2, 4096
	batch := rowBatch(0, 1)
	for block := range uint64(512) {
		for _, number := range []uint64{setBlock, inode, 1 + block, blockBytes} {
			batch = binary.AppendUvarint(batch, number)
		}
		batch = append(batch, make([]byte, blockBytes)...)
	}
	db, _ := pass.Dial(home.Ctx)
	l.Node(1).SlowSyncs(syncTime)
	const gap = 250 * time.Millisecond
	for range span / gap {
		db.(*part).mount.log.Append(batch)
		batch = rowBatch(0, 1)
		l.Sleep(gap)
	}
	return pass.Context().Err() == nil
}
