package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewell/internal/engine/platform"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

// Share is what each machine adds to the fleet. Its tags make it flags.
type Share struct {
	Out       string         `required:"" type:"path" help:"Folder for this machine's record. It must outlast a loss of power."`
	Programs  string         `required:"" type:"existingdir" help:"Where 'tidelab apps' built the apps."`
	Witness   string         `required:"" type:"existingfile" help:"The test app, built from internal/lab/chaos/witness/server."`
	NodeCount int            `name:"nodes" default:"3" help:"Nodes on each machine."`
	NodesOn   map[string]int `placeholder:"HOST=N" help:"Machines with another number of nodes, and apps in proportion. Tell all machines."`
	Apps      int            `default:"400" help:"Apps that each machine registers and never starts."`
	Parallel  int            `default:"8" help:"How many of those it deploys at once."`
	Stacks    int            `default:"5" help:"Reference stacks for each node, which the storms wake."`
	Runtimes  []string       `default:"node,python" help:"Their apps, as in bench."`
	HeapMB    int            `default:"128" help:"Their heaps are half, once and twice this."`
	DBMB      int            `name:"db-mb" default:"25" help:"Their data in PostgreSQL."`
	CacheMB   int            `default:"12" help:"Their data in Redis."`
	Idle      time.Duration  `default:"11s" help:"How long they idle before each sleep."`
	Follow    time.Duration  `default:"6s" help:"How long requests follow each wake."`
	Rate      float64        `default:"16" help:"Requests a second to the busiest stack of the load that meets the faults."`
}

func (s Share) nodesOn(host string) int { return cmp.Or(s.NodesOn[host], s.NodeCount) }

// player is one machine's part in a run.
type player struct {
	*Fleet
	Share
	times    *Timetable
	api      *client.Client // of its first node
	part     *bench.Part
	progress io.Writer
	silent   silences

	mu     sync.Mutex // guards record, but not its Results
	record Record
}

// Play runs this machine's nodes until ctx ends, and meanwhile plays its part. If an earlier
// call left a record, the machine has lost its power: it starts its nodes, and joins in again from the audit.
func Play(ctx context.Context, opts Options, times *Timetable, share Share, progress io.Writer) error {
	if !slices.Contains(times.Machines, opts.Host) {
		return fmt.Errorf("--host %s: it is not among --machines", opts.Host)
	}
	if min(share.NodeCount, share.nodesOn(opts.Host), share.Parallel, share.Stacks, share.HeapMB, share.DBMB, share.CacheMB) < 1 || share.Apps < 0 {
		return errors.New("use 1 or more for --nodes, --parallel, --stacks and the sizes")
	}
	opts.NodeFlags = append(opts.NodeFlags, fmt.Sprint("--repair-after=", times.RepairAfter))
	f, err := New(opts)
	if err != nil {
		return err
	}
	defer f.Kill()
	f.index = slices.Index(times.Machines, opts.Host)
	if opts.Join == nil {
		for _, host := range times.Machines[:min(seedCount, len(times.Machines))] {
			f.opts.Join = append(f.opts.Join, f.addr(host, 0, 0))
		}
	}
	p := &player{Fleet: f, Share: share, times: times, progress: progress, api: client.New(f.addr(opts.Host, 0, 2), f.Token)}
	defer p.api.Close()
	resumed, err := p.openRecord()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", p.recordAddr(opts.Host))
	if err != nil {
		return fmt.Errorf("serve the record: %w", err)
	}
	defer listener.Close()
	go func() { _ = http.Serve(listener, http.HandlerFunc(p.serveRecord)) }()

	wait.For(ctx, time.Until(times.start()))
	if f.index < seedCount {
		if err := f.Grow(1); err != nil {
			return err
		}
	}
	wait.For(ctx, time.Until(times.start().Add(times.SeedsFirst)))
	if err := f.Grow(share.nodesOn(opts.Host)); err != nil {
		return err
	}
	p.part = bench.NewPart(p.benchConfig(), p.prefix(opts.Host)+"ref-", p.record.Results, progress)
	if resumed {
		p.count("machines that started again", 1)
		p.part.Adopt(p.record.Stacks)
		p.stage(ctx, "start again", times.loadEnd(), func(ctx context.Context) error {
			return awaitListings(ctx, &p.Cluster, 1, func(listed int) bool { return listed > 0 })
		})
		p.finish(ctx, func() {})
	} else {
		p.playAll(ctx)
	}
	p.update(func(r *Record) { r.Done = ctx.Err() == nil })
	fmt.Fprintln(progress, "done; the nodes run until this is interrupted")
	<-ctx.Done()
	return nil
}

func (p *player) openRecord() (resumed bool, err error) {
	if p.record, err = loadRecord(recordPath(p.Out, p.opts.Host)); !errors.Is(err, os.ErrNotExist) {
		return true, err
	}
	p.record = Record{Host: p.opts.Host, Machines: len(p.times.Machines), Counts: map[string]int{}, Results: &report.Report{Headline: stormSeries}}
	p.record.Planned.Stacks, p.record.Planned.Apps = p.nodesOn(p.opts.Host)*p.Stacks, p.Apps*p.nodesOn(p.opts.Host)/p.NodeCount
	p.record.Counts[fmt.Sprintf("machines with %d cores, of platform %08x", runtime.NumCPU(), platform.Here().Build>>32)] = 1
	return false, os.MkdirAll(p.Out, 0o755)
}

// prefix begins the names of a machine's apps and reference stacks.
func (p *player) prefix(host string) string {
	return fmt.Sprintf("m%d-", slices.Index(p.times.Machines, host))
}

func (p *player) benchConfig() bench.Config {
	config := bench.Config{
		API: p.Nodes[0].API, Token: p.Token, Dir: p.opts.Dir, Apps: p.Programs, Runtimes: p.Runtimes,
		HeapMB: p.HeapMB, DBMB: p.DBMB, CacheMB: p.CacheMB, Stacks: p.record.Planned.Stacks, HotWakes: p.Stacks + 1,
		Idle: p.Idle, Rest: time.Second, Window: p.times.Window, Follow: p.Follow, Rate: 4,
		Share: bench.Share{Homes: map[string]int{}},
	}
	for _, n := range p.Nodes {
		config.NodeDirs, config.Homes[n.Name] = append(config.NodeDirs, n.Dir), p.Stacks
	}
	return config
}

func (p *player) playAll(ctx context.Context) {
	t := p.times
	p.stage(ctx, "join", t.registered(), p.join)
	var loading sync.WaitGroup
	if ward := t.ward(p.opts.Host); ward != "" {
		loading.Go(func() { p.load(ctx, ward) })
	}
	p.stage(ctx, "make stacks", t.registered(), func(ctx context.Context) error {
		defer func() { p.count(stacksMade, len(p.part.Stacks())) }()
		return p.part.Make(ctx)
	})
	wait.For(ctx, time.Until(t.start().Add(t.Make)))
	p.stage(ctx, "register", t.registered(), p.register)
	var idling sync.WaitGroup
	idling.Go(func() { p.watchIdle(ctx) })
	for i := range t.Storms {
		p.blow(ctx, t.storm(i))
	}
	idling.Wait()
	var meeting sync.WaitGroup
	for _, f := range t.faults() {
		if slices.Contains(f.hosts, p.opts.Host) {
			meeting.Go(func() { p.meet(ctx, f) })
		}
	}
	if !t.hasLastStorm() {
		p.stage(ctx, lastSleepStage, t.loadEnd(), p.part.Sleep)
	} else if p.isVictim() {
		p.stage(ctx, lastSleepStage, t.peak(), func(ctx context.Context) error { return p.part.Cool(ctx, t.handOver()) })
		p.evictBefore(ctx, t.lastStorm())
	}
	meeting.Wait()
	p.finish(ctx, loading.Wait)
}

func (p *player) blow(ctx context.Context, storm bench.Storm) {
	p.stage(ctx, storm.Series, storm.Start.Add(p.times.Window+p.times.Lull), func(ctx context.Context) error {
		var watching sync.WaitGroup
		defer watching.Wait()
		watching.Go(func() { p.watch(ctx, storm) })
		if storm.Doom.SilentSince = p.silent.of; len(storm.Doom.Machines) > 0 {
			watching.Go(func() { p.checkVictims(ctx) })
		}
		return p.part.Blow(ctx, storm)
	})
}

// finish plays the last storm and the audits. The nodes of a machine that is lost run on, unheard.
func (p *player) finish(ctx context.Context, awaitLoad func()) {
	t, hosts := p.times, []string{p.opts.Host}
	if slices.Contains(t.Destroy, p.opts.Host) {
		return
	} else if t.losesStacks(p.opts.Host) {
		p.audit(ctx, hosts, nil, awaitLoad)
		return
	}
	if inherited := p.inherit(ctx); inherited != nil {
		if p.part.Adopt(inherited.Stacks); slices.Contains(t.Destroy, inherited.Host) {
			hosts = append(hosts, inherited.Host)
		}
	}
	if t.hasLastStorm() {
		p.blow(ctx, t.lastStorm())
		p.part.Revive(ctx, "afterwards, to the stacks whose home had failed, all at once", t.lastStorm().Doom)
	}
	wait.For(ctx, time.Until(t.loadEnd().Add(-t.Lull/2))) // for other machines' last wakes
	p.stage(ctx, "sleep before the audit", t.loadEnd().Add(t.Audit/2), p.part.Sleep)
	p.audit(ctx, hosts, p.part.Stacks(), awaitLoad)
}

// join waits for every node, and after its time only for most: some machine of a thousand never starts.
func (p *player) join(ctx context.Context) error {
	all, late := 0, p.times.start().Add(p.times.JoinFor)
	for _, host := range p.times.Machines {
		all += p.nodesOn(host)
	}
	err := awaitListings(ctx, &p.Cluster, all, func(listed int) bool { return listed >= all || time.Now().After(late) && 10*listed >= 9*all })
	if err == nil && time.Now().After(late) {
		nodes, _ := p.api.Nodes(ctx, client.NodeQuery{State: "up"})
		return fmt.Errorf("%d of %d nodes are listed, after more than %v", len(nodes), all, p.times.JoinFor)
	}
	return err
}

func (p *player) register(ctx context.Context) error {
	apps := Apps{Prefix: p.prefix(p.opts.Host), Folder: filepath.Join(p.Programs, "node"), Command: "node server.js", Parallel: p.Parallel, AtHome: true}
	made, repeats, err := Register(ctx, &p.Cluster, apps, 0, p.record.Planned.Apps, p.progress)
	p.count(appsMade, int(made))
	p.count("deploys repeated", int(repeats))
	return err
}

// stage runs one step until its time is up, and records how it went. No failure ends the run.
func (p *player) stage(ctx context.Context, name string, end time.Time, do func(context.Context) error) {
	if ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	stage, before := Stage{Name: name, Began: time.Now()}, machine.Measure(os.Getpid())
	if err := do(ctx); err != nil {
		stage.Error = fmt.Sprintf("%.600s", err)
	}
	stage.Ended = time.Now()
	p.record.Results.AddFigure(name+": the driver's CPU", "s", machine.Measure(os.Getpid()).Minus(before).CPU.Seconds())
	fmt.Fprintf(p.progress, "%s: %s took %.1fs %s\n", stage.Ended.Format(time.TimeOnly), name, stage.Ended.Sub(stage.Began).Seconds(), stage.Error)
	p.update(func(r *Record) { r.Stages = append(r.Stages, stage) })
}

func (p *player) count(name string, more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.Counts[name] += more
}

// update changes the record and saves it.
func (p *player) update(change func(*Record)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if stacks := p.part.Stacks(); stacks != nil {
		p.record.Stacks = stacks
	}
	if change(&p.record); p.record.Done {
		p.record.Stacks = nil
	}
	if err := p.record.save(p.Out); err != nil {
		fmt.Fprintln(p.progress, "save the record:", err)
	}
}
