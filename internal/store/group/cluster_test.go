package group_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/grouptest"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/wait"
)

const testGroup group.ID = "app-test.1"

// cluster is some hosts with disks in memory. It runs on synctest's clock, so sleeping is free.
type cluster struct {
	t        *testing.T
	tuning   core.Tuning
	registry registry
	messages atomic.Int64
	delay    atomic.Int64 // of each message, in nanoseconds

	mu    sync.Mutex
	nodes map[peer.ID]*node
	cut   map[peer.ID]bool
}

type node struct {
	id      peer.ID
	cluster *cluster
	disk    *disk.Memory
	marks   *marks.Table
	inbox   chan func(*group.Host)

	host           atomic.Pointer[group.Host]
	onDisk         atomic.Pointer[func(op, path string) error]
	onOpen         atomic.Pointer[func()] // runs as a machine is opened
	throttled      atomic.Int64           // how long each piece of a copy waits, as a time.Duration
	cutFrom        atomic.Uint64          // a node that its messages do not reach
	offline, gone  atomic.Bool
	atFloor        atomic.Bool  // it has no room for new replicas
	shortBytes     atomic.Int64 // if set, its room, which the others outvote
	added, removed atomic.Int64
	dials          atomic.Int64
}

func inCluster(t *testing.T, size int, test func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, tuning: core.DefaultTuning, nodes: map[peer.ID]*node{}, cut: map[peer.ID]bool{}}
		c.tuning.CheckpointBytes, c.tuning.RetainBytes, c.tuning.PacedBytesPerSecond = 8<<10, 2<<10, 16<<10
		stop := make(chan struct{})
		defer close(stop)
		for id := peer.ID(1); id <= peer.ID(size); id++ {
			c.nodes[id] = &node{id: id, cluster: c, disk: disk.NewMemory(), marks: marks.New(), inbox: make(chan func(*group.Host), 4096)}
		}
		for _, n := range c.nodes {
			go n.deliver(stop)
			n.start()
			defer n.kill()
		}
		test(c)
	})
}

func (n *node) deliver(stop <-chan struct{}) {
	for {
		select {
		case receive := <-n.inbox:
			if host := n.host.Load(); host != nil {
				receive(host)
			}
		case <-stop:
			return
		}
	}
}

func (n *node) start() {
	n.offline.Store(false)
	fsys := n.disk.Mount(func(op, path string) error {
		if hook := n.onDisk.Load(); hook != nil {
			if err := (*hook)(op, path); err != nil {
				return err
			}
		}
		if n.offline.Load() {
			return disk.ErrOffline
		}
		return nil
	})
	host, err := group.NewHost(group.Options{
		Dir: "/groups", Self: n.id, Transport: n, FS: fsys, Tuning: n.cluster.tuning, Marks: n.marks, Registry: &n.cluster.registry,
		Gone:   func(id peer.ID) bool { return n.cluster.nodes[id] != nil && n.cluster.nodes[id].gone.Load() },
		Logger: slog.New(slog.NewTextHandler(n.cluster.t.Output(), nil)).With("node", uint64(n.id)),
		Open: func(_ group.ID, dir string) (group.Machine, error) {
			if hook := n.onOpen.Load(); hook != nil {
				(*hook)()
			}
			return grouptest.OpenList(fsys, dir)
		},
		Throttle: func(ctx context.Context, _ group.ID, _ int) error {
			if took := time.Duration(n.throttled.Load()); took > 0 {
				wait.For(ctx, took)
			}
			return nil
		},
		FreeBytes: func() (int64, error) { return cmp.Or(n.shortBytes.Load(), freeBytes(fsys)), nil },
		Outvoted:  func([]peer.ID, int64) bool { return n.shortBytes.Load() > 0 },
		SpareBytes: func(group.ID, int64) (int64, error) {
			if n.atFloor.Load() {
				return -1, nil
			}
			return freeBytes(fsys), nil
		},
		OnAdded:   func(group.ID) { n.added.Add(1) },
		OnRemoved: func(group.ID) { n.removed.Add(1) },
	})
	require.NoError(n.cluster.t, err)
	n.host.Store(host)
}

func (n *node) kill() {
	if host := n.host.Swap(nil); host != nil {
		n.offline.Store(true)
		require.NoError(n.cluster.t, host.Close())
	}
}

func (n *node) losePower(seed uint64) {
	n.kill()
	n.marks = marks.New()
	n.disk.LosePower(rand.New(rand.NewPCG(seed, uint64(n.id))))
}

func (n *node) hookDisk(hook func(op, path string) error) {
	if hook == nil {
		n.onDisk.Store(nil)
	} else {
		n.onDisk.Store(&hook)
	}
}

func (n *node) reaches(to peer.ID) bool {
	c := n.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	return n.cutFrom.Load() != uint64(to) && !c.cut[n.id] && !c.cut[to] && n.host.Load() != nil && c.nodes[to] != nil && c.nodes[to].host.Load() != nil
}

func (n *node) Send(to peer.ID, _ group.ID, payload []byte) {
	n.cluster.messages.Add(1)
	if delay := time.Duration(n.cluster.delay.Load()); delay > 0 {
		time.AfterFunc(delay+time.Duration(n.cluster.messages.Load()), func() { n.pass(to, payload) }) // in order
	} else {
		n.pass(to, payload)
	}
}

func (n *node) pass(to peer.ID, payload []byte) {
	if n.reaches(to) {
		select {
		case n.cluster.nodes[to].inbox <- func(h *group.Host) { h.Receive(n.id, payload) }:
		default:
		}
	}
}

func (n *node) Dial(_ context.Context, to peer.ID) (net.Conn, error) {
	n.dials.Add(1)
	host := n.cluster.nodes[to].host.Load()
	if host == nil || !n.reaches(to) {
		return nil, errors.New("unreachable")
	}
	near, far := net.Pipe()
	go host.ServeCopy(far)
	return near, nil
}

func (c *cluster) host(id peer.ID) *group.Host { return c.nodes[id].host.Load() }

func (c *cluster) isolate(id peer.ID, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut[id] = cut
}

func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) ctx() context.Context { return c.within(10 * time.Second) }

func (c *cluster) create(voters ...peer.ID) {
	require.NoError(c.t, c.host(voters[0]).Create(c.ctx(), testGroup, voters))
	synctest.Wait()
}

func (c *cluster) open(id peer.ID) *group.Handle {
	c.t.Helper()
	g, err := c.host(id).Open(testGroup)
	require.NoError(c.t, err)
	return g
}

func (c *cluster) lead(id peer.ID) *group.Handle {
	c.t.Helper()
	g := c.open(id)
	require.NoError(c.t, g.Lead(c.ctx()))
	return g
}

// write leads from a node, commits records numbered from first, and lets go.
func (c *cluster) write(id peer.ID, first, count int) {
	c.t.Helper()
	g := c.lead(id)
	defer g.Close()
	for i := first; i < first+count; i++ {
		_, verdict, err := g.Propose(record(i)).Wait(c.ctx())
		require.NoError(c.t, err)
		require.Equal(c.t, i+1, verdict)
	}
}

func record(i int) []byte { return fmt.Appendf(nil, "%0100d", i) }

func items(g *group.Handle) []grouptest.Item { return g.Machine().(*grouptest.List).Items() }

// requireRecords checks, without the network's help, that a node has the first count records.
func (c *cluster) requireRecords(id peer.ID, count int) {
	c.t.Helper()
	c.isolate(id, true)
	defer c.isolate(id, false)
	g := c.open(id)
	defer g.Close()
	synctest.Wait()
	got := items(g)
	require.Equal(c.t, count, len(got), "records on node %d", id)
	for i, item := range got {
		require.Equal(c.t, record(i), item.Data)
	}
}

// requireDormant waits, and then checks that the running hosts hold nothing in memory and say nothing.
func (c *cluster) requireDormant() {
	c.t.Helper()
	time.Sleep(2 * time.Minute)
	before := c.messages.Load()
	time.Sleep(time.Hour)
	for id, n := range c.nodes {
		if host := n.host.Load(); host != nil {
			stats := host.Stats()
			require.Equal(c.t, group.Stats{Held: stats.Held}, stats, "node %d", id)
		}
	}
	require.Equal(c.t, before, c.messages.Load(), "messages while dormant")
}
