package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// Plan says how the cluster is broken: one fault after another, and each kind once before any comes again.
type Plan struct {
	Faults    []string      `placeholder:"KIND" help:"Only these: kill, kill-all, kill-part, restart, pause, partition, split, one-way, cut-link, wipe, rollback, full-disk, short-disk, slow-disk, stall-disk, slow-drain, power-loss, power-loss-all, bad-sectors, drain-kill, drain-restart, pause-in-sleep, kill-in-sleep, kill-in-draft, kill-draft-taker, kill-in-transaction, overload, restart-next, reboot, kill-in-reboot, reboot-beside-dead, reboot-after-death, roll, new-key, demote, zone-loss, zone-restart."`
	IOPS      []int         `name:"iops" default:"10,200" help:"The caps from which a slow disk draws one, beside 10 MiB/s."`
	Hold      time.Duration `default:"12s" help:"About how long a fault lasts."`
	Calm      time.Duration `default:"12s" help:"About how long the cluster is left alone between faults."`
	Overlap   float64       `placeholder:"SHARE" help:"The share of lasting faults, from 0 to 1, during which a second strikes another node."`
	KeepMarks bool          `help:"Let a node keep what it has in /dev/shm through a power loss or a reboot, as if only it and its disk had failed."`
}

// healPatience bounds the wait for a node to rejoin, and for its replicas to be replaced.
const healPatience = 2 * time.Minute

// strike is one fault in progress.
type strike struct {
	*Cluster
	ctx    context.Context // ends the hold early
	plan   Plan
	load   chaos.Load
	random *rand.Rand
	hold   time.Duration
	// victim is one node, often the owner of a stack, and others the rest in random order.
	victim *node
	others []*node
	record *history.Writer
	// second, if set, strikes while this fault is held.
	second func() error
	// depth is 1 in such a second fault.
	depth int
	// sudden leaves no time to ask which stacks the fault spares.
	sudden bool
	// besideVoter is a reboot while a node is away that may still have its votes, and is then waited for.
	besideVoter bool
}

var faults = map[string]func(*strike) error{
	"kill":      (*strike).killVictim,
	"kill-all":  func(s *strike) error { return s.takeDown(history.Kill, func() error { return nil }, s.nodes...) },
	"kill-part": (*strike).killPart,
	"restart":   (*strike).restart,
	"pause":     (*strike).pauseVictim,
	"partition": (*strike).partition,
	"split":     func(s *strike) error { return s.cut(history.Partition, []*node{s.victim, s.others[0]}, s.others[1:]) },
	"one-way":   func(s *strike) error { return s.cut(history.OneWay, []*node{s.victim}, s.others) },
	"cut-link":  func(s *strike) error { return s.cut(history.CutLink, []*node{s.victim}, s.others[:1]) },
	"wipe":      (*strike).wipe,
	"rollback":  (*strike).rollBack,

	"bad-sectors":    (*strike).spoilSectors,
	"drain-restart":  (*strike).drainAndRestart,
	"drain-kill":     (*strike).drainAndKill,
	"full-disk":      func(s *strike) error { return s.fillDisk(history.FullDisk, 0) },
	"short-disk":     func(s *strike) error { return s.fillDisk(history.ShortDisk, shortDiskBytes) },
	"slow-disk":      func(s *strike) error { return s.slowDisk(s.sleep) },
	"stall-disk":     (*strike).stallDisk,
	"slow-drain":     (*strike).slowDrain,
	"power-loss":     func(s *strike) error { return s.cutPower(s.sleep, s.victim) },
	"power-loss-all": func(s *strike) error { return s.cutPower(func() error { return nil }, s.nodes...) },

	"pause-in-sleep": (*strike).pauseInSleep,
	"kill-in-sleep":  (*strike).killInSleep,
	"overload":       (*strike).overload,
	"restart-next":   (*strike).restartNext,
	"reboot":         (*strike).reboot,
	"zone-loss":      func(s *strike) error { s.second = nil; return s.cutPower(s.sleep, s.zone()...) },
	"zone-restart":   func(s *strike) error { return s.takeDown(history.Restart, func() error { return nil }, s.zone()...) },

	"kill-in-draft":       (*strike).killInDraft,
	"kill-draft-taker":    (*strike).killTakerOfDraft,
	"kill-in-transaction": (*strike).killInTransaction,
	"kill-in-reboot":      (*strike).killInReboot,
	"reboot-beside-dead":  (*strike).rebootBesideDead,
	"reboot-after-death":  (*strike).rebootAfterDeath,
	"roll":                (*strike).rollReboots,
	"new-key":             (*strike).changeKey,
	"demote":              (*strike).demote,
}

// needZones are the faults that a cluster with fewer than three zones cannot have.
var needZones = []string{"zone-loss", "zone-restart"}

// needDisks are the faults that plain folders cannot have.
var needDisks = []string{"full-disk", "short-disk", "slow-disk", "stall-disk", "slow-drain", "power-loss", "power-loss-all", "zone-loss"}

func (p Plan) kinds(cluster Options) []string {
	if len(p.Faults) > 0 {
		return slices.Clone(p.Faults)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(kind string) bool { return cluster.allows(kind) != nil })
}

func (o Options) allows(kind string) error {
	if o.DiskGiB == 0 && slices.Contains(needDisks, kind) {
		return fmt.Errorf("%s needs a disk for each node: leave out --disk-gib 0", kind)
	}
	if o.Zones < 3 && slices.Contains(needZones, kind) {
		return fmt.Errorf("%s needs zones: give --zones 3", kind)
	}
	if kind == "reboot-beside-dead" && (o.Nodes < 5 || o.UpgradeFrom != "") {
		return fmt.Errorf("%s needs five nodes of this release", kind)
	}
	if (kind == "roll" || kind == "new-key") && o.UpgradeFrom != "" {
		return fmt.Errorf("%s needs nodes of this release", kind)
	}
	if kind == "demote" && !slices.ContainsFunc(o.NodeFlag, func(flag string) bool { return strings.HasPrefix(flag, "--demote-after") }) {
		return fmt.Errorf("%s needs a short delay: give --node-flag=--demote-after=1s", kind)
	}
	return nil
}

// Check reports a kind of fault that does not exist, or that the cluster cannot have.
func (p Plan) Check(cluster Options) error {
	if len(p.IOPS) == 0 || slices.Min(p.IOPS) < 2 {
		return fmt.Errorf("bad --iops %v: use 2 or more", p.IOPS)
	}
	if p.Overlap < 0 || p.Overlap > 1 {
		return fmt.Errorf("bad --overlap %v: use 0 to 1", p.Overlap)
	}
	for _, kind := range p.Faults {
		if faults[kind] == nil {
			return fmt.Errorf("unknown fault %q: use %s", kind, strings.Join(slices.Sorted(maps.Keys(faults)), ", "))
		}
		if err := cluster.allows(kind); err != nil {
			return err
		}
	}
	return nil
}

// Break injects faults until ctx ends, and leaves the cluster healed. It fails if a node
// ends by itself or does not come back.
func (c *Cluster) Break(ctx context.Context, plan Plan, seed uint64, load chaos.Load, record *history.Writer) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.keepEvicting(ctx, &background)
	heldSince := map[openImage]history.Time{}
	random := rand.New(rand.NewPCG(seed, 0))
	kinds := plan.kinds(c.opts)
	for turn := 0; wait.For(ctx, chaos.Between(random, plan.Calm/2, plan.Calm*3/2)); turn++ {
		if turn%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		if err := c.crashed(); err != nil {
			return err
		}
		s := &strike{Cluster: c, ctx: ctx, plan: plan, load: load, random: rand.New(rand.NewPCG(random.Uint64(), 0)), record: record}
		s.hold = chaos.Between(s.random, plan.Hold/2, plan.Hold*3/2)
		s.noteHeldImages(heldSince)
		s.aim(load.Busy())
		if plan.Overlap > 0 && s.random.Float64() < plan.Overlap {
			s.addSecond(kinds)
		}
		if err := s.rejoin(faults[kinds[turn%len(kinds)]](s)); err != nil {
			return fmt.Errorf("%s %s: %w", kinds[turn%len(kinds)], s.victim.Name, err)
		}
		load.LetFill(ctx)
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

// addSecond draws one of the kinds, among those that strike one node and lose no disk.
func (s *strike) addSecond(kinds []string) {
	single := []string{"kill", "kill-part", "pause", "partition", "one-way", "cut-link", "slow-disk", "power-loss"}
	single = slices.DeleteFunc(single, func(kind string) bool { return !slices.Contains(kinds, kind) })
	if len(single) == 0 {
		return
	}
	second, last := *s, len(s.others)-1
	second.victim, second.others, second.depth = s.others[last], append(slices.Clone(s.others[:last]), s.victim), 1
	second.hold = chaos.Between(s.random, s.hold/4, s.hold/2)
	strike := faults[chaos.Pick(s.random, single)]
	s.second = func() error { return strike(&second) }
}

// sleep holds the fault.
func (s *strike) sleep() (err error) {
	until := time.Now().Add(s.hold)
	if s.second != nil && wait.For(s.ctx, chaos.Between(s.random, 0, s.hold/2)) {
		err = s.second()
	}
	wait.For(s.ctx, time.Until(until))
	return err
}

// during records a fault around do.
func (s *strike) during(kind history.Kind, note string, nodes []*node, do func() error) error {
	spared := s.spared(nodes, s.load.Stacks())
	fault := history.Fault{Kind: kind, Note: note, Span: history.Span{Start: history.Now()}, Rebooted: (kind == history.PowerLoss || s.besideVoter) && !s.plan.KeepMarks}
	for _, n := range nodes {
		fault.Nodes = append(fault.Nodes, n.Name)
	}
	if !slices.ContainsFunc(nodes, func(n *node) bool { return n.zone != nodes[0].zone }) {
		fault.Zone = nodes[0].zone
	}
	err := do()
	if fault.End = history.Now(); s.depth == 0 && fault.Stops(nodes[0].Name) {
		err = s.rejoin(err)
		fault.Rejoined = history.Now()
	}
	fault.Spared = s.spared(nodes, spared)
	s.record.Add(history.Entry{Fault: &fault})
	return err
}

// spared returns those of the stacks that another node knows to have no replica on the struck ones.
func (s *strike) spared(struck []*node, stacks []string) []string {
	via := slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(struck, n) })
	if via < 0 || s.sudden || s.second != nil || s.depth > 0 { // that node may be struck too
		return nil
	}
	return slices.DeleteFunc(slices.Clone(stacks), func(stack string) bool {
		status, err := s.status(s.nodes[via], stack)
		return err != nil || slices.ContainsFunc(struck, func(n *node) bool { return slices.Contains(status.Replicas, n.Name) })
	})
}

// takeDown ends nodes, calls meanwhile, and starts them again.
func (s *strike) takeDown(kind history.Kind, meanwhile func() error, nodes ...*node) error {
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	return s.during(kind, "", nodes, func() error {
		var stops sync.WaitGroup
		for _, n := range nodes {
			if kind == history.Restart {
				stops.Go(func() { n.Stop(ctx) })
			} else {
				n.Signal(syscall.SIGKILL)
			}
		}
		stops.Wait()
		for _, n := range nodes {
			<-n.Exited()
		}
		return errors.Join(meanwhile(), start(nodes))
	})
}

// rejoin waits until all nodes know each other again, unless bringing them back has failed.
func (s *strike) rejoin(failure error) error {
	if failure != nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), healPatience)
	defer cancel()
	return s.dev.Await(ctx, s.dev.Nodes...)
}

// drainAndKill ends a node while replicas that a drain has moved are still new.
func (s *strike) drainAndKill() error {
	s.load.Drain(s.ctx, s.others[0].Name)
	if !wait.For(s.ctx, chaos.Between(s.random, 0, s.hold)) {
		return nil
	}
	return s.takeDown(history.Kill, s.sleep, s.victim)
}

// drainAndRestart restarts a node in good order while stacks are being handed to it.
func (s *strike) drainAndRestart() error {
	var drain sync.WaitGroup
	defer drain.Wait()
	drain.Go(func() { s.load.Drain(s.ctx, s.others[0].Name) })
	if !wait.For(s.ctx, chaos.Between(s.random, 0, time.Second)) {
		return nil
	}
	return s.restart()
}

func (s *strike) restart() error {
	return s.takeDown(history.Restart, func() error { return nil }, s.victim)
}

// overload excuses nothing but that stack's refusals, so the record has it as an order.
func (s *strike) overload() error {
	ctx, cancel := context.WithTimeout(s.ctx, s.hold)
	defer cancel()
	s.load.Flood(ctx, s.random, chaos.Pick(s.random, s.load.Busy()))
	return nil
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

func (s *strike) killVictim() error { return s.takeDown(history.Kill, s.sleep, s.victim) }

func (s *strike) partition() error { return s.cut(history.Partition, []*node{s.victim}, s.others) }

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
		if outward {
			err = s.eachRoute(change, side, rest)
		}
		if inward {
			err = errors.Join(err, s.eachRoute(change, rest, side))
		}
		return err
	}
	return s.during(kind, note, named, func() error { return errors.Join(each(netlink.RuleAdd), s.sleep(), each(netlink.RuleDel)) })
}

// eachRoute adds or deletes the rules that drop what some nodes send to others.
func (s *strike) eachRoute(change func(*netlink.Rule) error, from, to []*node) (err error) {
	for _, a := range from {
		for _, b := range to {
			rule := blackhole(a.host, b.host)
			rule.Priority = 1 + s.depth // two faults may cut the same route
			err = errors.Join(err, change(rule))
		}
	}
	return err
}
