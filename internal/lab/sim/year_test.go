package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
)

// policy is how a group copes with a reboot while a voter is away.
type policy struct {
	atStop      bool          // an orderly stop demotes a voter that is listed down
	spared      time.Duration // unless it has been listed for less than this
	demoteAfter time.Duration // zero for never
}

var shipped = policy{atStop: true, spared: 12 * time.Second, demoteAfter: 5 * time.Minute}

// absence is one way for a node to be away.
type absence struct {
	name                  string
	orderly, reboots, cut bool
	// wide takes a witness too, and repair waits it out.
	wide           bool
	shortest, most time.Duration
	perYear        float64
}

const (
	forGood = 1000 * time.Hour

	listedAfter, replacedAfter = 9 * time.Second, 10 * time.Minute // which includes the queue and the copy
	repairAfter                = 5 * time.Minute
	promotedAfter              = 15 * time.Second
	// personAfter is how long a stack is out before somebody removes its dead nodes.
	personAfter = time.Hour
)

// journal/design/reboot-beside-dead-node.md says where the rates come from.
var (
	restart   = absence{name: "restart", orderly: true, shortest: 10 * time.Second, most: 30 * time.Second, perYear: 12}
	reboot    = absence{name: "reboot", orderly: true, reboots: true, shortest: 2 * time.Minute, most: 4 * time.Minute, perYear: 12}
	crash     = absence{name: "crash", reboots: true, shortest: 3 * time.Minute, most: 7 * time.Minute, perYear: 0.57}
	rack      = absence{name: "rack", reboots: true, shortest: time.Hour, most: 6 * time.Hour, perYear: 0.65}
	death     = absence{name: "death", reboots: true, shortest: forGood, most: forGood, perYear: 0.03}
	partition = absence{name: "cut", cut: true, shortest: 30 * time.Second, most: 15 * time.Minute, perYear: 1}
	zoneOff   = absence{name: "zone-off", reboots: true, wide: true, shortest: 6 * time.Hour, most: 6 * time.Hour, perYear: 1. / 6}
	zoneCut   = absence{name: "zone-cut", cut: true, wide: true, shortest: 6 * time.Hour, most: 6 * time.Hour, perYear: 1. / 6}
)

// doubleFault has node 3 go away, and after a gap node 2.
type doubleFault struct {
	first, second                absence
	firstTakes, gap, secondTakes time.Duration
}

// episode plays a double fault on the production log, with a model of repair and of an operator.
type episode struct {
	*forkRun
	policy
	away    map[peer.ID]absence
	changed map[peer.ID]time.Time // when each last went or came
}

func (e *episode) cutTheAbsent() {
	e.CutOffAll(slices.DeleteFunc([]peer.ID{2, 3, 5}, func(id peer.ID) bool { return !e.away[id].cut })...)
}

// leave returns the way back.
func (e *episode) leave(a absence, nodes ...peer.ID) (comeBack func()) {
	if a.wide {
		nodes = append(nodes, 5)
	}
	for _, id := range nodes {
		if e.away[id], e.changed[id] = a, time.Now(); a.orderly {
			e.stopInOrder(id)
		}
		if a.reboots {
			sim.LosePower(e.Node(id))
		}
	}
	e.cutTheAbsent()
	return func() {
		for _, id := range nodes {
			delete(e.away, id)
			e.changed[id] = time.Now()
			e.cutTheAbsent()
			e.Node(id).Start()
		}
	}
}

func (e *episode) stopInOrder(id peer.ID) {
	if e.atStop && id != 3 && e.away[3].name != "" && time.Since(e.changed[3]) > listedAfter+e.spared {
		_ = e.change(caller{e.Node(1).Process(), e.dice}, 3, 0, true)
	}
	sim.Kill(e.Node(id))
}

// repair is that of node 1.
func (e *episode) repair() {
	p := caller{e.Node(1).Process(), e.dice}
	members, _ := p.Groups.Members(e.id)
	p.Yield()
	isAway := func(id peer.ID) bool { return e.away[id].name != "" }
	up := slices.DeleteFunc(slices.Clone(members.Voters), isAway)
	for _, id := range slices.Concat(members.Voters, members.Learners) {
		votes, since := slices.Contains(members.Voters, id), time.Since(e.changed[id])
		switch {
		case len(up) < 2:
			if !votes && !isAway(id) && len(e.Remaining()) < len(e.Nodes) {
				_ = p.Groups.Outlive(e.id, id)
				p.Yield()
			}
		case isAway(id) && !e.away[id].wide && since > replacedAfter:
			_ = e.change(p, id, 4, false)
		case isAway(id) && votes && e.demoteAfter > 0 && since > listedAfter+e.demoteAfter && (e.away[id].wide || e.demoteAfter < repairAfter):
			_ = e.change(p, id, 0, true) // otherwise its replacement is due, which comes first
		case !isAway(id) && !votes && since > promotedAfter:
			_ = e.change(p, 0, id, false)
		}
	}
}

// outage returns for how long no write succeeds once the second fault has struck.
func (e *episode) outage(f doubleFault) time.Duration {
	e.append(1)
	began, firstBack := time.Now(), e.leave(f.first, 3)
	var secondBack func()
	events := map[time.Duration]func(){f.firstTakes: firstBack, f.gap: func() { secondBack = e.leave(f.second, 2) }}
	events[f.gap+f.secondTakes+1] = func() { secondBack() }
	events[f.gap+personAfter+2] = func() {
		for _, id := range []peer.ID{2, 3} {
			if e.away[id].name == death.name {
				e.Node(id).Destroy()
			}
		}
	}
	for last := began; ; {
		next := 2 * forGood
		for at := range events {
			next = min(next, at)
		}
		if next <= time.Since(began) {
			events[next]()
			delete(events, next)
			last = time.Now()
			continue
		}
		if e.repair(); secondBack != nil && e.append(1) {
			return time.Since(began) - f.gap
		} else if time.Since(began) > 24*time.Hour {
			e.Failf("%s and then %s never heals", f.first.name, f.second.name)
			return 0
		}
		pause := 2*time.Second + time.Since(last)/20
		if secondBack != nil && time.Since(last) > time.Minute { // only the next event can help
			pause = time.Hour
		}
		e.Sleep(min(pause, max(0, next-time.Since(began))))
	}
}

func (f doubleFault) play(t *testing.T, p policy, seed uint64) (outage time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		w := sim.NewWorld(seed, nil)
		w.Run(func() {
			e := &episode{&forkRun{run: newListRun(w), dice: w.Dice("episode")}, p, map[peer.ID]absence{}, map[peer.ID]time.Time{}}
			defer e.stop()
			outage = e.outage(f)
			if served := e.listAt(e.Node(1), e.id); slices.ContainsFunc(e.acknowledged, func(item int) bool { return !slices.Contains(served, item) }) {
				e.Failf("lost write: %v of %v", served, e.acknowledged)
			}
		})
		failures, _ := w.Result()
		require.Empty(t, failures)
	})
	return outage
}

func TestWhatHealsADoubleFault(t *testing.T) {
	const minute, itself, person = time.Minute, false, true
	policies := []policy{{}, {demoteAfter: 5 * time.Second}, shipped}
	for _, c := range []struct {
		doubleFault
		lasts []bool // for each policy, whether the outage goes on after one of the two is back
	}{
		{doubleFault{death, reboot, forGood, minute, minute}, []bool{person, itself, itself}},
		{doubleFault{death, reboot, forGood, 19 * time.Second, minute}, []bool{person, itself, person}},
		{doubleFault{partition, reboot, 25 * time.Second, 19 * time.Second, 20 * minute}, []bool{itself, person, itself}},
		{doubleFault{reboot, death, 3 * minute, minute, forGood}, []bool{person, person, person}},
		{doubleFault{zoneOff, crash, 6 * time.Hour, 10 * minute, minute}, []bool{person, itself, itself}},
		{doubleFault{partition, death, 3 * minute, minute, forGood}, []bool{itself, person, itself}},
		{doubleFault{death, crash, forGood, minute, minute}, []bool{person, itself, person}},
		{doubleFault{zoneCut, death, 20 * minute, 19 * minute, forGood}, []bool{itself, person, person}},
	} {
		t.Run(fmt.Sprint(c.first.name, ",", c.second.name, ",", c.gap), func(t *testing.T) {
			t.Parallel()
			for i, p := range policies {
				outage := c.play(t, p, 1)
				assert.Equal(t, c.lasts[i], outage > 10*minute, "%+v: %v", p, outage)
			}
		})
	}
}
