package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"tidewell/internal/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// Plan says how the cluster is broken: one fault at a time, and each kind once before any comes again.
type Plan struct {
	Faults []string      `placeholder:"KIND" help:"Only these: kill, kill-all, kill-part, restart, pause, partition, split, one-way, cut-link, wipe, rollback."`
	Hold   time.Duration `default:"12s" help:"About how long a fault lasts."`
	Calm   time.Duration `default:"12s" help:"About how long the cluster is left alone between faults."`
}

// healPatience bounds the wait for a node to rejoin, and for its replicas to be replaced.
const healPatience = 2 * time.Minute

// strike is one fault in progress.
type strike struct {
	*Cluster
	ctx    context.Context // ends the hold early
	random *rand.Rand
	hold   time.Duration
	// victim is one node, often the owner of a stack, and others the rest in random order.
	victim *node
	others []*node
	record *history.Writer
}

var faults = map[string]func(*strike) error{
	"kill":      func(s *strike) error { return s.takeDown(history.Kill, s.sleep, s.victim) },
	"kill-all":  func(s *strike) error { return s.takeDown(history.Kill, func() error { return nil }, s.nodes...) },
	"kill-part": (*strike).killPart,
	"restart":   func(s *strike) error { return s.takeDown(history.Restart, func() error { return nil }, s.victim) },
	"pause":     (*strike).pauseVictim,
	"partition": func(s *strike) error { return s.cut(history.Partition, []*node{s.victim}, s.others) },
	"split":     func(s *strike) error { return s.cut(history.Partition, []*node{s.victim, s.others[0]}, s.others[1:]) },
	"one-way":   func(s *strike) error { return s.cut(history.OneWay, []*node{s.victim}, s.others) },
	"cut-link":  func(s *strike) error { return s.cut(history.CutLink, []*node{s.victim}, s.others[:1]) },
	"wipe":      (*strike).wipe,
	"rollback":  (*strike).rollBack,
}

// Check reports a kind of fault that does not exist.
func (p Plan) Check() error {
	for _, kind := range p.Faults {
		if faults[kind] == nil {
			return fmt.Errorf("unknown fault %q: use %s", kind, strings.Join(slices.Sorted(maps.Keys(faults)), ", "))
		}
	}
	return nil
}

// Break injects faults until ctx ends, and leaves the cluster healed. It fails if a node
// ends by itself or does not come back.
func (c *Cluster) Break(ctx context.Context, plan Plan, seed uint64, stacks []string, record *history.Writer) error {
	random := rand.New(rand.NewPCG(seed, 0))
	kinds := slices.Clone(plan.Faults)
	if len(kinds) == 0 {
		kinds = slices.Sorted(maps.Keys(faults))
	}
	for turn := 0; wait.For(ctx, chaos.Between(random, plan.Calm/2, plan.Calm*3/2)); turn++ {
		if turn%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		if err := c.crashed(); err != nil {
			return err
		}
		s := &strike{Cluster: c, ctx: ctx, random: rand.New(rand.NewPCG(random.Uint64(), 0)), record: record}
		s.hold = chaos.Between(s.random, plan.Hold/2, plan.Hold*3/2)
		s.aim(stacks)
		if err := faults[kinds[turn%len(kinds)]](s); err != nil {
			return fmt.Errorf("%s %s: %w", kinds[turn%len(kinds)], s.victim.Name, err)
		}
	}
	return c.crashed()
}

// aim picks the owner of one of the busier stacks, or any node if the cluster does not say.
func (s *strike) aim(stacks []string) {
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	status, _ := s.status(nodes[0], stacks[s.random.IntN(1+s.random.IntN(len(stacks)))])
	at := max(0, slices.IndexFunc(nodes, func(n *node) bool { return n.Name == status.Owner }))
	s.victim = nodes[at]
	s.others = slices.Delete(nodes, at, at+1)
}

func (s *strike) status(via *node, stack string) (client.Status, error) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	api := client.New(via.API, s.dev.Token)
	defer api.Close()
	return api.Status(ctx, stack)
}

func (s *strike) sleep() error {
	wait.For(s.ctx, s.hold)
	return nil
}

// during records a fault around do.
func (s *strike) during(kind history.Kind, note string, nodes []*node, do func() error) error {
	fault := history.Fault{Kind: kind, Note: note, Span: history.Span{Start: history.Now()}}
	for _, n := range nodes {
		fault.Nodes = append(fault.Nodes, n.Name)
	}
	err := do()
	fault.End = history.Now()
	s.record.Add(history.Entry{Fault: &fault})
	return err
}

// takeDown ends nodes, calls meanwhile, and returns once they have joined again.
func (s *strike) takeDown(kind history.Kind, meanwhile func() error, nodes ...*node) error {
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	err := s.during(kind, "", nodes, func() error {
		for _, n := range nodes {
			if kind == history.Restart {
				n.Stop(ctx)
			}
			n.Signal(syscall.SIGKILL)
		}
		for _, n := range nodes {
			<-n.Exited()
		}
		return errors.Join(meanwhile(), start(nodes))
	})
	return errors.Join(err, s.dev.Await(ctx, s.dev.Nodes...))
}

func (s *strike) killPart() error {
	program := chaos.Pick(s.random, []string{witness.Program, "postgres", "redis-server"})
	found := slices.DeleteFunc(family(s.victim.PID, func(process) {}), func(p process) bool { return p.name != program })
	if len(found) == 0 {
		return nil
	}
	return s.during(history.KillPart, program, []*node{s.victim}, func() error {
		_ = found[s.random.IntN(1+s.random.IntN(len(found)))].Kill() // it may have just ended
		return nil
	})
}

func (s *strike) pauseVictim() error {
	return s.during(history.Pause, "", []*node{s.victim}, func() error {
		defer s.victim.pause()()
		return s.sleep()
	})
}

// cut drops the traffic between two sides: for OneWay, in one of the directions.
func (s *strike) cut(kind history.Kind, side, rest []*node) error {
	outward, inward, note, named := true, true, "", side
	if kind == history.CutLink {
		named = slices.Concat(side, rest)
	} else if kind == history.OneWay && s.random.IntN(2) == 0 {
		inward, note = false, "unheard"
	} else if kind == history.OneWay {
		outward, note = false, "deaf"
	}
	each := func(change func(*netlink.Rule) error) (err error) {
		for _, a := range side {
			for _, b := range rest {
				if outward {
					err = errors.Join(err, change(blackhole(a.host, b.host)))
				}
				if inward {
					err = errors.Join(err, change(blackhole(b.host, a.host)))
				}
			}
		}
		return err
	}
	return s.during(kind, note, named, func() error { return errors.Join(each(netlink.RuleAdd), s.sleep(), each(netlink.RuleDel)) })
}
