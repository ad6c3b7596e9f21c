package sim_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell/internal/cluster/seats"
	"tidewell/internal/format"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/grouptest"
)

// listing stands in for a stack's entry in the directory.
type listing struct {
	mu      sync.Mutex
	members group.Members
	joining []peer.ID
}

func (l *listing) Expect(_ context.Context, _ group.ID, members group.Members, fresh peer.ID) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.members.Index < members.Index && !slices.Equal(l.members.Voters, members.Voters) {
		l.members, l.joining = members, nil
	}
	l.members.Index, l.joining = max(l.members.Index, members.Index), append(l.joining, fresh)
	return nil
}

func (l *listing) Since(_ context.Context, _ group.ID, index uint64) (later, joining []peer.ID, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.members.Index > index {
		later = l.members.Voters
	}
	return later, slices.Clone(l.joining), nil
}

// seatsRun has three nodes do repair's steps as package seats decides.
type seatsRun struct {
	logRun
	// misled has each node believe anything of the others, as late gossip and a drain of a silent node can make it.
	misled atomic.Bool
}

func (l *seatsRun) viewOf(p caller) seats.View {
	nodes := map[peer.ID]seats.Node{}
	for _, n := range l.Nodes {
		seen := seats.Node{Up: n.Process() != nil, Removed: !slices.Contains(l.Remaining(), n), AwayFor: time.Hour, Level: format.Current}
		if n.IsFull() {
			seen.Disk = seats.Failed
		}
		if l.misled.Load() && !seen.Removed && p.Chance(0.3) {
			seen.Up, seen.Disk = n.ID == p.ID || p.Chance(0.5), sim.Pick(p.Dice, []seats.Disk{seats.Roomy, seats.Roomy, seats.Roomy, seats.Failed})
		}
		nodes[n.ID] = seen
	}
	return func(id peer.ID) seats.Node { return nodes[id] }
}

func (r *run) outlive(p caller, view seats.View) {
	standing, err := p.Groups.Consult(p.Ctx, r.id, func(id peer.ID) bool { return !view(id).Up })
	p.Yield()
	members := group.MembersOf(standing.Members)
	burden, isLost := view.Burden(members, standing.Lost...), len(standing.Lost) > 0
	if err != nil || burden == 0 || burden == p.ID {
		return
	}
	heir, isOpen := view.Heir(members, p.ID, burden)
	if isOpen {
		heir = 1 + 2 + 3 - p.ID - burden
	}
	var unfit []peer.ID
	if other := r.Node(burden).Process(); other != nil {
		if unfit = []peer.ID{burden}; isLost && slices.Contains(standing.Lost, burden) {
			err = other.Groups.Forsake(r.id)
			p.Yield()
		}
	}
	if err == nil && heir != 0 {
		err = p.Groups.Outlive(r.id, heir, unfit...)
		p.Yield()
		r.Notef("node %d outlives %d: %v", p.ID, burden, err)
	}
}

func (l *seatsRun) repair(p caller) {
	view := l.viewOf(p)
	members, err := p.Groups.Members(l.id)
	if p.Yield(); err != nil {
		return
	} else if seats.Pair(members) != nil {
		l.outlive(p, view)
	}
	if silent := view.ToDemote(members, 0); silent != 0 {
		_ = l.change(p, silent, 0, true)
	}
	for _, id := range firstVoters {
		if n := view(id); !slices.Contains(members.Voters, id) && n.Up && n.Disk == seats.Roomy && view.Burden(members) == 0 {
			_ = l.change(p, 0, id, false)
		}
	}
}

// flap has nodes come and go, and disks fill. Only the node that is to be lost gets old disks.
func (l *seatsRun) flap(bad *sim.Node, oldDisks bool) {
	dice := l.Dice("flaps")
	var disks []func()
	for end := time.Now().Add(stormTime); time.Now().Before(end) && !l.Failed(); l.Sleep(dice.Between(0, 2*time.Second)) {
		switch n := sim.Pick(dice, l.Nodes); dice.IntN(8) {
		case 0:
			n.FillDisk()
		case 1:
			l.Torment(dice.Between(0, 2*time.Second), "")
		case 2, 3:
			sim.Pick(dice, []func(...*sim.Node){sim.Kill, sim.LosePower})(n)
		case 4:
			if disks = append(disks, bad.SnapshotDisk()); oldDisks {
				sim.Pick(dice, disks)()
				// It may be from a branch that was given up: it had outlived its partner, and went back before its heir heard of that.
				if log, err := bad.StoredLog(l.id); err == nil && log.Base.Index > 1 && log.Reigns()[len(log.Reigns())-1].Mark == 0 {
					l.AllowForks()
				}
				bad.Start()
			}
		default:
			l.Heal()
		}
	}
}

// awaitStep waits a while for the node to be one of a pair, in the middle of a change or not.
func (l *seatsRun) awaitStep(n *sim.Node, inChange bool) {
	for end := time.Now().Add(stormTime); time.Now().Before(end); l.Sleep(2 * time.Millisecond) {
		if p := n.Process(); p != nil {
			members, _ := p.Groups.Members(l.id)
			if slices.Contains(seats.Pair(members), n.ID) && len(members.Outgoing) > 0 == inChange {
				return
			}
		}
	}
}

// TestTwoGoodDisksServe has demotions meet full disks, nodes that flap, wrong news and leads that move. One node is then lost,
// or its disk stays full, at any step. The other two must serve with every write, and with no recovery.
func TestTwoGoodDisksServe(t *testing.T) {
	scenario{seeds: 12, run: func(_ *testing.T, w *sim.World) int {
		l := &seatsRun{logRun: logRun{history: newHistory(w), run: newRun(w, "list", sim.Config{
			Size: 3, Registry: &listing{members: group.Members{Voters: firstVoters}},
			Open: func(p *sim.Process, _ group.ID, dir string) (group.Machine, error) {
				return grouptest.OpenList(p.FS, dir)
			},
		})}}
		defer l.stop()
		for i := range 2 {
			l.client(fmt.Sprint("writer", i), func(p caller) { l.write(p, p.IntN(20)) })
			l.client(fmt.Sprint("repair", i), l.repair)
		}
		l.client("reader", l.readRepeatedly)
		dice := w.Dice("ending")
		bad, staysFull := sim.Pick(dice, l.Nodes), dice.Chance(0.5)
		l.misled.Store(true)
		l.flap(bad, dice.Chance(0.3))
		l.Heal()
		sim.Pick(dice, l.Nodes).SlowSyncs(dice.Between(0, 50*time.Millisecond))
		l.awaitStep(bad, dice.Chance(0.6))
		l.misled.Store(false)
		l.over.Store(true)
		if l.Sleep(dice.Between(0, sim.Pick(dice, []time.Duration{time.Millisecond, 60 * time.Millisecond}))); staysFull {
			bad.FillDisk()
		} else {
			bad.Destroy()
		}
		l.clients.Wait()
		if !l.Failed() {
			l.eventually("two good disks do not serve", func(p caller) bool {
				if l.repair(p); staysFull && l.awaitsRoom(bad) {
					bad.Destroy()
				}
				return p.Node != bad && l.write(p, 0)
			})
		}
		return l.count()
	}}.check(t)
}

// awaitsRoom reports whether a pair may have to wait for room or for `remove`: the full disk has filled in
// the middle of a change, or has entries that its partner lacks, and after a reboot may have forgotten.
func (r *run) awaitsRoom(full *sim.Node) bool {
	stuck, _ := full.StoredLog(r.id)
	return slices.ContainsFunc(r.Remaining(), func(n *sim.Node) bool {
		log, err := n.StoredLog(r.id)
		m := log.Members
		return err == nil && (m.Joint() || len(m.Voters) == 2 && m.Votes(n.ID) && m.Votes(full.ID) && log.Last().Before(stuck.Last()))
	})
}
