package pace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedStacks = 4096
	forecastEvery   = 250 * time.Millisecond
	// ticketLife is how long a stack keeps its place after its turn. The database that an
	// app asks for a moment after waking must not queue behind the wakes that came since.
	ticketLife = 8 * time.Second
)

// jobQueue lets a few stacks at a time run jobs of one class, in the order of their arrival.
type jobQueue struct {
	slots int
	// lease is how long a turn holds its slot at most, so that a stuck job does not block the rest.
	lease time.Duration

	mu         sync.Mutex // guards the fields below, and the turns
	turns      map[string]*turn
	waiting    []*turn // by ticket
	running    int
	lastTicket uint64
	typical    time.Duration // of a turn
	cleanedAt  time.Time
}

// turn is one stack's place in the queue.
type turn struct {
	ticket  uint64
	jobs    int           // waiting or running; 0 once the turn is over
	granted chan struct{} // closed when they may run
	began   time.Time     // when the ticket first got a slot
	slotAt  time.Time     // when this turn did
	expiry  *time.Timer   // not nil while it holds a slot
}

func newJobQueue(slots int, typical, lease time.Duration) *jobQueue {
	return &jobQueue{slots: slots, typical: typical, lease: lease, turns: map[string]*turn{}}
}

func (q *jobQueue) admit(ctx context.Context, stack string) (release func(), err error) {
	t, err := q.join(ctx, stack)
	if err != nil {
		return nil, err
	}
	release = sync.OnceFunc(func() { q.leave(t) })
	// A burst's first turns show how slow they have become, and then its tail need not wait to be refused.
	forecasts := time.NewTicker(forecastEvery)
	defer forecasts.Stop()
	for err == nil {
		select {
		case <-t.granted:
			return release, nil
		case <-forecasts.C:
			q.mu.Lock()
			if ahead := slices.Index(q.waiting, t); ahead >= 0 {
				err = q.tooLate(ctx, ahead)
			}
			q.mu.Unlock()
		case <-ctx.Done():
			if err = ctx.Err(); errors.Is(err, context.DeadlineExceeded) {
				err = ErrBusy
			}
		}
	}
	release()
	return nil, err
}

// tooLate fails if a turn with so many ahead is expected after ctx's deadline. It needs q.mu.
func (q *jobQueue) tooLate(ctx context.Context, ahead int) error {
	wait := q.waitBehind(ahead)
	if deadline, ok := ctx.Deadline(); ok && wait > time.Until(deadline) || ahead >= maxQueuedStacks {
		return fmt.Errorf("%w: %d stacks are ahead, for about %v", ErrBusy, ahead+q.running, wait.Round(time.Millisecond))
	}
	return nil
}

func (q *jobQueue) join(ctx context.Context, stack string) (*turn, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	over := func(_ string, t *turn) bool { return t.jobs == 0 && time.Since(t.began) > ticketLife }
	if time.Since(q.cleanedAt) > ticketLife {
		maps.DeleteFunc(q.turns, over)
		q.cleanedAt = time.Now()
	}
	last := q.turns[stack]
	if last != nil && last.jobs > 0 {
		last.jobs++
		return last, nil
	}
	t := &turn{jobs: 1, granted: make(chan struct{})}
	if last != nil && !over(stack, last) {
		t.ticket, t.began = last.ticket, last.began
	} else {
		q.lastTicket++
		t.ticket = q.lastTicket
	}
	ahead, _ := slices.BinarySearchFunc(q.waiting, t, func(a, b *turn) int { return cmp.Compare(a.ticket, b.ticket) })
	if q.running >= q.slots {
		if err := q.tooLate(ctx, ahead); err != nil {
			return nil, err
		}
	}
	q.turns[stack], q.waiting = t, slices.Insert(q.waiting, ahead, t)
	q.grant()
	return t, nil
}

func (q *jobQueue) grant() {
	for q.running < q.slots && len(q.waiting) > 0 {
		t, now := q.waiting[0], time.Now()
		q.waiting, q.running = slices.Delete(q.waiting, 0, 1), q.running+1
		if t.began.IsZero() { // a ticket is not renewed by using it again
			t.began = now
		}
		t.expiry = time.AfterFunc(q.lease, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.vacate(t)
		})
		t.slotAt = now
		close(t.granted)
	}
}

func (q *jobQueue) vacate(t *turn) {
	if t.expiry == nil {
		return
	}
	t.expiry.Stop()
	t.expiry, q.running = nil, q.running-1
	q.typical += (time.Since(t.slotAt) - q.typical) / 8
	q.grant()
}

func (q *jobQueue) leave(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.jobs--; t.jobs == 0 {
		q.waiting = slices.DeleteFunc(q.waiting, func(w *turn) bool { return w == t })
		q.vacate(t)
	}
}

func (q *jobQueue) expectedWait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running < q.slots {
		return 0
	}
	return q.waitBehind(len(q.waiting))
}

func (q *jobQueue) waitBehind(ahead int) time.Duration {
	return q.typical * time.Duration(ahead+1) / time.Duration(q.slots)
}
