package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"tidewell/internal/app"
	"tidewell/internal/clock"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/usage"
	"tidewell/internal/store/bucket"
	"tidewell/internal/wait"
)

const (
	uploadsAtOnce = 4
	retryPause    = 2 * time.Second
	lookEvery     = 5 * time.Second
	surveyEvery   = 10 * time.Minute
)

// Options connects an Archiver to its node.
type Options struct {
	Bucket  *bucket.Bucket
	Cluster *cluster.Cluster
	Stacks  *stack.Manager
	Bundles *bundle.Store
	Clock   *clock.Clock // may be nil
	// Roster reads the directory's apps, domains and tokens, and after them its notes of what was removed.
	Roster func(context.Context) (Roster, directory.Retirements, error)
	// EachBill visits what each account has used. It goes on after a failure to add one up.
	EachBill func(context.Context, func(app.AccountID, usage.Book) error) error
	// Level is the lowest of the cluster's nodes.
	Level  func() format.Level
	Logger *slog.Logger
}

// Archiver uploads the points of the stacks that are at home on one node. Nothing ever waits for it.
type Archiver struct {
	Options
	lineage     Lineage                          // changes only while nothing is uploaded
	storedFiles *expirable.LRU[string, []string] // the lenders of each bundle that was read back
	savedRoster Roster                           // in case the store loses it
	queued      chan struct{}
	rosterAsked chan rosterRequest
	keyFits     atomic.Bool
	wasLost     sync.Map // by peer.ID, as isFirstUp first found it

	mu        sync.Mutex
	queue     []app.ID
	stacks    map[app.ID]*progress
	rosterDue time.Time // zero while it is not behind
}

type progress struct {
	head
	// due is when the oldest point that waits was noted, and dueAgain the oldest since its upload began.
	due, dueAgain time.Time
	failure       error
	lacks         unpointed
	sending       uint64 // the point of the latest upload that has begun
	doubted       bool   // the store is to be asked again
}

// New returns an Archiver that takes notes until it runs.
func New(opts Options) *Archiver {
	return &Archiver{
		Options: opts, stacks: map[app.ID]*progress{}, queued: make(chan struct{}, uploadsAtOnce),
		storedFiles: expirable.NewLRU[string, []string](1<<16, nil, oldChainsStay), rosterAsked: make(chan rosterRequest),
	}
}

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	followLineage(ctx, func() (string, error) { return OwnLineage(ctx, a.Cluster.Directory) }, a.runUnder)
}

func (a *Archiver) runUnder(ctx context.Context, lineage string) {
	a.mu.Lock()
	a.lineage, a.savedRoster = Lineage{a.Bucket, lineage}, Roster{}
	for _, p := range a.stacks {
		p.head = head{}
	}
	a.mu.Unlock()
	var workers sync.WaitGroup
	defer workers.Wait()
	for range uploadsAtOnce {
		workers.Go(func() { a.work(ctx) })
	}
	workers.Go(func() { a.keepRoster(ctx) })
	workers.Go(func() { a.keepBills(ctx) })
	a.survey(ctx)
}

// survey notes every stack now and then, and whenever a node that shares one has gone or come back.
// In between it notes those that wait for a point.
func (a *Archiver) survey(ctx context.Context) {
	var due time.Time
	for ok := true; ok; ok = wait.For(ctx, lookEvery) {
		for node, lost := range a.wasLost.Range {
			if a.Cluster.Members.Lost(node.(peer.ID), 0) != lost {
				a.wasLost.Delete(node)
				due = time.Time{}
			}
		}
		ids := a.awaitingPoints()
		if time.Now().After(due) {
			ids, due = a.Stacks.Held(), time.Now().Add(a.Stacks.ChoreGap(surveyEvery))
		}
		for _, id := range ids {
			a.Note(id)
		}
	}
}

func (a *Archiver) awaitingPoints() (ids []app.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, p := range a.stacks {
		if p.lacks.isLate() {
			ids = append(ids, id)
		}
	}
	return ids
}

// answersFor reports whether this node is the stack's home, or the next in line while that is gone.
func (a *Archiver) answersFor(id app.ID, state ledger.Hint) bool {
	nodes := a.Stacks.Replicas(id)
	if slices.Contains(nodes, state.Owner) {
		nodes = append([]peer.ID{state.Owner}, nodes...)
	}
	return a.isFirstUp(nodes)
}

func (a *Archiver) isFirstUp(nodes []peer.ID) bool {
	at := slices.IndexFunc(nodes, func(node peer.ID) bool {
		lost := a.Cluster.Members.Lost(node, 0)
		a.wasLost.LoadOrStore(node, lost)
		return !lost
	})
	return at >= 0 && nodes[at] == a.Cluster.Peers.Self()
}

// Note says that a stack may have a new point or a new home. It does not block.
func (a *Archiver) Note(id app.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.progressOf(id); p.due.IsZero() {
		p.due = time.Now()
		a.enqueue(id)
	} else if p.dueAgain.IsZero() {
		p.dueAgain = time.Now()
	}
}

// progressOf needs mu.
func (a *Archiver) progressOf(id app.ID) *progress {
	if a.stacks[id] == nil {
		a.stacks[id] = &progress{}
	}
	return a.stacks[id]
}

// enqueue needs mu.
func (a *Archiver) enqueue(id app.ID) {
	a.queue = append(a.queue, id)
	wait.Notify(a.queued)
}

func (a *Archiver) work(ctx context.Context) {
	for ctx.Err() == nil {
		id, p, found := a.take()
		if !found {
			_ = wait.On(ctx, a.queued)
			continue
		}
		state, err := a.Stacks.Peek(id)
		if errors.Is(err, stack.ErrUnknown) {
			p, err = progress{}, nil
		} else if err == nil && !a.answersFor(id, state) {
			p = a.lookOn(ctx, id, p.doubted)
		} else if err == nil {
			p.lacks = a.makeLatePoint(ctx, id, state, p.lacks)
			began := time.Now()
			if p.head, err = a.upload(ctx, id, p.head); err == nil && !p.swept && p.point().ID != 0 {
				a.sweep(ctx, a.lineage.folderOf(id), began)
				p.swept = true
			}
		}
		if a.finish(id, p.head, p.lacks, err); err != nil {
			wait.For(ctx, retryPause)
		}
	}
}

// lookOn is for a stack that another node uploads. If this one is asked for its status, it reads what the store has.
func (a *Archiver) lookOn(ctx context.Context, id app.ID, isAsked bool) (p progress) {
	if !isAsked {
		return p
	}
	if objects, err := a.lineage.objectsOf(ctx, id); err == nil {
		if newest, err := a.lineage.newestOf(ctx, id, objects); err == nil {
			p.link = newest
		}
	}
	return p
}

func (a *Archiver) take() (id app.ID, _ progress, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return "", progress{}, false
	}
	id, a.queue = a.queue[0], a.queue[1:]
	p := a.stacks[id]
	if p.dueAgain = (time.Time{}); p.doubted {
		p.listed = time.Time{}
	}
	taken := *p
	p.doubted = false
	return id, taken, true
}

func (a *Archiver) finish(id app.ID, last head, lacks unpointed, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.stacks[id]
	if err == nil {
		p.due = p.dueAgain
	} else if last.listed = (time.Time{}); p.failure == nil { // the store may come back without what it had
		a.Logger.Warn("stack was not archived; it will be tried again", "stack", id, "error", err)
		a.storedFiles.Purge()
	}
	last.Release = app.Release{} // it may be large
	if p.head, p.lacks, p.failure = last, lacks, err; !p.due.IsZero() {
		a.enqueue(id)
	} else if last.point().ID == 0 && lacks.since.IsZero() {
		delete(a.stacks, id)
	}
}

// Bases returns the points that the next upload may build on. Without either, it would send the whole stack.
func (a *Archiver) Bases(id app.ID) []uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.stacks[id]; p != nil {
		return []uint64{p.point().ID, p.sending}
	}
	return nil
}

// noteSending also shows what the store has, since the upload may take hours.
func (a *Archiver) noteSending(id app.ID, stored link, point ledger.Point) {
	a.mu.Lock()
	defer a.mu.Unlock()
	stored.Release = app.Release{}
	a.stacks[id].link, a.stacks[id].sending = stored, point.ID
}

// Lag returns how long the oldest point, roster or write that is late for a point has waited for this node.
func (a *Archiver) Lag() (lag time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	note := func(due time.Time) {
		if !due.IsZero() {
			lag = max(lag, time.Since(due))
		}
	}
	for _, p := range a.stacks {
		if note(p.due); p.lacks.isLate() {
			note(p.lacks.since)
		}
	}
	note(a.rosterDue)
	return lag
}

// Status is what this node knows. It has the store asked again, but does not wait for that.
func (a *Archiver) Status(id app.ID) (status app.Archived) {
	active := a.Stacks.Active(id)
	state, err := a.Stacks.Peek(id)
	if err != nil {
		return app.Archived{Failure: err.Error()}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.progressOf(id)
	stored, lacks := p.point(), p.lacks
	if p.due.IsZero() && time.Since(p.listed) > lookEvery {
		p.due, p.doubted = time.Now(), true
		a.enqueue(id)
	}
	if err := cmp.Or(p.failure, lacks.refusal); err != nil {
		status.Failure = err.Error()
	}
	if failpoint.Removed(failpoint.Upload) {
		stored = state.History.Newest()
	}
	if status.Point = stored.ID; stored.ID != 0 {
		status.Time = stored.Time()
	}
	if len(state.History.Points) == 0 {
		status.Failure = "the app has no point to upload: see `tidewell history`"
	}
	status.Lag = lagBehind(state.State, stored, !active || lacks.isLate())
	return status
}

// lagBehind is 0 only if the stored point lacks nothing, or only writes whose point is not yet due.
func lagBehind(state ledger.State, stored ledger.Point, pointIsDue bool) time.Duration {
	var since time.Time
	points, newest := state.History.Points, state.History.Newest()
	later := points[slices.Index(points, stored)+1:]
	if at := slices.IndexFunc(later, func(p ledger.Point) bool { return isAfter(p, stored) }); at >= 0 {
		since = later[at].Time()
	} else if release, _ := state.Release(); len(points) == 0 && stored.ID != 0 && release.Version == stored.Version {
		since = stored.Time()
	} else if release.Version != newest.Version {
		since = release.Created
	} else if len(points) > 0 && pointIsDue && state.DiffersFromNewestPoint() { // the log does not say when they were written
		since = newest.Time()
	} else {
		return 0
	}
	return max(time.Since(since), time.Millisecond)
}
