package stack

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
)

// rivalMemory spans a few steps of an import on a slow disk.
const rivalMemory = 10 * time.Second

// rivals remembers how the best of the other replicas' disks has fared. One that is as swamped
// as the home's still looks quick between two of its large syncs.
type rivals struct{ reports []diskReport }

type diskReport struct {
	delay time.Duration
	at    time.Time
}

// isOld keeps a long stall for longer, since the home takes longer still over the same writes.
func (r diskReport) isOld() bool { return time.Since(r.at) > rivalMemory+min(r.delay, rivalMemory) }

// worstWith adds a report, and returns the greatest of the recent ones.
func (r *rivals) worstWith(delay time.Duration) (worst time.Duration) {
	r.reports = slices.DeleteFunc(r.reports, diskReport.isOld)
	r.reports = append(r.reports, diskReport{delay, time.Now()})
	for _, report := range r.reports {
		worst = max(worst, report.delay)
	}
	return worst
}

// bestDelay returns the least delay among the nodes' disks, or limit if none beats that. Any disk that is quick counts as the best.
func (m *Manager) bestDelay(ctx context.Context, nodes []peer.ID, limit time.Duration) time.Duration {
	var mu sync.Mutex
	best := limit
	peer.FirstToAgree(ctx, nodes, home.PatienceAsleep, func(ctx context.Context, node peer.ID) bool {
		delay, err := peer.Call[time.Duration](ctx, m.Peers, node, diskDelayCall, diskQuestion{})
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			best = min(best, delay)
		}
		return best < min(limit, pace.SlowDisk)
	})
	mu.Lock()
	defer mu.Unlock()
	return best
}
