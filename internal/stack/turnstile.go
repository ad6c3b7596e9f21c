package stack

import (
	"context"
	"regexp"
	"sync"
	"time"

	"tidewell/internal/wait"
)

// stage is how far a session has gone towards its end. A sleep that fails returns it to open.
//
//	an idle or ordered sleep:  open ─► saving ─► closed
//	an eviction:               open ─► vacating ◄─► closed
type stage int

const (
	open     stage = iota
	vacating       // users enter as latecomers, except on the routes that are held
	saving         // a user who enters cancels the save
	closed         // nobody enters
)

// turnstile lets users into a session, and counts them.
type turnstile struct {
	fewerUsers chan struct{} // gets a token when users or latecomers falls
	knocks     chan struct{} // gets a token when someone enters or is kept out

	mu         sync.Locker // guards the fields below; a test looks at them at each unlock
	stage      stage
	changed    chan struct{} // closed when the stage does
	heldRoutes map[string]bool
	save       *save // while saving
	users      int
	verbs      int            // among the users
	dismissals int            // evictions that wait for no verb any more
	latecomers map[*user]bool // of an eviction: those who came meanwhile, and should end by themselves
	entries    uint64         // counts every user that ever entered
	lastUsed   time.Time
	expectedBy time.Time // of a request that the stack was woken for, until someone enters
	awaited    bool      // someone was kept out at this stage
	keptAwake  string    // why the last try to sleep failed
}

// save is a sleep that can still be cancelled.
type save struct {
	cancel context.CancelCauseFunc
	over   chan struct{}
}

// user is one request, tunnel or verb inside a session.
type user struct {
	*session
	route  string // as in Ask
	isVerb bool
}

func newTurnstile() *turnstile {
	return &turnstile{
		fewerUsers: make(chan struct{}, 1), knocks: make(chan struct{}, 1),
		mu: &sync.Mutex{}, changed: make(chan struct{}), lastUsed: time.Now(),
	}
}

// earlier counts the users for whom an eviction waits while it serves on. It needs mu.
func (t *turnstile) earlier() int { return t.users - len(t.latecomers) }

// setStage has those who were kept out look again. It needs mu.
func (t *turnstile) setStage(next stage) {
	if next != t.stage {
		close(t.changed)
		t.stage, t.changed, t.awaited = next, make(chan struct{}), false
	}
}

func (t *turnstile) reopen() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heldRoutes, t.latecomers = nil, nil
	t.setStage(open)
}

var segmentWithDigit = regexp.MustCompile(`/[^/]*[0-9][^/]*`)

// withoutIDs makes /rooms/17/poll and /rooms/18/poll one route.
func withoutIDs(route string) string { return segmentWithDigit.ReplaceAllLiteralString(route, "/0") }

// holds needs mu.
func (t *turnstile) holds(route string) bool {
	return t.stage == closed || len(t.heldRoutes) > 0 && t.heldRoutes[withoutIDs(route)]
}

// heldUntil returns nil if the route may enter, and else a channel that is closed when that may have changed.
func (t *turnstile) heldUntil(route string) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holds(route) {
		return t.changed
	}
	return nil
}

// enter counts the user in, unless its route is held. It returns the save that the user must cancel, if any.
func (t *turnstile) enter(u *user) (interrupted *save, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait.Notify(t.knocks)
	if t.holds(u.route) {
		t.awaited = true
		return nil, false
	}
	t.users, t.entries, t.expectedBy = t.users+1, t.entries+1, time.Time{}
	if u.isVerb {
		t.verbs++
	} else if t.stage == vacating {
		t.latecomers[u] = true
	}
	if t.stage == saving {
		return t.save, true
	}
	return nil, true
}

func (u *user) leave(quiet bool) {
	t := u.turnstile
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users--; !quiet {
		t.lastUsed, t.keptAwake = time.Now(), ""
	}
	if u.isVerb {
		t.verbs--
	}
	delete(t.latecomers, u) // in the same instant, or vacate would take it for an earlier user who has left
	wait.Notify(t.fewerUsers)
}

// lingers says that the user may never end by itself, so nobody is held while it is waited for.
func (u *user) lingers() {
	t := u.turnstile
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.latecomers, u)
	wait.Notify(t.fewerUsers)
}

// beginSave reports false if someone is inside. An eviction has closed the turnstile, and saves all the same.
func (t *turnstile) beginSave(attempt *save) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stage == open && t.users == 0 {
		t.save = attempt
		t.setStage(saving)
	}
	return t.stage != open
}

// closeForSeal fails if the save has been cancelled, or is about to be.
func (t *turnstile) closeForSeal(saveCtx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stage == saving && t.users > 0 {
		return ErrSleepCancelled
	} else if saveCtx.Err() != nil {
		return context.Cause(saveCtx)
	}
	t.setStage(closed)
	return nil
}

// expect says that a request is on its way from the proxy that woke the stack.
func (t *turnstile) expect() {
	const roundTrip = 100 * time.Millisecond
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expectedBy = time.Now().Add(roundTrip)
}

func (t *turnstile) keepAwake(reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keptAwake = reason
}

// occupancy is a turnstile at one instant.
type occupancy struct {
	stage      stage
	users      int
	entries    uint64
	expectedBy time.Time
	idleFor    time.Duration // 0 while anyone is inside
	awaited    bool
	evicting   bool // and holds some requests for that
	keptAwake  string
}

func (o occupancy) wanted() bool { return o.users > 0 || o.awaited }

func (t *turnstile) read() occupancy {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := occupancy{stage: t.stage, users: t.users, entries: t.entries, expectedBy: t.expectedBy, awaited: t.awaited, keptAwake: t.keptAwake}
	now.evicting = t.latecomers != nil && (t.stage == closed || len(t.heldRoutes) > 0)
	if t.users == 0 {
		now.idleFor = time.Since(t.lastUsed)
	}
	return now
}

// await reports whether gone, which runs under mu, came true in time.
func (t *turnstile) await(ctx context.Context, patience time.Duration, gone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		t.mu.Lock()
		done := gone()
		t.mu.Unlock()
		if done || wait.On(ctx, t.fewerUsers) != nil {
			return done
		}
	}
}
