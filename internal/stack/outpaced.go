package stack

import (
	"context"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/pace"
	"tidewell/internal/wait"
)

const (
	diskDelayCall = "stack.disk-delay"
	// outpacedFactor is more than disks differ by chance, when all are slow or share one device.
	outpacedFactor = 4
	compareEvery   = 100 * time.Millisecond
)

// onceOutpaced calls giveWay as soon as, from the given time on, this node's disk crawls and that of one of the others does not.
func (m *Manager) onceOutpaced(ctx context.Context, from time.Time, others []peer.ID, giveWay func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(time.Until(from), func() {
		for ok := true; ok; ok = wait.For(ctx, compareEvery) {
			if m.isOutpaced(ctx, others) {
				giveWay()
				return
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

func (m *Manager) isOutpaced(ctx context.Context, others []peer.ID) bool {
	own := m.Pace.DiskDelay()
	return own > pace.CrawlingWake && firstToAgree(ctx, others, patienceAsleep, func(ctx context.Context, node peer.ID) bool {
		delay, err := peer.Call[time.Duration](ctx, m.Peers, node, diskDelayCall, struct{}{})
		return err == nil && outpacedFactor*delay < own
	}) != 0
}

func (m *Manager) serveDiskDelay(context.Context, peer.ID, struct{}) (time.Duration, error) {
	return m.Pace.DiskDelay(), nil
}
