package sim_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell/internal/cluster/seats"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/grouptest"
)

func newListRun(w *sim.World) *run {
	return newRun(w, "list", sim.Config{Size: 5, Open: func(p *sim.Process, _ group.ID, dir string) (group.Machine, error) {
		return grouptest.OpenList(p.FS, dir)
	}})
}

// change does one of repair's steps, as the leader.
func (r *run) change(p caller, old, fresh peer.ID, keepsPlace bool) error {
	return r.withGroup(p, 5*time.Second, func(ctx context.Context, g *group.Handle) error {
		err := g.Lead(ctx)
		if p.Yield(); err == nil && old != 0 && fresh == 0 && len(g.Members().Voters) != 3 {
			return group.ErrUnknown
		}
		if err == nil {
			err = g.Replace(ctx, old, fresh)
		}
		if p.Yield(); err == nil && keepsPlace {
			err = g.Enrol(ctx, old)
		}
		return err
	})
}

// demoteOrPromote goes between three voters and two with a learner, whoever is up.
func (r *run) demoteOrPromote(p caller) {
	members, err := p.Groups.Members(r.id)
	p.Yield()
	for _, id := range firstVoters {
		if err == nil && !slices.Contains(members.Voters, id) {
			_ = r.change(p, 0, id, false)
			return
		}
	}
	_ = r.change(p, sim.Pick(p.Dice, firstVoters), 0, true)
}

// TestTheDiskOfAStopProvesNothing has node 1 run on an older disk, and then reboot onto the disk that it stopped with.
func TestTheDiskOfAStopProvesNothing(t *testing.T) {
	scenario{seeds: 24, run: func(_ *testing.T, w *sim.World) int {
		f := &forkRun{run: newListRun(w), dice: w.Dice("fork")}
		defer f.stop()
		f.append(1)
		f.Sleep(5 * time.Second)
		older := f.Node(1).SnapshotDisk()
		sim.Kill(f.Node(1))
		stopped := f.Node(1).SnapshotDisk()
		if older(); f.dice.Chance(0.5) {
			sim.LosePower(f.Node(1))
		}
		f.Node(1).Start()
		f.append(1)
		f.CutOff(3)
		f.goOnWithout(3, 2, 4)
		sim.LosePower(f.Node(1))
		stopped()
		f.CutOff(2)
		f.Node(1).Start()
		f.goOnWithout(2, 3, 5)
		f.meetAndAudit()
		return len(f.acknowledged)
	}}.check(t)
}

// TestRebootsAndDemotions has them meet all other faults, and old disks of node 1.
func TestRebootsAndDemotions(t *testing.T) {
	scenario{seeds: 6, run: func(_ *testing.T, w *sim.World) int {
		l := logRun{history: newHistory(w), run: newListRun(w)}
		defer l.stop()
		for i := range 3 {
			l.client(fmt.Sprint("writer", i), func(p caller) { l.write(p, p.IntN(20)) })
		}
		l.client("reader", l.readRepeatedly)
		l.client("repair", l.demoteOrPromote)
		dice := w.Dice("reboots")
		var disks []func()
		for end := time.Now().Add(stormTime); time.Now().Before(end) && !l.Failed(); l.Sleep(dice.Between(0, time.Second)) {
			n := l.Node(sim.Pick(dice, firstVoters))
			sim.Kill(n)
			if n.ID == 1 {
				if disks = append(disks, n.SnapshotDisk()); dice.Chance(0.3) {
					sim.Pick(dice, disks)()
				}
			}
			if dice.Chance(0.7) {
				sim.LosePower(n)
			}
			if dice.Chance(0.4) {
				l.Torment(dice.Between(0, 3*time.Second), "")
			}
			if n.Start(); dice.Chance(0.5) {
				l.Heal()
			}
		}
		l.settle(func(p caller) bool {
			l.outlive(p, func(peer.ID) seats.Node { return seats.Node{Up: true} })
			return l.write(p, 0)
		})
		l.expectDormancy()
		return l.count()
	}}.check(t)
}

// TestOutliving loses one voter for good while voters are demoted and promoted. Nothing that was acknowledged may go with it.
func TestOutliving(t *testing.T) {
	scenario{seeds: 8, run: func(_ *testing.T, w *sim.World) int {
		l := logRun{history: newHistory(w), run: newListRun(w)}
		defer l.stop()
		for i := range 3 {
			l.client(fmt.Sprint("writer", i), func(p caller) { l.write(p, p.IntN(20)) })
		}
		l.client("reader", l.readRepeatedly)
		lost := sim.Pick(w.Dice("lost"), firstVoters)
		l.client("repair", func(p caller) {
			if len(l.Remaining()) == len(l.Nodes) {
				l.demoteOrPromote(p)
			}
		})
		l.Torment(stormTime/2, "")
		l.Node(lost).Destroy()
		outlive := func(p caller) {
			l.outlive(p, func(id peer.ID) seats.Node { return seats.Node{Up: id != lost, Removed: id == lost} })
		}
		l.client("heir", outlive)
		l.Torment(stormTime/2, "")
		l.settle(func(p caller) bool {
			outlive(p)
			return l.write(p, 0)
		})
		return l.count()
	}}.check(t)
}
