package sim_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/group"
	"tidewell/internal/ledger"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/sim"
	"tidewell/internal/stack"
)

// asleepOnNode1 runs check on a calm cluster, whose stack sleeps on node 1 and has a standby.
func asleepOnNode1(t *testing.T, check func(l *lifeCycleRun)) { asleepOnNode1Of(t, 3, check) }

func asleepOnNode1Of(t *testing.T, nodes int, check func(l *lifeCycleRun)) {
	out := scenario{run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, nodes)
		defer l.stop()
		l.wake(1, 1, "cold")
		l.Sleep(time.Minute)
		check(l)
		return 0
	}}.once(t, 1)
	require.Empty(t, out.failures)
}

// wake asks a node for the cache, and checks where and how it comes up. A home of 0 is any but node 1.
func (l *lifeCycleRun) wake(via, home peer.ID, origin string) {
	p := l.Node(via).Process()
	answer, err := managerOf(p).Locate(p.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
	if err != nil || answer.Wake != origin || answer.Node != home && (home != 0 || answer.Node == 1) {
		l.Failf("wanted %q on node %d, and got %+v, %v", origin, home, answer, err)
	}
}

func TestSwampedHomeLeavesTheWakeToItsStandby(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.swamped[1].Store(true)
			l.wake(via+1, 0, "image")
		})
	}
}

func TestSwampedHomeKeepsTheWakeFromASwampedStandby(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		for node := range l.swamped {
			l.swamped[node].Store(true)
		}
		l.wake(2, 1, "image")
	})
}

func TestMissingStandbyCopyIsMadeUpFor(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		home := l.Node(1)
		sim.Kill(home)
		clear(l.images.held[2]) // as if the node had died between the seal and the copy
		clear(l.images.held[3])
		l.Heal()
		l.Sleep(time.Minute)
		if err := managerOf(home.Process()).Tend(home.Process().Ctx, stackID); err != nil {
			l.Failf("tend: %v", err)
		}
		sim.Kill(home)
		l.wake(2, 0, "image")
	})
}

// whileAwakeOn runs steps once a request has been open on that node for a second.
func (l *lifeCycleRun) whileAwakeOn(node peer.ID, steps func()) {
	home := l.Node(node).Process()
	pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
	if err != nil {
		l.Failf("admit: %v", err)
		return
	}
	defer pass.Done()
	l.Sleep(time.Second)
	steps()
}

func TestCutLinkLeavesAnAwakeStackWhereItIs(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.whileAwakeOn(1, func() {
			l.CutLink(1, 2)
			for range 5 {
				l.wake(2, 1, "")
				l.Sleep(2 * time.Second)
			}
		})
	})
}

func TestAnImageThatTheNextOwnerSpentIsNotOurs(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		claim := func(node peer.ID, resume ...app.Part) *ledger.Tenure {
			p := l.Node(node).Process()
			log, err := p.Groups.Open(l.id)
			if err != nil {
				l.Failf("open: %v", err)
				return nil
			}
			state, _ := managerOf(p).Peek(stackID)
			tenure, err := ledger.Claim(p.Ctx, log, ledger.Activation{Owner: node, Revision: state.Revision, Nonce: 1, Resume: resume})
			if l.Sleep(time.Second); err != nil {
				l.Failf("claim: %v", err)
			}
			return tenure
		}
		first, second := claim(1), claim(2, app.Cache)
		if !l.Failed() && (first.Spend(app.Cache) == nil || second.Spend(app.Cache) != nil) {
			l.Failf("the image must be the second owner's alone")
		}
	})
}

// The request waits at the home while that seals the stack, so the others last heard that it was awake.
func TestRequestThatMeetsAHandOverFindsTheImages(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.full = 2 // so the standby is not the one that would go first without images
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
			if err != nil {
				l.Failf("admit: %v", err)
				return
			}
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 3) }()
			l.Sleep(100 * time.Millisecond)
			time.AfterFunc(100*time.Millisecond, pass.Done)
			l.wake(via+1, 0, "image")
		})
	}
}

// holdOnSlowDisks keeps a request open on node 1, which writes nothing, and reports whether the stack stayed.
func (l *lifeCycleRun) holdOnSlowDisks(syncTime time.Duration, slow ...peer.ID) (stayed bool) {
	home := l.Node(1).Process()
	pass, err := managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.Cache})
	if err != nil {
		l.Failf("admit: %v", err)
		return false
	}
	defer pass.Done()
	for _, node := range slow {
		l.Node(node).SlowSyncs(syncTime)
	}
	l.Sleep(5 * time.Second)
	if pass.Context().Err() != nil {
		return false
	}
	l.Sleep(time.Minute)
	if pass.Context().Err() != nil {
		l.Failf("the stack was given up late")
	}
	return true
}

func TestHomeWithTheOnlySlowDiskGivesUpAStackThatIsWaitedFor(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			if l.holdOnSlowDisks([]time.Duration{1500 * time.Millisecond, 3 * time.Second, 8 * time.Second}[via], 1) {
				l.Failf("the stack stayed")
			}
			l.wake(via+1, 0, "cold")
		})
	}
}

func TestAConnectionThatIdlesCostsFewProbes(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		before, _ := l.Node(2).StoredLog(l.id)
		stayed := l.holdOnSlowDisks(0)
		if after, _ := l.Node(2).StoredLog(l.id); !stayed || after.Last().Index-before.Last().Index > 15 {
			l.Failf("the log went from %v to %v in a minute", before.Last(), after.Last())
		}
	})
}

func TestHomeKeepsAStackUnlessBothOtherDisksAreFaster(t *testing.T) {
	for _, slow := range [][]peer.ID{{2}, {2, 3}, {1, 2}, {1, 2, 3}} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			if !l.holdOnSlowDisks(8*time.Second, slow...) {
				l.Failf("the stack was given up with slow disks on %v", slow)
			}
		})
	}
}

func TestHomeGivesUpOnlyACrowdThatItsOwnSyncsHoldUp(t *testing.T) {
	for _, c := range []struct {
		users    int
		idleFor  time.Duration // after which they are taken for streams
		syncTime time.Duration
		slow     []peer.ID
		stays    bool
	}{
		{32, 0, 45 * time.Millisecond, []peer.ID{1}, false},
		{4, 0, 45 * time.Millisecond, []peer.ID{1}, true},
		{32, 0, 45 * time.Millisecond, []peer.ID{1, 2}, true},
		{32, 0, 45 * time.Millisecond, []peer.ID{1, 2, 3}, true},
		{32, 10 * time.Second, 45 * time.Millisecond, []peer.ID{1}, true},
		{32, 0, 8 * time.Millisecond, []peer.ID{1}, true},
	} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			home := l.Node(1).Process()
			var pass *stack.Pass
			for range c.users {
				var err error
				if pass, err = managerOf(home).Admit(home.Ctx, stack.Ask{ID: stackID, Wake: app.DB}); err != nil {
					l.Failf("admit: %v", err)
					return
				}
				defer pass.Done()
			}
			l.Sleep(c.idleFor)
			for _, node := range c.slow {
				l.Node(node).SlowSyncs(c.syncTime)
			}
			conn, _ := pass.Dial(home.Ctx)
			began := time.Now()
			for time.Since(began) < 15*time.Second && <-conn.(*part).mount.log.Append(rowBatch(0, 1)) == nil {
			}
			if took := time.Since(began); c.stays && took < 15*time.Second || !c.stays && took > 6*time.Second {
				l.Failf("%+v: the commits ended after %v", c, took)
			}
		})
	}
}

// A deploy names no part to wake, and must still end up beside the images.
func TestDeployThatMeetsAHandOverFindsTheImages(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.images.full = 2
			l.wake(1, 1, "image")
			home := l.Node(1).Process()
			if err := managerOf(home).HandOver(home.Ctx, stackID, 3); err != nil {
				l.Failf("hand over: %v", err)
			}
			var err error = &stack.Elsewhere{Node: via + 1}
			var moved *stack.Elsewhere
			for hops := 0; hops < 3 && errors.As(err, &moved); hops++ {
				p := l.Node(moved.Node).Process()
				_, err = managerOf(p).Deploy(p.Ctx, stackID, func(r app.Release) (app.Release, error) { return r, nil }, stack.DeployOptions{NoStart: true})
			}
			if err != nil || moved.Node != 3 {
				l.Failf("the deploy ended on node %d: %v", moved.Node, err)
			}
		})
	}
}

func TestASlowStandbyDoesNotHoldUpAHandOver(t *testing.T) {
	for _, slow := range []peer.ID{2, 3} {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			l.wake(1, 1, "image")
			l.Sleep(time.Millisecond)
			l.images.slow = slow
			home, began := l.Node(1).Process(), time.Now()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 5-slow) }()
			l.Sleep(time.Millisecond)
			if l.wake(slow, 5-slow, "image"); time.Since(began) > 4*time.Second {
				l.Failf("the request waited %v", time.Since(began))
			}
		})
	}
}

func TestALeavingHomeWithoutAStandbyHoldsRequestsForItsSuccessor(t *testing.T) {
	for via := range 2 {
		asleepOnNode1(t, func(l *lifeCycleRun) {
			standby, successor := peer.ID(2), peer.ID(3)
			if len(l.images.held[standby]) == 0 {
				standby, successor = successor, standby
			}
			sim.Kill(l.Node(standby))
			l.images.slow = successor
			home := l.Node(1).Process()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor) }()
			l.Sleep(time.Millisecond)
			l.wake([]peer.ID{1, successor}[via], successor, "image")
		})
	}
}

func TestALeavingHomeWhoseDiskCrawlsLetsTheStackBoot(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		standby, successor := peer.ID(2), peer.ID(3)
		if len(l.images.held[standby]) == 0 {
			standby, successor = successor, standby
		}
		sim.Kill(l.Node(standby))
		l.images.slow = successor
		home, began := l.Node(1).Process(), time.Now()
		done, _ := managerOf(home).Pace.IO(home.Ctx, pace.Background, "another", 4096)
		defer done()
		go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, successor) }()
		l.Sleep(time.Millisecond)
		if l.wake(successor, successor, "cold"); time.Since(began) > 10*time.Second {
			l.Failf("the request waited %v", time.Since(began))
		}
	})
}

func TestASlowSuccessorHoldsNoRequestThatTheStandbyCanServe(t *testing.T) {
	for via := range peer.ID(3) {
		asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
			l.images.slow = 4
			home, began := l.Node(1).Process(), time.Now()
			go func() { _ = managerOf(home).HandOver(home.Ctx, stackID, 4) }()
			l.Sleep(time.Millisecond)
			if l.wake(via+1, 0, "image"); time.Since(began) > time.Second {
				l.Failf("the request waited %v", time.Since(began))
			}
		})
	}
}

// Node 2 has missed that node 4 replaced node 1, and hears from node 3 that node 4 owns the stack.
func TestAReplicaWithOldMembersLeavesTheStackToANewOne(t *testing.T) {
	asleepOnNode1Of(t, 4, func(l *lifeCycleRun) {
		l.Node(2).SlowSyncs(time.Minute)
		p := l.Node(3).Process()
		if err := l.withGroup(caller{p, l.Dice()}, 10*time.Second, func(ctx context.Context, g *group.Handle) error {
			l.CutOff(2)
			return errors.Join(g.Lead(ctx), g.Replace(ctx, 1, 4))
		}); err != nil {
			l.Failf("replace: %v", err)
		}
		sim.Kill(l.Node(1))
		l.Sleep(time.Second)
		l.images.held[4] = l.images.held[1]
		l.wake(4, 4, "image")
		l.whileAwakeOn(4, func() {
			l.CutOff(0)
			l.wake(2, 4, "")
		})
	})
}

func TestAHealthCheckOfASleepingStackTakesNoRoomOnTheDisk(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		p := l.Node(1).Process()
		home := managerOf(p)
		addPath := func(r app.Release) (app.Release, error) {
			r.HealthPath = "/health"
			return r, nil
		}
		if _, err := home.Deploy(p.Ctx, stackID, addPath, stack.DeployOptions{NoStart: true}); err != nil {
			l.Failf("deploy: %v", err)
		}
		l.Sleep(time.Minute)
		before := home.Pace.WakeDelay()
		answer, err := home.Locate(p.Ctx, stack.Ask{ID: stackID, Wake: app.Web, Path: "/health"})
		if after := home.Pace.WakeDelay(); !answer.Health || after != before {
			l.Failf("it got %+v (%v), and the delay of a wake went from %v to %v", answer, err, before, after)
		}
	})
}
