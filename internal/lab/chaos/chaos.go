// Package chaos drives a cluster as its users and operators would, and records all
// that they send and get. Package check judges the record, and package local supplies
// a cluster on one machine and breaks it.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

// Options describes the load.
type Options struct {
	Seed        uint64        `default:"1" help:"Fixes the load's shape and the faults, though not their interleaving."`
	Duration    time.Duration `default:"2m" help:"How long the load lasts. Ctrl-C ends it early, and the run is still checked."`
	StartAt     time.Time     `placeholder:"RFC3339" help:"Deploy now, but begin the load at this time."`
	Stacks      int           `default:"8" help:"How many stacks to deploy."`
	Resting     int           `default:"6" help:"How many more to deploy that are seldom visited, so that faults find them asleep."`
	Rate        float64       `default:"200" help:"Requests a second for the busiest stack. The nth gets an nth of that, in bursts."`
	Idle        time.Duration `default:"1s" help:"The stacks' idle time."`
	App         string        `type:"existingfile" help:"The test app, built from internal/lab/chaos/witness/server. Default: build it."`
	AuditWait   time.Duration `default:"2m" help:"How long a stack may take to answer once all is healed."`
	Outbound    string        `placeholder:"ADDR" help:"An address of this machine for the apps to connect to, which the nodes must allow. A local run supplies one."`
	FillEvery   time.Duration `default:"20s" help:"How often the last of the stacks fills both its volumes to their quota. 0: never."`
	ChoresEvery time.Duration `default:"10s" help:"How often to take a backup, run a command, and give a name and a domain to another app. 0: never."`
	HeapMB      int           `name:"heap-mb" help:"More stamped memory for each app, beside its 16 MB."`
	DBMB        int           `name:"db-mb" help:"The size of one more table in each database, of which every read verifies a row."`
	NoDrains    bool          `help:"Drain no nodes. With fewer than four, none is drained anyway."`
	// Varied is off because it adds four apps, which short runs have no time for. Turn it on for long ones: see journal/runs/mid-round-check.md.
	Varied bool `help:"Add slow requests, uploads, long WebSockets, three stacks with jobs, and a static site."`
	// RewindEvery is off so that a seed's load stays what it was. Turn it on to check points: see journal/design/points.md.
	RewindEvery time.Duration `help:"About how often to mark and rewind one more app, which is written to meanwhile. 0: never."`
	// Forks is off for the same reason. Turn it on to check that forks and parents stay apart: see journal/design/forks-of-apps.md.
	Forks bool `help:"Fork that app too, and write to both."`
	// Durable is off because apps get a plain cache by default. Turn it on to check queues: see journal/design/durable-cache.md.
	Durable bool `name:"durable-redis" help:"Give each stack a durable cache, which no fault may empty."`
	// Also is empty so that a seed's load stays what it was. Give all of them to a long run: see journal/design/checker-kinds.md.
	Also []Extra `enum:"transactions,backups,cuts,domains,marks,restores,accounts,bills,audits,recoveries,sequences" placeholder:"LOAD" help:"More loads: transactions, backups, cuts, domains, marks, restores, accounts, bills, audits, recoveries, sequences."`
}

// Extra is a load that a run has only if asked.
type Extra string

// The extra loads.
const (
	Transactions Extra = "transactions" // in the busiest stack's cache
	Backups      Extra = "backups"      // of the app that is rewound, at any moment
	Cuts         Extra = "cuts"         // verbs are cut short, and then repeated
	Domains      Extra = "domains"      // are taken over the moment that they are free
	Marks        Extra = "marks"        // are sought in the history
	Bills        Extra = "bills"        // of one more app are read
	Restores     Extra = "restores"     // of the app that is rewound, from the nodes' archive
	Accounts     Extra = "accounts"     // take turns with one name, and are suspended
	Audits       Extra = "audits"       // of an account whose app comes and goes are read, with its bills
	Recoveries   Extra = "recoveries"   // are ordered, though no quorum is lost for good
	Sequences    Extra = "sequences"    // are made, altered and used in the busiest stack, and in the app that is rewound
)

func (o Options) has(extra Extra) bool { return slices.Contains(o.Also, extra) }

// Check reports a load that would be left out for lack of another.
func (o Options) Check() error {
	if o.RewindEvery == 0 && (o.Forks || o.has(Backups) || o.has(Marks) || o.has(Restores)) {
		return errors.New("forks, backups, marks and restores are of the app that is rewound: give --rewind-every")
	}
	if o.ChoresEvery == 0 && o.has(Domains) {
		return errors.New("domains change hands among the chores: leave out --chores-every 0")
	}
	return nil
}

// Node is where clients reach one node.
type Node struct{ Name, HTTP, API string }

// Cluster is the cluster under test.
type Cluster struct {
	Nodes         []Node
	Token, Domain string
	// Homes are the nodes that the stacks begin on, in turn. Default: all.
	Homes []Node
}

// Load is what a source of faults may ask of the clients.
type Load interface {
	// Stacks names them all.
	Stacks() []string
	// Busy names the stacks that seldom rest, the busiest first.
	Busy() []string
	// Drain empties a node and lets it fill again, unless the run drains none.
	Drain(ctx context.Context, node string)
	// LetFill waits for a fill of the volumes, if a long run of them has been cut off.
	LetFill(ctx context.Context)
	// Press calls a stack without a rest until ctx ends, and Flood does so far more often than its app can answer.
	Press(ctx context.Context, random *rand.Rand, stack string)
	Flood(ctx context.Context, random *rand.Rand, stack string)
	// Transact sends one transaction of about that size to a stack's cache.
	Transact(random *rand.Rand, stack string, padBytes int) (acknowledged bool)
}

// driver is all the clients of one run.
type driver struct {
	opts             Options
	nodes            []*entrance
	domain           string
	stacks           []*stack
	busy             []*stack // all but the resting ones, which get no sessions, sleeps, deploys or schedules
	resting, working []*stack
	site             *stack   // nil unless the load is varied; it is none of the stacks
	names            []string // of the stacks
	code             *client.Code
	record           *history.Writer
	web              *http.Client
	lastID           atomic.Int64
	rewinder         *rewinder // may be nil
	audited          customer
	customers        []customer
	// copies maps a request's ID to the call that its outbound copy will complete.
	copies sync.Map
	// missedFills counts the fills since the last that was answered.
	missedFills atomic.Int64
	// draining is held from a drain to its undoing.
	draining sync.Mutex
}

func (d *driver) Stacks() []string { return d.names }

func (d *driver) Busy() []string { return d.names[:len(d.busy)] }

func (d *driver) stack(name string) *stack { return d.stacks[slices.Index(d.names, name)] }

func (d *driver) drains() bool { return len(d.nodes) > 3 && !d.opts.NoDrains }

type entrance struct {
	Node
	api *client.Client
}

type stack struct {
	name   string
	rank   int          // 0 is the busiest
	writes atomic.Int64 // sent so far
	logged map[witness.Arrival]bool
}

// Run deploys the stacks, loads them while disturb runs, and then audits them. The load
// ends early if disturb fails. The context of disturb ends with the load.
func Run(ctx context.Context, cluster Cluster, opts Options, record *history.Writer, disturb func(context.Context, Load) error) error {
	logging.Disable() // failures go into the record
	d, err := prepare(ctx, cluster, opts, record)
	if err != nil {
		return err
	}
	if opts.Outbound != "" {
		listener, err := net.Listen("tcp", opts.Outbound)
		if err != nil {
			return fmt.Errorf("listen for the apps' connections: %w", err)
		}
		defer listener.Close()
		go d.receiveCopies(listener)
	}
	wait.For(ctx, time.Until(opts.StartAt))
	loading, cancel := context.WithTimeout(ctx, opts.Duration)
	defer cancel()
	both, loading := errgroup.WithContext(loading)
	both.Go(func() error { return disturb(loading, d) })
	d.drive(loading)
	return errors.Join(both.Wait(), d.auditAll(context.WithoutCancel(ctx)))
}

// prepare deploys the stacks, under names that depend on the seed.
func prepare(ctx context.Context, cluster Cluster, opts Options, record *history.Writer) (*driver, error) {
	if opts.Stacks < 1 || opts.Resting < 0 || opts.Rate <= 0 || len(cluster.Nodes) == 0 {
		return nil, errors.New("there is nothing to drive: give at least one node and one stack, and a rate above zero")
	}
	if err := opts.Check(); err != nil {
		return nil, err
	}
	d := &driver{opts: opts, domain: cluster.Domain, record: record, web: newWebClient()}
	for _, n := range cluster.Nodes {
		d.nodes = append(d.nodes, &entrance{n, client.New(n.API, cluster.Token)})
	}
	bundle, err := d.nodes[0].upload(ctx, func(dir string) error { return d.writeApp(ctx, filepath.Join(dir, witness.Program)) })
	if err != nil {
		return nil, err
	}
	program := "./" + witness.Program
	d.code = &client.Code{Bundle: bundle, Web: []string{program}, Migrate: []string{program, "migrate"}}
	homes := cluster.Homes
	if len(homes) == 0 {
		homes = cluster.Nodes
	}
	header := history.Header{Version: history.Version, Seed: opts.Seed, DurableCaches: opts.Durable}
	deploys, ctx := errgroup.WithContext(ctx)
	visited := opts.Stacks + opts.Resting
	count := visited
	if opts.Varied {
		count, d.site = visited+workingStacks, &stack{name: fmt.Sprintf("chaos-%d-site", opts.Seed)}
		deploys.Go(func() error { return d.publish(ctx, d.nodes[0]) })
	}
	for rank := range count {
		s := &stack{name: fmt.Sprintf("chaos-%d-%d", opts.Seed, rank), rank: rank, logged: map[witness.Arrival]bool{}}
		d.stacks, d.names = append(d.stacks, s), append(d.names, s.name)
		change := client.Change{Code: d.code, Idle: &opts.Idle, Home: homes[(opts.Seed+uint64(rank))%uint64(len(homes))].Name}
		if rank%4 == 3 && rank < opts.Stacks {
			// It stays awake through some of its rests, in which a booted part's memory is sampled.
			change.Idle = new(3 * opts.Idle)
		}
		if rank%2 == 1 && rank < opts.Stacks {
			change.Schedules = &[]app.Schedule{{Cron: "* * * * *", Path: witness.SchedulePath}}
			header.Scheduled = append(header.Scheduled, s.name)
		}
		if rank == opts.Stacks-1 && opts.FillEvery > 0 {
			change.DiskBytes = new(int64(filledDiskBytes))
		}
		if opts.Durable {
			change.Redis = new(app.RedisDurable)
		}
		deploys.Go(func() error {
			if _, err := d.nodes[0].api.Status(ctx, s.name); err == nil {
				return fmt.Errorf("%s exists already: give another --seed", s.name)
			}
			return d.deploy(ctx, d.nodes[0], s, change)
		})
	}
	if opts.RewindEvery > 0 {
		deploys.Go(func() (err error) {
			d.rewinder, err = d.newRewinder(ctx)
			return err
		})
	}
	if opts.has(Audits) {
		deploys.Go(func() (err error) {
			d.audited, err = d.newCustomer(ctx, "c")
			return err
		})
	}
	if opts.has(Accounts) {
		deploys.Go(func() error { return d.signUp(ctx) })
	}
	d.busy, d.resting, d.working = d.stacks[:opts.Stacks], d.stacks[opts.Stacks:visited], d.stacks[visited:]
	header.Stacks, header.Working = d.names, d.names[visited:]
	record.Add(history.Entry{Header: &header})
	return d, deploys.Wait()
}

// upload sends the node a folder that fill has filled.
func (e *entrance) upload(ctx context.Context, fill func(dir string) error) (bundle string, err error) {
	dir, err := os.MkdirTemp("", "tidelab-chaos")
	if err != nil {
		return "", fmt.Errorf("make the test app's folder: %w", err)
	}
	defer os.RemoveAll(dir)
	if err := fill(dir); err != nil {
		return "", err
	}
	return e.api.UploadFolder(ctx, dir, nil, nil)
}

func (d *driver) writeApp(ctx context.Context, path string) error {
	if d.opts.App == "" {
		return witness.Build(ctx, path)
	}
	program, err := os.ReadFile(d.opts.App)
	if err != nil {
		return err
	}
	return os.WriteFile(path, program, 0o755)
}

func (d *driver) deploy(ctx context.Context, via *entrance, s *stack, change client.Change) error {
	order, deploy := d.newDeploy(via, s, change)
	return d.order(order, func() error { return deploy(ctx) })
}

func (d *driver) newDeploy(via *entrance, s *stack, change client.Change) (*history.Order, func(context.Context) error) {
	release := strconv.FormatInt(d.lastID.Add(1), 10)
	change.SetEnv = map[string]string{
		witness.ReleaseVariable: release, witness.HeapVariable: strconv.Itoa(d.opts.HeapMB), witness.DBVariable: strconv.Itoa(d.opts.DBMB),
	}
	return &history.Order{Verb: history.Deploy, Target: s.name, Release: release, Via: via.Name}, func(ctx context.Context) error {
		_, err := via.api.Deploy(ctx, s.name, change, io.Discard)
		return err
	}
}

// drive sends load until ctx ends, and returns once every call has ended too.
func (d *driver) drive(ctx context.Context) {
	var clients sync.WaitGroup
	stream := uint64(0)
	start := func(client func(*rand.Rand)) {
		stream++
		random := rand.New(rand.NewPCG(d.opts.Seed, stream))
		clients.Go(func() { client(random) })
	}
	for _, s := range d.busy {
		start(func(random *rand.Rand) { d.visit(ctx, random, s, 0, 4*time.Second) })
		start(func(random *rand.Rand) { d.openSessions(ctx, random, s) })
		start(func(random *rand.Rand) { d.followLog(ctx, random, s) })
	}
	start(func(random *rand.Rand) { d.orderSleeps(ctx, random) })
	start(func(random *rand.Rand) { d.orderDeploys(ctx, random) })
	if d.opts.FillEvery > 0 {
		start(func(random *rand.Rand) { d.fillVolumes(ctx, random, d.busy[len(d.busy)-1]) })
	}
	if d.drains() {
		start(func(random *rand.Rand) { d.orderDrains(ctx, random) })
	}
	for _, s := range d.resting {
		start(func(random *rand.Rand) { d.visit(ctx, random, s, 8*time.Second, 30*time.Second) })
		start(func(random *rand.Rand) { d.followLog(ctx, random, s) })
	}
	// Half of the resting stacks stay where they are, so that faults also find some that nothing has touched.
	movable := d.stacks[:len(d.busy)+d.opts.Resting/2]
	start(func(random *rand.Rand) { d.orderMoves(ctx, random, movable) })
	if d.opts.ChoresEvery > 0 {
		start(func(random *rand.Rand) { d.orderBackups(ctx, random) })
		start(func(random *rand.Rand) { d.orderCommands(ctx, random) })
		start(func(random *rand.Rand) { d.passNames(ctx, random) })
	}
	if d.rewinder != nil {
		start(func(random *rand.Rand) { d.rewinder.run(ctx, random) })
	}
	if d.opts.Varied {
		for _, s := range d.busy {
			start(func(random *rand.Rand) { d.linger(ctx, random, s) })
		}
		for _, s := range d.working {
			start(func(random *rand.Rand) { d.giveJobs(ctx, random, s) })
		}
		start(func(random *rand.Rand) { d.press(ctx, random, d.site, 25*time.Millisecond, witness.Page) })
		start(func(random *rand.Rand) {
			repeat(ctx, random, 20*time.Second, func(ctx context.Context) { _ = d.publish(ctx, Pick(random, d.nodes)) })
		})
	}
	if d.opts.has(Transactions) {
		start(func(random *rand.Rand) { d.keepTransacting(ctx, random) })
	}
	if d.opts.has(Backups) {
		start(func(random *rand.Rand) { d.rewinder.takeBackups(ctx, random) })
	}
	if d.opts.has(Accounts) {
		start(func(random *rand.Rand) { d.passOwners(ctx, random) })
	}
	if d.opts.has(Bills) {
		start(func(random *rand.Rand) { d.readBills(ctx, random) })
	}
	if d.opts.has(Audits) {
		start(func(random *rand.Rand) { d.comeAndGo(ctx, random) })
	}
	if d.opts.has(Recoveries) {
		start(func(random *rand.Rand) { d.orderRecoveries(ctx, random) })
	}
	if d.opts.has(Sequences) {
		start(func(random *rand.Rand) { d.keepDrawing(ctx, random, d.drawFromBusiest) })
		if d.rewinder != nil {
			start(func(random *rand.Rand) { d.keepDrawing(ctx, random, d.rewinder.draw) })
		}
	}
	clients.Wait()
}

// Pick draws one item.
func Pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// Between draws a time from least up to most.
func Between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Float64()*float64(most-least))
}
