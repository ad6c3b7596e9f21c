package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/marks"
)

// Cluster is the nodes of a world, and the network between them.
type Cluster struct {
	*World
	Config
	Nodes []*Node
	net   network

	rolledBack atomic.Bool
}

// Config says what the nodes run.
type Config struct {
	Size int
	// RealDir, if set, is where the nodes' folders are mirrored, for machines that use real files.
	RealDir string
	Open    func(p *Process, id group.ID, dir string) (group.Machine, error)
	// Registry, if set, is that of every node.
	Registry group.Registry
	// Boot, if set, starts the rest of a process. What it returns stops that.
	Boot func(p *Process) (stop func())
}

// Node is one machine. Its disk outlives its processes.
type Node struct {
	ID      peer.ID
	cluster *Cluster
	dice    Dice
	disk    *disk.Memory
	marks   *marks.Table
	dir     string

	process     atomic.Pointer[Process]
	diskFault   atomic.Pointer[diskFault]
	destroyed   atomic.Bool
	starting    atomic.Bool
	pausedUntil time.Time // guarded by World.mu
}

// Process is one run of a node, from its start to its death.
type Process struct {
	*Node
	FS     disk.FS
	Groups *group.Host
	Logger *slog.Logger
	// Ctx ends when the process dies.
	Ctx context.Context

	die     context.CancelFunc
	stop    func()
	streams []*conn // guarded by World.mu
	// Local holds whatever Open and Boot share.
	Local sync.Map
}

// NewCluster starts the nodes. Call it from within World.Run.
func NewCluster(w *World, cfg Config) *Cluster {
	c := &Cluster{World: w, Config: cfg, net: network{links: map[[2]peer.ID]*link{}}}
	for id := peer.ID(1); id <= peer.ID(cfg.Size); id++ {
		c.Nodes = append(c.Nodes, &Node{
			ID: id, cluster: c, dice: w.Dice("node", id), disk: disk.NewMemory(), marks: marks.New(), dir: fmt.Sprintf("%s/%d", cfg.RealDir, id),
		})
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	return c
}

// Notef is that of World, without the name of the real folder, which each run has anew.
func (c *Cluster) Notef(format string, args ...any) {
	c.World.Notef("%s", strings.ReplaceAll(fmt.Sprintf(format, args...), c.RealDir, ""))
}

// Node returns the node with an ID.
func (c *Cluster) Node(id peer.ID) *Node { return c.Nodes[id-1] }

// Process returns the node's running process, or nil.
func (n *Node) Process() *Process { return n.process.Load() }

// Start starts the node if it is down. It may fail on a faulty disk.
func (n *Node) Start() {
	for n.starting.Swap(true) { // a start takes time, and a second one would leave two processes
		n.cluster.Sleep(time.Millisecond)
	}
	defer n.starting.Store(false)
	if n.Process() != nil || n.destroyed.Load() {
		return
	}
	c := n.cluster
	p := &Process{Node: n, Logger: slog.New(logHandler{n}), stop: func() {}}
	p.Ctx, p.die = context.WithCancel(context.Background())
	p.FS = n.mount(p)
	var err error
	p.Groups, err = group.NewHost(group.Options{
		Dir: n.dir, Self: n.ID, Transport: p, Logger: p.Logger, FS: p.FS, Scheduler: n, Seed: n.dice.Uint64(),
		Registry: c.Registry, Marks: n.marks, Gone: func(id peer.ID) bool { return c.Node(id).destroyed.Load() },
		// Small limits bring checkpoints, copies and dormancy into every run.
		Tuning: core.Tuning{
			Linger: 300 * time.Millisecond, PinnedLinger: 2 * time.Second, CheckpointBytes: 4 << 10, RetainBytes: 512, PacedBytesPerSecond: 4 << 10,
		},
		Open: func(id group.ID, dir string) (group.Machine, error) { return c.Open(p, id, dir) },
	})
	c.Notef("node %d starts: %v", n.ID, err == nil)
	if err != nil {
		p.die()
		return
	}
	if c.Boot != nil {
		p.stop = c.Boot(p)
	}
	n.process.Store(p)
}

// Kill ends the processes of some nodes in one instant. What they had written stays in the page cache.
func Kill(nodes ...*Node) {
	var dead []*Process
	for _, n := range nodes {
		if p := n.process.Swap(nil); p != nil {
			n.cluster.Notef("node %d is killed", n.ID)
			dead = append(dead, p)
		}
	}
	for _, p := range dead {
		p.Pause(0)
		p.die()
	}
	// Their goroutines wind down, cut off from the disk and the network.
	for _, p := range dead {
		p.Sleep(time.Millisecond)
		p.breakStreams()
		_ = p.Groups.Close()
		p.stop()
		p.Sleep(time.Millisecond)
	}
}

// LosePower is Kill, and then a random share of what was not synced is lost.
func LosePower(nodes ...*Node) {
	Kill(nodes...)
	for _, n := range nodes {
		n.disk.LosePower(n.dice.Rand)
		n.marks = marks.New()
	}
}

// Destroy is Kill for good.
func (n *Node) Destroy() {
	n.destroyed.Store(true)
	Kill(n)
}

// Remaining returns the nodes that have not been destroyed.
func (c *Cluster) Remaining() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.destroyed.Load() })
}

// Pause holds the node's goroutines, timers and messages back for d.
func (n *Node) Pause(d time.Duration) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	n.pausedUntil = time.Now().Add(d)
}

// Sleep blocks for d and any pause, and resumes as the only goroutine running.
func (n *Node) Sleep(d time.Duration) { n.cluster.sleep(n, d) }

// Yield lets others run first. A goroutine that another has woken calls it, with dice of
// its own, to get back in line.
func (n *Node) Yield(dice Dice) { n.Sleep(schedulingDelay(dice)) }

func schedulingDelay(dice Dice) time.Duration {
	if dice.Chance(0.01) {
		return dice.Between(0, 20*time.Millisecond)
	}
	return dice.Between(0, 100*time.Microsecond)
}

// Now implements group.Scheduler.
func (n *Node) Now() time.Time { return time.Now() }

// Go implements group.Scheduler.
func (n *Node) Go(run func()) { n.After(0, run) }

// Ticket implements group.Scheduler.
func (n *Node) Ticket() func() {
	delay := schedulingDelay(n.dice)
	return func() { n.Sleep(delay) }
}

// After implements group.Scheduler.
func (n *Node) After(d time.Duration, run func()) func() {
	return n.cluster.schedule(n, d+schedulingDelay(n.dice), run)
}

// logHandler puts a node's log in the trace, and fails the run if Raft has panicked.
type logHandler struct{ node *Node }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	r.Attrs(func(a slog.Attr) bool {
		line += " " + a.String()
		return true
	})
	c := h.node.cluster
	if strings.Contains(line, "broken invariant") || strings.Contains(r.Message, "fork") && !c.rolledBack.Load() {
		c.Failf("node %d: %s", h.node.ID, line)
	} else {
		c.Notef("node %d: %s", h.node.ID, line)
	}
	return nil
}
