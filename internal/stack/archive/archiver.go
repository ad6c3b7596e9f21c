package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"tidewell/internal/app"
	"tidewell/internal/cluster"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/format"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/bucket"
	"tidewell/internal/wait"
)

const (
	uploadsAtOnce = 4
	retryPause    = 2 * time.Second
	surveyEvery   = 10 * time.Minute
)

// Options connects an Archiver to its node.
type Options struct {
	Bucket  *bucket.Bucket
	Cluster *cluster.Cluster
	Stacks  *stack.Manager
	Bundles *bundle.Store
	// Roster reads all but its Time.
	Roster func(context.Context) (Roster, error)
	Logger *slog.Logger
}

// Archiver uploads the points of the stacks that are at home on one node. Nothing ever waits for it.
type Archiver struct {
	Options
	lineage     Lineage // changes only while nothing is uploaded
	storedFiles *expirable.LRU[string, struct{}]
	queued      chan struct{}
	keyFits     atomic.Bool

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
}

// New returns an Archiver that takes notes until it runs.
func New(opts Options) *Archiver {
	return &Archiver{
		Options: opts, stacks: map[app.ID]*progress{}, queued: make(chan struct{}, uploadsAtOnce),
		storedFiles: expirable.NewLRU[string, struct{}](1<<16, nil, oldChainsStay),
	}
}

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	followLineage(ctx, func() (string, error) { return OwnLineage(ctx, a.Cluster.Directory) }, a.runUnder)
}

func (a *Archiver) runUnder(ctx context.Context, lineage string) {
	a.mu.Lock()
	a.lineage = Lineage{a.Bucket, lineage}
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
	for ok := true; ok; ok = wait.For(ctx, a.Stacks.ChoreGap(surveyEvery)) {
		for _, id := range a.Stacks.Held() {
			a.survey(ctx, id)
		}
	}
}

// survey makes up for a lost note, and for the point that an upgrade or a deploy that was cut short has not made.
func (a *Archiver) survey(ctx context.Context, id app.ID) {
	state, err := a.Stacks.Peek(id)
	if err != nil || !a.answersFor(id, state) {
		return
	}
	release, deployed := state.Release()
	crashed := state.Open && !a.Stacks.Active(id) // a seal would keep it from being booted ahead, which makes a point too
	lacksPoint := !crashed && state.DiffersFromNewestPoint() && time.Since(state.History.Newest().Time()) > surveyEvery/2
	if lacksPoint && deployed && release.KeepsHistoryFor() != app.NoHistory && !slices.ContainsFunc(a.Stacks.Replicas(id), a.isTooOld) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := verb.Mark(ctx, a.Stacks, id, app.AfterWrites, ""); err != nil {
			a.Logger.Warn("no point could be made for the archive", "stack", id, "error", err)
		}
	}
	a.Note(id)
}

func (a *Archiver) isTooOld(node peer.ID) bool { return a.Cluster.Members.LevelOf(node) < format.Five }

// answersFor reports whether this node is the stack's home, or the next in line while that is gone.
func (a *Archiver) answersFor(id app.ID, state ledger.Hint) bool {
	nodes := a.Stacks.Replicas(id)
	if slices.Contains(nodes, state.Owner) {
		nodes = append([]peer.ID{state.Owner}, nodes...)
	}
	return a.isFirstUp(nodes)
}

func (a *Archiver) isFirstUp(nodes []peer.ID) bool {
	at := slices.IndexFunc(nodes, func(node peer.ID) bool { return !a.Cluster.Members.Lost(node, 0) })
	return at >= 0 && nodes[at] == a.Cluster.Peers.Self()
}

// Note says that a stack may have a new point. It does not block.
func (a *Archiver) Note(id app.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stacks[id] == nil {
		a.stacks[id] = &progress{}
	}
	if p := a.stacks[id]; p.due.IsZero() {
		p.due = time.Now()
		a.enqueue(id)
	} else if p.dueAgain.IsZero() {
		p.dueAgain = time.Now()
	}
}

// enqueue needs mu.
func (a *Archiver) enqueue(id app.ID) {
	a.queue = append(a.queue, id)
	wait.Notify(a.queued)
}

func (a *Archiver) work(ctx context.Context) {
	for ctx.Err() == nil {
		id, last, found := a.take()
		if !found {
			_ = wait.On(ctx, a.queued)
			continue
		}
		state, err := a.Stacks.Peek(id)
		if errors.Is(err, stack.ErrUnknown) || err == nil && !a.answersFor(id, state) {
			last, err = head{}, nil
		} else if err == nil {
			last, err = a.upload(ctx, id, last)
		}
		if a.finish(id, last, err); err != nil {
			wait.For(ctx, retryPause)
		}
	}
}

func (a *Archiver) take() (id app.ID, last head, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return "", head{}, false
	}
	id, a.queue = a.queue[0], a.queue[1:]
	a.stacks[id].dueAgain = time.Time{}
	return id, a.stacks[id].head, true
}

func (a *Archiver) finish(id app.ID, last head, err error) {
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
	if p.head, p.failure = last, err; !p.due.IsZero() {
		a.enqueue(id)
	} else if last.point().ID == 0 {
		delete(a.stacks, id)
	}
}

// Lag returns how long the oldest point or roster has waited for this node.
func (a *Archiver) Lag() (lag time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	note := func(due time.Time) {
		if !due.IsZero() {
			lag = max(lag, time.Since(due))
		}
	}
	for _, p := range a.stacks {
		note(p.due)
	}
	note(a.rosterDue)
	return lag
}

// Status is what this node knows, without asking the store.
func (a *Archiver) Status(id app.ID) (status app.Archived) {
	state, _ := a.Stacks.Peek(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	var stored ledger.Point
	if p := a.stacks[id]; p != nil {
		if stored = p.point(); p.failure != nil {
			status.Failure = p.failure.Error()
		}
	}
	if status.Point = stored.ID; stored.ID != 0 {
		status.Time = stored.Time()
	}
	points := state.History.Points
	later := points[slices.Index(points, stored)+1:]
	if at := slices.IndexFunc(later, func(p ledger.Point) bool { return isAfter(p, stored) }); at >= 0 {
		status.Lag = max(time.Since(later[at].Time()), time.Millisecond)
	} else if len(points) == 0 {
		status.Failure = "the app has no point to upload: see `tidewell history`"
	} else if release, _ := state.Release(); release.Version != state.History.Newest().Version {
		status.Lag = max(time.Since(release.Created), time.Millisecond)
	}
	return status
}
