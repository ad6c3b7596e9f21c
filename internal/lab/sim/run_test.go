package sim_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Int("seeds", 0, "how many seeds each scenario runs; 0 is its default")
	tracing   = flag.Bool("events", false, "print every fault, message and result")
)

const (
	eventsPerCollection = 20_000
	stormTime           = 30 * time.Second
	// recoveryTime is how soon after healing a write must succeed. A failed copy's stream may take 30 s to time out.
	recoveryTime = time.Minute
)

var firstVoters = []peer.ID{1, 2, 3}

// scenario is a workload, run under faults.
type scenario struct {
	seeds int // by default
	run   func(t *testing.T, w *sim.World) (acknowledged int)
}

type outcome struct {
	failures     []string
	digest       uint64
	acknowledged int
}

func (s scenario) once(t *testing.T, seed uint64) (out outcome) {
	var trace io.Writer
	if *tracing {
		trace = os.Stdout
	}
	synctest.Test(t, func(t *testing.T) {
		w := sim.NewWorld(seed, trace)
		if events := 0; isExact {
			w.AtRest = func() {
				if events++; events%eventsPerCollection == 1 {
					runtime.GC()
				}
			}
		}
		w.Run(func() { out.acknowledged = s.run(t, w) })
		out.failures, out.digest = w.Result()
	})
	return out
}

// check runs the seeds side by side, and fails if any breaks a promise or if they do too little to tell.
func (s scenario) check(t *testing.T) {
	count, name := s.seeds, t.Name()
	if *seedCount > 0 {
		count = *seedCount
	}
	var acknowledged atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d seeds, %d acknowledged writes", count, acknowledged.Load())
		assert.GreaterOrEqual(t, acknowledged.Load(), int64(10*count)) // require would end the test without its report
	})
	for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			out := s.once(t, seed)
			acknowledged.Add(int64(out.acknowledged))
			t.Logf("digest %d %016x", seed, out.digest)
			if len(out.failures) > 0 {
				t.Errorf("%s\nreplay: go test ./internal/lab/sim -run '^%s$' -seed %d -seeds 1 -exact -events",
					strings.Join(out.failures[:min(3, len(out.failures))], "\n"), name, seed)
			}
		})
	}
}

func TestASeedReplays(t *testing.T) {
	for name, s := range map[string]scenario{"log": logScenario, "directory": directoryScenario, "ledger": ledgerScenario} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := s.once(t, *firstSeed)
			require.Equal(t, first, s.once(t, *firstSeed))
			require.NotEqual(t, first.digest, s.once(t, *firstSeed+1).digest)
		})
	}
}

// realDir returns a folder for production machines' files, in memory if it can: their syncs are real.
func realDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "tidewell-sim-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// run is one scenario's cluster and its clients, all working on one group.
type run struct {
	*sim.Cluster
	id      group.ID
	clients sync.WaitGroup
	over    atomic.Bool
}

func newRun(w *sim.World, id group.ID, cfg sim.Config) *run {
	r := &run{Cluster: sim.NewCluster(w, cfg), id: id}
	p := r.Node(1).Process()
	ctx, cancel := within(p, time.Minute)
	defer cancel()
	if err := p.Groups.Create(ctx, id, firstVoters[:min(len(firstVoters), cfg.Size)]); err != nil {
		w.Failf("create: %v", err)
	}
	w.Sleep(time.Second)
	return r
}

func within(p *sim.Process, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(p.Ctx, d)
}

// caller is a client at work on one process.
type caller struct {
	*sim.Process
	sim.Dice
}

// Yield follows every call that may have blocked.
func (p caller) Yield() { p.Node.Yield(p.Dice) }

// client calls act on one running node after another, with pauses that sometimes let the group go dormant.
func (r *run) client(name string, act func(p caller)) {
	dice := r.Dice("client", name)
	r.clients.Go(func() {
		for r.Sleep(dice.Between(0, time.Second)); !r.over.Load(); {
			if p := sim.Pick(dice, r.Nodes).Process(); p != nil {
				act(caller{p, dice})
			}
			r.Sleep(dice.Between(0, sim.Pick(dice, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second})))
		}
	})
}

// withGroup pins the group on a node for one piece of work.
func (r *run) withGroup(p caller, limit time.Duration, work func(context.Context, *group.Handle) error) error {
	g, err := p.Groups.Open(r.id)
	if p.Yield(); err != nil {
		return err
	}
	defer g.Close()
	ctx, cancel := within(p.Process, limit)
	defer cancel()
	defer p.Yield()
	return work(ctx, g)
}

// move replaces a random member by a random other node, as repair and drain do.
func (r *run) move(p caller) {
	err := r.withGroup(p, p.Between(0, 5*time.Second), func(ctx context.Context, g *group.Handle) error {
		err := g.Lead(ctx)
		if p.Yield(); err != nil {
			return err
		}
		members := g.Members()
		if len(members.Voters) == 0 {
			return group.ErrUnknown
		}
		old, fresh := sim.Pick(p.Dice, members.Voters), sim.Pick(p.Dice, r.Nodes).ID
		for _, voter := range members.Voters {
			if voter == fresh {
				return nil
			}
		}
		r.Notef("node %d replaces %d by %d", p.ID, old, fresh)
		return g.Replace(ctx, old, fresh)
	})
	r.Notef("node %d has moved a replica: %v", p.ID, err == nil)
}

// storm runs the clients under faults, heals everything, and expects a write to succeed soon.
func (r *run) storm(damage bool, write func(p caller) bool) {
	damageable := group.ID("")
	if damage {
		damageable = r.id
	}
	r.Torment(stormTime, damageable)
	r.settle(write)
}

func (r *run) settle(write func(p caller) bool) {
	r.over.Store(true)
	r.Heal()
	r.clients.Wait()
	if !r.Failed() {
		r.eventually("no write succeeds after healing", write)
	}
}

func (r *run) eventually(failure string, succeeds func(p caller) bool) {
	dice := r.Dice(failure)
	for end := time.Now().Add(recoveryTime); time.Now().Before(end); {
		if r.Sleep(200 * time.Millisecond); succeeds(caller{sim.Pick(dice, r.Remaining()).Process(), dice}) {
			return
		}
	}
	r.Failf("%s", failure)
}

// expectDormancy waits, and checks that the members agree, that no other node keeps a replica,
// and that nothing is in memory or on the network any more.
func (r *run) expectDormancy() (voters []peer.ID) {
	if r.Failed() {
		return nil // replicas that have diverged may argue for ever
	}
	r.Sleep(10 * time.Minute)
	sent := r.MessagesSent()
	r.Sleep(time.Hour)
	if extra := r.MessagesSent() - sent; extra > 0 {
		r.Failf("%d messages were sent in an hour with nothing to do", extra)
	}
	var logs []string
	var holders, members []peer.ID
	for _, n := range r.Nodes {
		if stats := n.Process().Groups.Stats(); stats != (group.Stats{Held: stats.Held}) {
			r.Failf("node %d is not at rest: %+v", n.ID, stats)
		}
		if log, err := n.StoredLog(r.id); err == nil {
			holders, members, voters = append(holders, n.ID), log.Members.All(), log.Members.Voters
			logs = append(logs, fmt.Sprint(log.Last(), log.Commit, log.Checkpoint, log.Members))
		}
	}
	for _, log := range logs {
		if log != logs[0] || fmt.Sprint(holders) != fmt.Sprint(members) {
			r.Failf("nodes %v hold replicas that differ: %q", holders, logs)
			break
		}
	}
	return voters
}

// stop lets every goroutine end, as synctest demands.
func (r *run) stop() {
	sim.Kill(r.Nodes...)
	r.Sleep(time.Minute)
}
