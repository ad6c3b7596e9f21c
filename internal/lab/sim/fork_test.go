package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/grouptest"
)

// TestForks puts node 1 back to a snapshot while node 2, which knows better, is away. Once all
// have met, the members must agree, and each acknowledged item must be in their list or be kept.
func TestForks(t *testing.T) { forkScenario.check(t) }

// TestOldDisks is TestForks with a snapshot of the disk alone. Each acknowledged item must be in the list.
func TestOldDisks(t *testing.T) {
	scenario{seeds: 48, run: func(_ *testing.T, w *sim.World) int { return rollBack(w, false) }}.check(t)
}

var forkScenario = scenario{seeds: 48, run: func(_ *testing.T, w *sim.World) int { return rollBack(w, true) }}

func rollBack(w *sim.World, mayFork bool) int {
	f := &forkRun{dice: w.Dice("fork"), mayFork: mayFork}
	f.run = newRun(w, "list", sim.Config{Size: 5, Open: func(p *sim.Process, _ group.ID, dir string) (group.Machine, error) {
		return grouptest.OpenList(p.FS, dir)
	}})
	defer f.stop()
	f.append(1)
	f.pause()
	sim.Kill(f.Node(3))
	restore := f.Node(1).SnapshotDisk()
	if mayFork {
		restore = f.Node(1).Snapshot()
	}
	f.goOnWithout(3, 2, 4)
	sim.LosePower(f.Node(1), f.Node(2), f.Node(4))
	restore()
	f.Node(1).Start()
	f.Node(3).Start()
	f.goOnWithout(2, 3, 5)
	f.meetAndAudit()
	return len(f.acknowledged)
}

func (f *forkRun) meetAndAudit() {
	f.Heal()
	if f.dice.Chance(0.5) {
		f.Torment(10*time.Second, "")
		f.Heal()
	}
	f.Sleep(time.Minute)
	var writer caller
	f.eventually("no write succeeds after all have met", func(p caller) bool {
		writer = p
		return f.append(p.ID)
	})
	f.Sleep(time.Minute)
	members, _ := writer.Groups.Members(f.id)
	f.audit(members.Voters)
	f.expectDormancy()
}

type forkRun struct {
	*run
	dice         sim.Dice
	mayFork      bool
	items        int
	acknowledged []int
}

func forkItem(item int) []byte { return fmt.Appendf(nil, "%0100d", item) }

func (f *forkRun) pause() { f.Sleep(sim.Pick(f.dice, []time.Duration{0, 5 * time.Second})) }

func (f *forkRun) append(via peer.ID) bool {
	f.items++
	if f.withGroup(caller{f.Node(via).Process(), f.dice}, 5*time.Second, func(ctx context.Context, g *group.Handle) error {
		_, _, err := g.LeadWith(ctx, forkItem(f.items))
		return err
	}) != nil {
		return false
	}
	f.acknowledged = append(f.acknowledged, f.items)
	return true
}

// goOnWithout has node 1 and its partner work while a member is away, and perhaps replace that by a spare.
func (f *forkRun) goOnWithout(absent, partner, spare peer.ID) {
	for range f.dice.IntN(4) {
		leader := sim.Pick(f.dice, []peer.ID{1, partner})
		_ = f.withGroup(caller{f.Node(leader).Process(), f.dice}, 5*time.Second, func(ctx context.Context, g *group.Handle) error { return g.Lead(ctx) })
		for range sim.Pick(f.dice, []int{0, 1, 3, 40}) {
			f.append(leader)
		}
		f.pause()
	}
	if f.dice.Chance(0.3) {
		p := caller{f.Node(partner).Process(), f.dice}
		_ = f.withGroup(p, 10*time.Second, func(ctx context.Context, g *group.Handle) error {
			_ = g.Lead(ctx)
			p.Yield()
			return g.Replace(ctx, absent, spare)
		})
	}
}

func (f *forkRun) listAt(node *sim.Node, id group.ID) []int {
	g, err := node.Process().Groups.Open(id)
	if node.Yield(f.dice); err != nil {
		f.Failf("open %s on node %d: %v", id, node.ID, err)
		return nil
	}
	defer g.Close()
	return listOf(g.Machine())
}

func (f *forkRun) audit(voters []peer.ID) {
	if f.Failed() {
		return
	}
	served := f.listAt(f.Node(voters[0]), f.id)
	for _, voter := range voters {
		if list := f.listAt(f.Node(voter), f.id); !slices.Equal(list, served) {
			f.Failf("replicas that differ pass for equal: %v and %v", served, list)
		}
	}
	found, tails := slices.Clone(served), []byte{}
	for _, node := range f.Nodes {
		for i, fork := range node.Process().Groups.Forks() {
			if fork.Kind == group.Tail {
				data, _ := node.ReadFile(fork.Name())
				tails = append(tails, data...)
				continue
			}
			revived := group.ID(fmt.Sprint("revived", node.ID, "-", i))
			if err := node.Process().Groups.ReviveFork(fork, revived, 0); err != nil {
				f.Failf("revive %s on node %d: %v", fork.Name(), node.ID, err)
			}
			found = append(found, f.listAt(node, revived)...)
		}
	}
	for _, item := range f.acknowledged {
		if !f.mayFork && !slices.Contains(served, item) {
			f.Failf("lost write: item %d is not served", item)
		} else if !slices.Contains(found, item) && !bytes.Contains(tails, forkItem(item)) {
			f.Failf("lost write: item %d is neither served nor kept", item)
		}
	}
}
