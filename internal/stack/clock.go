package stack

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
)

const (
	clockCall = "stack.clock"
	// Clocks agree if they differ by less than clockSlack.
	clockSlack, clockPatience = time.Minute, time.Second
)

// ClockLead returns how far this node's clock is ahead of most of a stack's replicas, if they can tell.
func (m *Manager) ClockLead(id app.ID) (lead time.Duration, known bool) {
	var mu sync.Mutex
	others, leads := m.otherReplicas(id), []time.Duration{0}
	if len(others) == 0 || peer.FirstToAgree(m.ctx, others, clockPatience, func(ctx context.Context, node peer.ID) bool {
		unixMS, err := peer.Call[int64](ctx, m.Peers, node, clockCall, struct{}{})
		if err != nil {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		leads = append(leads, time.Since(time.UnixMilli(unixMS)))
		return leads[len(leads)-1].Abs() < clockSlack
	}) != 0 {
		return 0, true
	}
	mu.Lock()
	defer mu.Unlock()
	if slices.Sort(leads); len(leads) < 3 {
		return 0, false
	}
	return leads[len(leads)/2], true
}

func (t ties) UnconfirmedTime(period time.Duration) time.Duration {
	if m := t.s.manager; m.UnseenTime != nil && len(m.otherReplicas(t.s.ID)) == 0 {
		return m.UnseenTime(period)
	}
	return 0
}

func serveClock(context.Context, peer.ID, struct{}) (unixMS int64, _ error) {
	return time.Now().UnixMilli(), nil
}
