// Package repair keeps every group on three healthy nodes, in separate failure
// domains, without a coordinator and without waking a stack.
//
// Each node looks only at the groups that it holds. When a voter is lost or
// missing, one of the survivors recruits a new one. A node that drains, is
// overloaded or shares a machine with another replica moves its own replica away.
// Every step is a change in the group's own log, made on condition that the
// membership is still the one it was planned for, so a wrong or stale idea of the
// cluster costs a needless copy and never data.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// DefaultAfter is how long a node may be down before its replicas are replaced.
// It outlasts a reboot.
const DefaultAfter = 5 * time.Minute

// Options configures a Repairer.
type Options struct {
	Members   *member.List
	Groups    *group.Host
	Directory *directory.Directory
	Seats     seats.View
	Hooks
	// WeightOf returns what a stack's replica adds to this node's load.
	WeightOf func(id app.ID) placement.Weight
	// SpareBytes returns how much more this disk takes of new replicas.
	SpareBytes func() int64
	// Reserve, if set, is spent on a drain or a recovery.
	Reserve *statefile.Reserve
	// After is how long a node may be down; zero means DefaultAfter.
	After time.Duration
	// DemoteAfter is how long it may keep its votes; zero means DefaultAfter.
	DemoteAfter time.Duration
	// Tick is the time between looks for work, and scales all other pacing.
	Tick   time.Duration
	Logger *slog.Logger
}

// ErrInUse is how Leave puts off a move that is not for a drain. If the stack stays in use, another replica goes instead.
var ErrInUse = errors.New("the stack is in use on this node")

// Use orders replicas by what it costs to move them.
type Use int

// The uses.
const (
	OnlyVotes  Use = iota
	SleepsHere     // its images would move too
	RunsHere
)

// Hooks let the stacks on a node take part in moves. Each may be nil.
type Hooks struct {
	// Movable reports whether this node's replica can move without anyone noticing.
	// Only the evening out of load asks.
	Movable func(id app.ID) bool
	// Copying reports whether this node is sending the stack's images to a standby, or is about to.
	Copying func(id app.ID) bool
	// Use says what this node has of the stack besides its replica.
	Use func(id app.ID) Use
	// DataBytes, if set, returns what the stack's volumes hold. Without it no replica leaves a short disk.
	DataBytes func(id app.ID) int64
	// MakeWay puts a copy off while wakes need the node.
	MakeWay func(ctx context.Context, stack string)
	// AwaitCopy returns when this node's machine has a turn for one more copy, in either direction.
	AwaitCopy func(ctx context.Context, bytes int64)
	// Needs returns what a node must have to run the stack. It may leave out what this one has for certain.
	Needs func(ctx context.Context, id app.ID, node member.Node) (Needs, error)
	// Supply has a node store what a replica needs besides its log and its machine. It is called
	// before that node votes, and again before this one leaves. After an error no member is dropped.
	Supply func(ctx context.Context, id app.ID, to peer.ID) error
	// Leave is called on a live node once successor has caught up, among the members of that index. It hands over the stack and
	// its images, and then calls swap, which gives successor this node's vote. After an error the replica stays, and the call is repeated later.
	Leave func(ctx context.Context, id app.ID, successor peer.ID, membersIndex uint64, swap func() error) error
}

// Pacing, in jobs at once on one node and in ticks.
const (
	maxStackJobs = 6 // shared by the nodes of one machine

	rescanTicks     = 60  // between scans when nothing is known to be amiss
	quietTicks      = 5   // without news of nodes before shards move
	maxWaitTicks    = 60  // after which they move anyway
	standInTicks    = 10  // that each voter leaves to those before it
	surplusTicks    = 600 // that a move may take before others finish it, unless its mover has forgotten it
	unevenTicks     = 30  // that load must be uneven before replicas move
	declinedTicks   = 3   // that a node is offered no replica after it has declined one
	shortTicks      = 30  // that a disk must be short before its replicas move
	seekTicks       = 15  // between a stranded replica's looks at the directory
	maxBackoffTicks = 30
)

// Repairer does one node's share of repair.
type Repairer struct {
	Options
	self   peer.ID
	ctx    context.Context
	cancel context.CancelFunc
	wake   chan struct{}
	loops  sync.WaitGroup
	done   chan outcome
	drain  drainOrders

	moves        context.Context // ends when the node stops, and with it the jobs in which it leaves a group
	callOffMoves context.CancelFunc
	moving       sync.RWMutex // each such job holds it for reading

	refounding sync.Mutex
	making     atomic.Pointer[directory.Shard] // by the holder of refounding
	board      forkBoard
	risks      atomic.Pointer[Risks]
	pleas      sync.Map // group.ID to plea
	leaving    sync.Map // group.ID, while this node is at work on leaving it
	successors sync.Map // group.ID to peer.ID, for this node's own moves in progress

	// The rest belongs to the loop.
	notes               map[group.ID]*note
	unlisted            map[peer.ID]time.Time // voters that the list lacks, and since when
	running             map[bool]int          // by whether the group is a shard
	shardJobs           window
	tooFullForShards    map[peer.ID]time.Time // every shard's passedOver: where one does not fit, none does
	sharers             int                   // nodes on this machine
	generation          uint64
	outage              outage
	outageEased         time.Time
	lastNews, firstNews time.Time
	lastScan            time.Time
	unevenSince         time.Time
	declinedAt          map[peer.ID]time.Time
	queue               []group.ID // the stacks that the last scan found work for, the most urgent first
	shardQueue          []group.ID
	unsettled           bool // the last scan left something to come back to
	shardsShort         bool // so the directory gets a head start, as every app depends on it
}

// note is what the loop remembers of one group.
type note struct {
	busy        bool
	amissSince  time.Time
	failures    int
	lastFailure error
	sought      time.Time // when it last looked for its members
	pleaded     time.Time // when it last asked to be replaced
	notBefore   time.Time
	holdUp      holdUp
	heldUpSince time.Time // or when it last tried to go on
	listed      uint64    // index of the membership that the directory is known to have
	askedMovers time.Time // when it last asked whose move has left a surplus voter
	moverless   uint64    // index of the membership for which the answer was nobody's
	declinedBy  peer.ID   // the last node that would not have the replica to even out load, and when
	declinedAt  time.Time
	unanswered  peer.ID               // the node whose silence was the last refusal
	awaited     peer.ID               // the node that a drain waits for, rather than crowd a failure domain
	demoted     peer.ID               // the last learner that had a seat while it was away
	needs       Needs                 // as of the last misfit
	passedOver  map[peer.ID]time.Time // nodes that could not take a replica, and until when
}

type outcome struct {
	group group.ID
	job   job
	err   error
	took  time.Duration
}

// Start begins repairing.
func Start(opts Options) *Repairer {
	opts.After, opts.Tick = cmp.Or(opts.After, DefaultAfter), cmp.Or(opts.Tick, time.Second)
	opts.DemoteAfter = cmp.Or(opts.DemoteAfter, DefaultAfter)
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	r := &Repairer{
		Options: opts, self: opts.Members.Peers.Self(),
		wake: make(chan struct{}, 1), done: make(chan outcome),
		notes: map[group.ID]*note{}, unlisted: map[peer.ID]time.Time{}, running: map[bool]int{},
		tooFullForShards: map[peer.ID]time.Time{}, declinedAt: map[peer.ID]time.Time{},
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.moves, r.callOffMoves = context.WithCancel(r.ctx)
	r.risks.Store(new(Risks))
	r.drain.ticket = newTicket()
	peer.Handle(opts.Members.Peers, changeCall, r.serveChange)
	peer.Handle(opts.Members.Peers, turnCall, r.serveTurn)
	peer.Handle(opts.Members.Peers, drainCall, r.serveDrain)
	peer.Handle(opts.Members.Peers, pollCall, r.servePoll)
	peer.Handle(opts.Members.Peers, censusCall, r.serveCensus)
	peer.Handle(opts.Members.Peers, sharedCall, r.serveShared)
	peer.Handle(opts.Members.Peers, heldCall, r.serveHeld)
	peer.Handle(opts.Members.Peers, salvageCall, r.serveSalvage)
	peer.Handle(opts.Members.Peers, outliveCall, r.serveOutlive)
	peer.Handle(opts.Members.Peers, crampedCall, r.serveCramped)
	peer.Handle(opts.Members.Peers, refoundCall, r.serveRefound)
	peer.Handle(opts.Members.Peers, makersCall, r.serveMakers)
	peer.Handle(opts.Members.Peers, forsakeCall, r.serveForsake)
	peer.Handle(opts.Members.Peers, crampsCall, r.serveCramps)
	peer.Handle(opts.Members.Peers, outgrownCall, r.serveOutgrown)
	peer.Handle(opts.Members.Peers, concedeCall, r.serveConcede)
	peer.Handle(opts.Members.Peers, notMovingCall, r.serveNotMoving)
	peer.Handle(opts.Members.Peers, leavesCall, r.serveLeaves)
	r.serveOffers()
	r.startForks()
	opts.Members.OnChange(r.Nudge)
	r.loops.Go(r.loop)
	return r
}

// Nudge asks for a scan soon, as after a replica has arrived. It does not block.
func (r *Repairer) Nudge() { wait.Notify(r.wake) }

// Close abandons the work in progress, which others or the next run take up.
func (r *Repairer) Close() {
	r.cancel()
	r.loops.Wait()
}

func (r *Repairer) ticks(n int) time.Duration { return time.Duration(n) * r.Tick }

func (r *Repairer) loop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var cost time.Duration
	// However busy the cluster is, scans take at most a tenth of a core.
	soon := func(gap time.Duration) { timer.Reset(max(gap, 10*cost) - time.Since(r.lastScan)) }
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wake:
			soon(r.Tick / 10)
		case o := <-r.done:
			r.finish(o)
			switch _, isShard := directory.ShardOf(o.group); {
			case isShard && len(r.shardQueue) > 0:
				r.survey().startQueuedShards()
			case !isShard && len(r.queue) > 0:
				r.survey().startQueued()
			default:
				soon(r.Tick / 100)
			}
		case <-timer.C:
			r.lastScan = time.Now()
			r.scan()
			if cost = time.Since(r.lastScan); r.unsettled {
				soon(r.Tick)
			} else {
				soon(r.ticks(rescanTicks)/2 + rand.N(r.ticks(rescanTicks)))
			}
		}
	}
}

func (r *Repairer) hasSlot(forShard bool) bool {
	if forShard {
		return r.running[true] < r.shardJobs.size()
	}
	return r.running[false] < max(1, maxStackJobs/r.sharers)
}

// launch starts a job unless the node is busy enough.
func (r *Repairer) launch(id group.ID, j job) {
	_, isShard := directory.ShardOf(id)
	if !r.hasSlot(isShard) || j.leave && r.moves.Err() != nil {
		return
	}
	n := r.notes[id]
	r.running[isShard]++
	n.busy = true
	if j.leave {
		r.successors.Store(id, j.Fresh)
	}
	r.loops.Go(func() {
		began := time.Now()
		var err error
		if j.leave {
			err = r.move(id, j)
		} else {
			err = r.run(r.ctx, id, j)
		}
		select {
		case r.done <- outcome{id, j, err, time.Since(began)}:
		case <-r.ctx.Done():
		}
	})
}

func (r *Repairer) finish(o outcome) {
	_, isShard := directory.ShardOf(o.group)
	r.running[isShard]--
	n := r.notes[o.group]
	n.busy = false
	if o.job.seek {
		n.sought = time.Now()
		return
	}
	if o.job.outlive {
		if n.heldUpSince = time.Now(); errors.Is(o.err, errNoBurden) {
			n.notBefore = time.Now().Add(r.Tick)
			return
		}
	}
	if o.job.askMovers {
		if n.askedMovers = time.Now(); o.err == nil {
			n.moverless = o.job.members.Index
		}
		return
	}
	if prompt := o.took < r.ticks(promptTicks); isShard && (o.err == nil || !prompt) {
		r.shardJobs.adapt(prompt)
	}
	if o.err == nil {
		r.successors.Delete(o.group)
		n.failures, n.amissSince = 0, time.Time{}
		n.listed = max(n.listed, o.job.members.Index)
		return
	}
	if isDeclined := errors.Is(o.err, errDeclined); isDeclined || errors.Is(o.err, errCopying) {
		if r.successors.Delete(o.group); isDeclined {
			n.declinedBy, n.declinedAt, r.declinedAt[o.job.Fresh] = o.job.Fresh, time.Now(), time.Now()
		}
		n.notBefore = time.Now().Add(r.ticks(standInTicks))
		return
	}
	if m, is := errors.AsType[misfit](o.err); is {
		n.needs = m.Needs
	}
	n.failures, n.lastFailure = n.failures+1, o.err
	r.noteRefusal(n, o)
	n.notBefore = time.Now().Add(rand.N(r.ticks(min(1<<min(n.failures-1, 8), maxBackoffTicks))))
	level := slog.LevelDebug // losing the lead to a wake is routine
	if n.failures%5 == 3 && !errors.Is(o.err, ErrInUse) && !errors.Is(o.err, errMayBeMoving) {
		level = slog.LevelWarn
	}
	r.Logger.Log(r.ctx, level, "repair failed and will be tried again", "group", o.group, "why", o.job.why, "failures", n.failures, "error", o.err)
}
