package sim_test

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack"
)

// As in an import, the others look quick between two large syncs. One such disk alone excuses nothing.
func TestHomeKeepsAStackWhoseLoadSwampsTheOtherDisksToo(t *testing.T) {
	for _, swamped := range [][]peer.ID{{2}, {3}, {2, 3}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			for _, node := range swamped {
				for at := time.Duration(0); at < 2*time.Minute; at += 3 * time.Second {
					defer time.AfterFunc(at, func() { l.slowSync(node, 1500*time.Millisecond) }).Stop()
					defer time.AfterFunc(at+2*time.Second, func() { l.slowSync(node, time.Millisecond) }).Stop()
				}
			}
			if stayed := l.importsOnASlowHome(); stayed != (len(swamped) == 2) {
				l.Failf("with %v swamped, stayed is %t", swamped, stayed)
			}
		})
	}
}

// importsOnASlowHome has node 1 take 9 s over each sync of 2 MiB, and reports whether the stack stayed.
func (l *lifeCycleRun) importsOnASlowHome() bool {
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
	l.Node(1).SlowSyncs(9 * time.Second)
	for range 36 {
		db.(*part).mount.log.Append(batch)
		batch = rowBatch(0, 1)
		l.Sleep(250 * time.Millisecond)
	}
	return pass.Context().Err() == nil
}
