package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// turns lets each caller do a few things of one kind at once. Its zero value is ready.
type turns struct {
	mu      sync.Mutex
	byToken map[string]*queue
}

type queue struct {
	*semaphore.Weighted
	users int // those who wait too
}

func (t *turns) join(c caller, limit int64) (q *queue, leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if q = t.byToken[c.token]; q == nil {
		if q = (&queue{Weighted: semaphore.NewWeighted(limit)}); t.byToken == nil {
			t.byToken = map[string]*queue{}
		}
		t.byToken[c.token] = q
	}
	q.users++
	return q, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if q.users--; q.users == 0 {
			delete(t.byToken, c.token)
		}
	}
}

// await waits until the caller has fewer than limit turns.
func (t *turns) await(ctx context.Context, c caller, limit int64) (done func(), _ error) {
	q, leave := t.join(c, limit)
	if err := q.Acquire(ctx, 1); err != nil {
		leave()
		return nil, err
	}
	return func() { q.Release(1); leave() }, nil
}

// try is await that does not wait.
func (t *turns) try(c caller, limit int64) (done func(), ok bool) {
	q, leave := t.join(c, limit)
	if !q.TryAcquire(1) {
		leave()
		return nil, false
	}
	return func() { q.Release(1); leave() }, true
}
