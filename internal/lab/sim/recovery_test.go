package sim_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wal"
)

// TestRecovery destroys two voters while replicas move, and has an operator recover the stack under further faults.
func TestRecovery(t *testing.T) {
	scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
		l := ledgerRun{history: newHistory(w)}
		l.run = newRun(w, directory.GroupID(stackID), sim.Config{Size: 5, RealDir: realDir(t), Open: openLedger})
		defer l.stop()
		for i := range 2 {
			l.client(fmt.Sprint("owner", i), func(p caller) { l.own(p) })
		}
		o := &operator{run: l.run, history: l.history}
		l.client("mover", func(p caller) {
			if o.lost == nil { // repair recruits no node that is gone
				l.move(p)
			}
		})
		o.loseQuorumAndRecover(l.own)
		return l.count()
	}}.check(t)
}

// TestRecoveryOfALifeCycle adds that the survivor's images, which it may have seen sealed but not spent, never run.
func TestRecoveryOfALifeCycle(t *testing.T) {
	scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
		l := newLifeCycleRun(t, w, 4)
		defer l.stop()
		l.client("database", func(p caller) { l.useDatabase(p) })
		l.client("cache", l.useCache)
		(&operator{run: l.run, history: l.history}).loseQuorumAndRecover(l.useDatabase)
		return l.count()
	}}.check(t)
}

// operator does what `tidewell remove` and `tidewell recover` do.
type operator struct {
	*run
	*history
	lost []peer.ID
	// acksAtLoss is how many writes had been acknowledged when the loss had sunk in. No later one may be lost.
	acksAtLoss int
}

func (o *operator) isLost(id peer.ID) bool { return slices.Contains(o.lost, id) }

func (o *operator) loseQuorumAndRecover(write func(caller) bool) {
	o.Torment(stormTime, "")
	var newest wal.Members
	for _, n := range o.Nodes {
		if log, err := n.StoredLog(o.id); err == nil && log.Members.Index >= newest.Index {
			newest = log.Members
		}
	}
	spared := sim.Pick(o.Dice("spared"), newest.Voters)
	o.lost = slices.DeleteFunc(slices.Clone(newest.Voters), func(id peer.ID) bool { return id == spared })
	for _, id := range o.lost {
		o.Node(id).Destroy()
	}
	o.Sleep(20 * time.Second) // until their last messages have arrived
	o.acksAtLoss = o.count()
	o.client("operator", o.recover)
	o.storm(false, func(p caller) bool {
		o.recover(p)
		return write(p)
	})
}

// recover salvages the group if every node that is left answers, and they agree that it is stranded.
func (o *operator) recover(p caller) {
	var answering []peer.ID
	replicas := map[peer.ID]group.Standing{}
	for _, n := range o.Remaining() {
		process := n.Process()
		if process == nil {
			return
		}
		if answering = append(answering, n.ID); process.Groups.Holds(o.id) {
			standing, err := process.Groups.Standing(o.id)
			if p.Yield(); err != nil {
				return
			}
			replicas[n.ID] = standing
		}
	}
	verdict, stranded := repair.Judge(replicas, answering, o.isLost)
	if !stranded || verdict.Survivor == 0 {
		return
	}
	survivor := o.Node(verdict.Survivor).Process()
	if survivor == nil || !o.allowLoss(caller{survivor, p.Dice}) {
		return
	}
	partner := sim.Pick(p.Dice, slices.DeleteFunc(answering, func(id peer.ID) bool { return id == survivor.ID }))
	err := survivor.Groups.Salvage(o.id, o.isLost, partner)
	p.Yield()
	o.Notef("node %d is salvaged, with node %d: %v", survivor.ID, partner, err == nil)
}

// allowLoss lets the history forget what the survivor has neither applied nor stored, and reports whether to go on.
func (o *operator) allowLoss(survivor caller) bool {
	if o.count() > o.acksAtLoss {
		return true
	}
	var applied []int
	log, err := survivor.StoredLog(o.id)
	if err == nil {
		err = o.withGroup(survivor, time.Second, func(_ context.Context, g *group.Handle) error {
			machine, ok := g.Machine().(*ledger.Machine)
			if !ok {
				return group.ErrDamaged
			}
			store, err := machine.Volume(app.DB)
			if err == nil {
				applied, err = readRows(o.World, store)
			}
			return err
		})
	}
	if err != nil {
		return false
	}
	kept := len(applied)
	for _, entry := range log.Entries {
		if row := rowPattern.FindSubmatch(entry.GetData()); row != nil {
			position, _ := strconv.Atoi(string(row[1]))
			if item, _ := strconv.Atoi(string(row[2])); o.wasTold(position, item) {
				kept = max(kept, position+1)
			}
		}
	}
	if o.forgetFrom(kept) {
		o.Sleep(10 * time.Second) // until the calls have ended that began by expecting more
		return false
	}
	return true
}
