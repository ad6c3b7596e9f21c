package chaos

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// order records the order around do.
func (d *driver) order(order *history.Order, do func() error) error {
	order.Start = history.Now()
	err := do()
	order.End = history.Now()
	if err != nil {
		order.Error = err.Error()
		err = fmt.Errorf("%s %s: %w", order.Verb, order.Target, err)
	}
	d.record.Add(history.Entry{Order: order})
	return err
}

// repeat calls do at uneven times until ctx ends. Each call gets its own time limit.
func repeat(ctx context.Context, random *rand.Rand, meanGap time.Duration, do func(context.Context)) {
	for wait.For(ctx, Between(random, meanGap/2, meanGap*3/2)) {
		limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		do(limited)
		cancel()
	}
}

func (d *driver) orderSleeps(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, time.Second, func(ctx context.Context) { d.sleep(ctx, Pick(random, d.nodes), Pick(random, d.busy)) })
}

func (d *driver) sleep(ctx context.Context, via *entrance, s *stack) {
	_ = d.order(&history.Order{Verb: history.Sleep, Target: s.name}, func() error { return via.api.Sleep(ctx, s.name) })
}

func (d *driver) orderDeploys(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, 6*time.Second, func(ctx context.Context) {
		if via, s := Pick(random, d.nodes), Pick(random, d.busy); d.opts.has(Cuts) {
			d.cutDeploy(ctx, random, via, s)
		} else {
			_ = d.deploy(ctx, via, s, client.Change{})
		}
	})
}

// orderMoves sends stacks to one of their replicas, which may be their home already.
func (d *driver) orderMoves(ctx context.Context, random *rand.Rand, stacks []*stack) {
	repeat(ctx, random, 2*time.Second, func(ctx context.Context) {
		d.move(ctx, Pick(random, d.nodes), Pick(random, stacks), random.Int())
	})
}

func (d *driver) move(ctx context.Context, via *entrance, s *stack, draw int) {
	status, _ := via.api.Status(ctx, s.name)
	replicas := slices.DeleteFunc(slices.Clone(d.nodes), func(n *entrance) bool { return !slices.Contains(status.Replicas, n.Name) })
	if len(replicas) == 0 {
		return // a fault is in the way
	}
	to := replicas[draw%len(replicas)]
	order := &history.Order{Verb: history.Move, Target: s.name, To: to.Name}
	_ = d.order(order, func() error {
		if err := via.api.Move(ctx, s.name, to.Name); err != nil {
			order.Unlike = via.areUnlike(ctx, status.Owner, to.Name)
			return err
		}
		status, err := to.api.Status(ctx, s.name)
		order.Home = status.Owner
		return err
	})
}

// areUnlike reports whether two nodes are known to differ in their kernels or processors.
func (e *entrance) areUnlike(ctx context.Context, a, b string) bool {
	nodes, _ := e.api.Nodes(ctx, client.NodeQuery{})
	nodes = slices.DeleteFunc(nodes, func(n client.Node) bool { return n.Name != a && n.Name != b })
	if len(nodes) != 2 || nodes[0].Machine == nodes[1].Machine {
		return false
	}
	both, err := e.api.Checkup(ctx, []string{nodes[0].ID, nodes[1].ID})
	return err == nil && both.Nodes[0].Silence+both.Nodes[1].Silence == "" && both.Nodes[0].Platform.Traits != both.Nodes[1].Platform.Traits
}

// orderDrains empties one node at a time, and lets it fill again.
func (d *driver) orderDrains(ctx context.Context, random *rand.Rand) {
	repeat(ctx, random, time.Minute, func(context.Context) { d.drain(ctx, Pick(random, d.nodes), Pick(random, d.nodes)) })
}

func (d *driver) Drain(ctx context.Context, node string) {
	if at := slices.IndexFunc(d.nodes, func(n *entrance) bool { return n.Name == node }); d.drains() {
		d.drain(ctx, d.nodes[(at+1)%len(d.nodes)], d.nodes[at])
	}
}

func (d *driver) drain(ctx context.Context, via, node *entrance) {
	d.draining.Lock()
	defer d.draining.Unlock()
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	order := &history.Order{Verb: history.Drain, Target: node.Name}
	_ = d.order(order, func() error {
		err := via.api.Drain(limited, node.Name, io.Discard)
		if err == nil {
			order.Left = d.heldBy(limited, node)
		}
		for d.undrain(node) != nil && wait.For(ctx, time.Second) {
		}
		return err
	})
}

// heldBy lists the stacks that are known to have a replica on the node.
func (d *driver) heldBy(ctx context.Context, node *entrance) (names []string) {
	for _, name := range d.names {
		if status, _ := node.api.Status(ctx, name); slices.Contains(status.Replicas, node.Name) {
			names = append(names, name)
		}
	}
	return names
}

func (d *driver) undrain(node *entrance) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return node.api.Undrain(ctx, node.Name)
}
