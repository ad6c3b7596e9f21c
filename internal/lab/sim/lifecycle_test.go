package sim_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/engine/image"
	"tidewell/internal/lab/sim"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

// TestLifeCycle wakes, uses and puts to sleep one stack of fake parts, through any node.
// A seed fixes the faults, and with -exact every interleaving too.
func TestLifeCycle(t *testing.T) { lifeCycleScenario.check(t) }

// newLifeCycleRun starts some nodes with one stack on the first three, which node 1 has deployed.
func newLifeCycleRun(t *testing.T, w *sim.World, nodes int) *lifeCycleRun {
	l := &lifeCycleRun{history: newHistory(w), images: images{
		saved: map[image.Ref]memory{}, ran: map[image.Ref]bool{}, held: map[peer.ID]map[image.Ref]bool{1: {}, 2: {}, 3: {}, 4: {}},
	}}
	l.images.refuses = func(node peer.ID) bool {
		p := l.Node(node).Process()
		if p == nil {
			return false
		}
		m, booted := p.Local.Load("manager")
		return booted && !m.(*stack.Manager).TakesCopies(stackID)
	}
	l.run = newRun(w, directory.GroupID(stackID), sim.Config{Size: nodes, RealDir: realDir(t), Open: openLedger, Boot: l.boot})
	release := func(app.Release) (app.Release, error) { return app.Release{Idle: 150 * time.Millisecond}, nil }
	if _, err := verb.Deploy(context.Background(), managerOf(l.Node(1).Process()), stackID, release, verb.DeployOptions{NoStart: true}); err != nil {
		w.Failf("deploy: %v", err)
	}
	return l
}

var lifeCycleScenario = scenario{seeds: 8, run: func(t *testing.T, w *sim.World) int {
	l := newLifeCycleRun(t, w, 3)
	defer l.stop()
	l.client("swamper", func(p caller) { l.swamped[p.ID].Store(p.Chance(0.5)) })
	l.client("tender", func(p caller) {
		ctx, cancel := within(p.Process, time.Second)
		defer cancel()
		managerOf(p.Process).Tend(ctx, stackID)
	})
	for i := range 2 {
		l.client(fmt.Sprint("database", i), func(p caller) { l.useDatabase(p) })
		l.client(fmt.Sprint("cache", i), l.useCache)
	}
	l.client("sleeper", func(p caller) {
		ctx, cancel := within(p.Process, time.Second)
		defer cancel()
		_ = managerOf(p.Process).Sleep(ctx, stackID)
	})
	l.storm(true, l.useDatabase)
	l.expectDormancy()
	l.expectAsleep()
	return l.count()
}}

func (l *lifeCycleRun) expectAsleep() {
	for _, n := range l.Nodes {
		if !l.Failed() && managerOf(n.Process()).Active(stackID) {
			l.Failf("the stack is still awake on node %d", n.ID)
		}
	}
}

type lifeCycleRun struct {
	*run
	*history
	images      images
	calm        bool            // there will be no fault
	servedValue atomic.Int64    // the newest that has left the cache
	swamped     [5]atomic.Bool  // by node
	short       [5]atomic.Bool  // of memory, so that it puts stacks to sleep but refuses none
	hung        [5]atomic.Bool  // its disk finishes nothing
	starved     [5]atomic.Bool  // of processor time
	probeTime   [5]atomic.Int64 // of each disk, as a time.Duration
	diskFree    [5]atomic.Int64

	stealPercent [5]atomic.Int64
	listedDown   [5]atomic.Bool
}

func managerOf(p *sim.Process) *stack.Manager {
	m, _ := p.Local.Load("manager")
	return m.(*stack.Manager)
}

type listener struct {
	ctx   context.Context
	stop  context.CancelFunc
	conns chan net.Conn
}

func (*listener) Addr() net.Addr { return peer.Addr{} }
func (l *listener) Close() error { l.stop(); return nil }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// boot starts the production peer transport, on simulated streams, and a manager.
func (l *lifeCycleRun) boot(p *sim.Process) (stop func()) {
	door := &listener{conns: make(chan net.Conn, 256)}
	door.ctx, door.stop = context.WithCancel(context.Background())
	p.Local.Store("door", door)
	peers, err := peer.New(peer.Options{
		Self: p.ID, Key: []byte("the key of a simulated cluster"), Listener: door,
		Resolve: func(id peer.ID) string { return strconv.Itoa(int(id)) },
		Dial: func(ctx context.Context, _, addr string) (net.Conn, error) {
			id, _ := strconv.Atoi(addr)
			for l.Severed(p.ID, peer.ID(id)) && ctx.Err() == nil {
				p.Sleep(time.Second) // until TCP tries again
			}
			near, far, receiver, err := p.Connect(peer.ID(id))
			if err == nil {
				door, _ := receiver.Local.Load("door")
				door.(*listener).conns <- far
			}
			return near, err
		},
	})
	if err != nil {
		l.world.Failf("start the peer transport: %v", err)
	}
	parts := &runner{Process: p, world: l.world, dice: l.world.Dice("parts", p.ID, time.Now()), images: &l.images}
	manager := stack.New(stack.Options{
		Peers: peers, Groups: p.Groups, Ledgers: ledgersOf(p), Runner: parts, Bundles: parts, Standby: parts, Logger: p.Logger,
		DiskFree: func(node peer.ID) int64 { return l.diskFree[node].Load() },
		IsDown:   func(node peer.ID) bool { return l.listedDown[node].Load() },
		Pace: pace.New(pace.Options{Steal: func() float64 {
			return float64(l.stealPercent[p.ID].Load()) / 100
		}, Probe: func() error {
			wait.For(p.Ctx, time.Duration(l.probeTime[p.ID].Load()))
			return nil
		}, DeviceBytes: func() (int64, bool) {
			if l.hung[p.ID].Load() {
				return 0, true
			}
			return time.Now().UnixMilli(), true
		}, Pressure: func() float64 {
			if l.starved[p.ID].Load() {
				return 0.5
			}
			return 0
		}, FreeMemory: func() (free, total int64) {
			if l.swamped[p.ID].Load() {
				return 0, 1 << 30
			} else if l.short[p.ID].Load() {
				return 1 << 26, 1 << 30
			}
			return 1 << 30, 1 << 30
		}}),
	})
	p.Local.Store("runner", parts)
	p.Local.Store("manager", manager)
	return func() {
		manager.Close(p.Ctx)
		_ = peers.Close()
	}
}

// request does what the proxy does: find the home, be admitted, work in the part, and pass the gate.
func (l *lifeCycleRun) request(entry caller, name app.Part, work func(*part) error) bool {
	ctx, cancel := within(entry.Process, 5*time.Second)
	defer cancel()
	ask, home := stack.Ask{ID: stackID, Wake: name}, entry.Process
	if !managerOf(home).Active(stackID) {
		answer, err := managerOf(home).Locate(ctx, ask)
		if entry.Yield(); err != nil {
			return false
		}
		if home = l.Node(answer.Node).Process(); home == nil {
			return false
		}
	}
	pass, err := managerOf(home).Admit(ctx, ask)
	if err != nil {
		return false
	}
	defer pass.Done()
	conn, _ := pass.Dial(ctx)
	p := conn.(*part)
	pass.ConfirmAhead(ctx)
	if err = p.serve(func() error { return work(p) }); err == nil {
		err = pass.Confirm(ctx)
	}
	if err != nil && l.calm && ctx.Err() == nil {
		l.Failf("a request that had reached its app was broken off without a fault: %v", err)
	}
	return err == nil && home.Ctx.Err() == nil
}

func (l *lifeCycleRun) useDatabase(entry caller) bool {
	floor, item := l.floor(), 0
	if entry.Chance(0.6) {
		item = l.newItem()
	}
	var rows []int
	if !l.request(entry, app.DB, func(p *part) error {
		if item != 0 {
			if err := p.addRow(item); err != nil {
				return err
			}
		}
		p.instance.mu.Lock()
		defer p.instance.mu.Unlock()
		rows = p.rows
		return nil
	}) {
		return false
	}
	l.read(floor, rows)
	if item != 0 {
		l.acknowledged(floor, len(rows)-1, item)
	}
	return item != 0
}

func (p *part) addRow(item int) error {
	if err := <-p.mount.log.Append(rowBatch(len(p.rows), item)); err != nil {
		p.instance.Kill() // PostgreSQL panics
		return errors.Join(errors.New("sync failed"), err)
	}
	p.instance.locked(func() { p.rows = append(p.rows, item) })
	return nil
}

func (l *lifeCycleRun) useCache(entry caller) {
	floor, write, value := int(l.servedValue.Load()), entry.Chance(0.5), 0
	if !l.request(entry, app.Cache, func(p *part) error {
		p.instance.mu.Lock()
		defer p.instance.mu.Unlock()
		if write {
			p.value = l.newItem()
		}
		value = p.value
		return nil
	}) {
		return
	}
	if value != 0 && value < floor {
		l.Failf("the cache went back: it serves %d after %d", value, floor)
	}
	for served := l.servedValue.Load(); served < int64(value) && !l.servedValue.CompareAndSwap(served, int64(value)); {
		served = l.servedValue.Load()
	}
}
