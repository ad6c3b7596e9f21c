package host

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host/applog"
	"tidewell/internal/host/service"
)

// webPorts is how many ports the versions of an app take turns on.
const webPorts = 500

// Instance is one stack on this machine for one epoch.
//
// Each part is in one of four conditions: in its image, stopped, starting, or running.
// Only a start makes a part run, and none begins while the instance is frozen.
type Instance struct {
	host *Host
	spec Spec
	log  *applog.Log

	uid        int
	releaseUID func()

	ctx      context.Context // ends at Kill
	cancel   context.CancelCauseFunc
	work     sync.WaitGroup // all that Kill waits for; see spawn
	killOnce sync.Once
	leavesBy atomic.Pointer[time.Time] // when the stack last had to be ready to leave

	networkMu sync.Mutex
	opened    *network // made on first use

	// sleepMu is held by Freeze, Save and Thaw. It comes before mu.
	sleepMu   sync.Mutex
	staging   staging
	trialTurn chan struct{} // holds a token while a backup is tried

	mu          sync.Mutex
	parts       map[app.Part]*part
	release     app.Release
	bundleDir   string
	folderTrial *folderTrial
	furnishing  chan struct{} // see lockFolders
	cache       cacheMode
	fitting     chan struct{}         // holds a token during fitCache
	processes   map[*process]struct{} // the parts', and every other that has a sandbox
	webStarts   int
	guests      map[*guest]struct{} // which rule out a freeze
	refusals    map[*error]struct{} // why no guest is admitted, for each caller of EndGuests
	thawed      chan struct{}       // not nil while frozen; closed by Thaw
	traffic     traffic
	wishes      wishes // as NextWake last found them
}

// part is guarded by Instance.mu.
type part struct {
	sealed  SealedPart // its Image is zero once the part has run
	ahead   *rebuild   // begun before anything asked
	start   *start
	running *process
	last    *process // the latest to run
	status  PartStatus
	backOff backOff
	// heldKeys, unless nil, is what a restart has left for the next start, which takes it over.
	heldKeys *os.File
	// predecessor, unless nil, is closed once an old version has freed a port that the next boot needs.
	predecessor <-chan struct{}
	// workersBegan is when a boot's workers were let start, which may be long after it was ready.
	workersBegan time.Time
}

// Start makes the instance of a stack for one epoch. It does not block, and
// nothing runs until Ensure.
func (h *Host) Start(spec Spec) (*Instance, error) {
	if spec.ID == "" || spec.Volume == nil || spec.Spend == nil || spec.Gate == nil {
		return nil, fmt.Errorf("start stack %q: the spec needs ID, Volume, Spend and Gate", spec.ID)
	}
	in := &Instance{
		host:       h,
		spec:       spec,
		trialTurn:  make(chan struct{}, 1),
		log:        h.logs.Open(spec.ID),
		parts:      map[app.Part]*part{},
		release:    spec.Release,
		bundleDir:  spec.BundleDir,
		furnishing: make(chan struct{}, 1),
		cache:      cacheMode{durable: spec.DurableCache},
		fitting:    make(chan struct{}, 1),
		processes:  map[*process]struct{}{},
		guests:     map[*guest]struct{}{},
		refusals:   map[*error]struct{}{},
	}
	in.ctx, in.cancel = context.WithCancelCause(context.Background())
	in.uid, in.releaseUID = h.uids.lease(spec.ID)

	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range app.Parts {
		sealed := spec.Sealed.Parts[name]
		if name == app.Web && !sealed.Image.IsZero() && sealed.Version != spec.Release.Version {
			sealed = SealedPart{Note: "its image was of an earlier release"}
		}
		p := &part{sealed: sealed, status: PartStatus{Note: sealed.Note}}
		in.parts[name] = p
		if sealed.HasProcess() && slices.Contains(spec.Likely, name) {
			in.rebuildAhead(name, p)
		}
	}
	h.instances.Store(spec.ID, in)
	return in, nil
}

// spawn runs fn in a goroutine that Kill waits for. The caller holds mu and has seen
// that the instance is not killed, or is itself such a goroutine.
func (in *Instance) spawn(fn func()) { in.work.Go(fn) }

// lockAwake takes mu once the instance is not frozen. On an error mu is not held.
func (in *Instance) lockAwake(ctx context.Context) error {
	for {
		in.mu.Lock()
		thawed := in.thawed
		if in.ctx.Err() != nil {
			in.mu.Unlock()
			return ErrKilled
		} else if thawed == nil {
			return nil
		}
		in.mu.Unlock()
		if err := in.wait(ctx, thawed); err != nil {
			return err
		}
	}
}

func (in *Instance) wait(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-in.ctx.Done():
		return ErrKilled
	case <-ctx.Done():
		return ctx.Err()
	}
}

// bound returns a context that also ends when the instance is killed.
func (in *Instance) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(in.ctx, func() { cancel(ErrKilled) })
	return ctx, func() { stop(); cancel(nil) }
}

// Dial ensures the part and connects to it. For the app it is the current version.
func (in *Instance) Dial(ctx context.Context, name app.Part) (net.Conn, error) {
	for {
		proc, err := in.ensure(ctx, name)
		if err != nil {
			return nil, err
		}
		if conn, retired, err := proc.dial(ctx); !retired {
			return conn, err
		}
	}
}

// Parts describes each part.
func (in *Instance) Parts() map[app.Part]PartStatus {
	parts := make(map[app.Part]PartStatus, len(app.Parts))
	for i, status := range in.appendStatuses(make([]PartStatus, 0, len(app.Parts))) {
		parts[app.Parts[i]] = status
	}
	return parts
}

// appendStatuses must not allocate: that can mean a turn at garbage collection, and every request waits for mu.
func (in *Instance) appendStatuses(statuses []PartStatus) []PartStatus {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range app.Parts {
		statuses = append(statuses, in.statusOf(in.parts[name]))
	}
	return statuses
}

// Part is one entry of Parts, without its garbage.
func (in *Instance) Part(name app.Part) (status PartStatus) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if p := in.parts[name]; p != nil {
		status = in.statusOf(p)
	}
	return status
}

// statusOf needs mu.
func (in *Instance) statusOf(p *part) PartStatus {
	status := p.status
	switch {
	case p.running != nil && in.thawed != nil:
		status.State = app.Saving
	case p.running != nil:
		status.State = app.Awake
	case p.start != nil:
		status.State = app.Waking
	case p.sealed.Image.IsZero():
		status.State = app.Stopped
	default:
		status.State = app.Asleep
	}
	if p.last != nil && p.last.pager != nil {
		stats := p.last.pager.Stats()
		status.BytesRead, status.Faults, status.FaultTime = stats.BytesRead, stats.Faults, stats.FaultTime
		status.AllFaults, status.SlowFaults = stats.Faults+stats.HeldFaults+stats.ZeroFaults, stats.SlowFaults
	}
	return status
}

// Kill ends every process of the stack and returns when they are gone. A process
// that waits on a volume dies only once the volume answers or is aborted.
func (in *Instance) Kill() {
	in.killOnce.Do(func() {
		in.mu.Lock()
		in.cancel(ErrKilled)
		for proc := range in.processes {
			proc.cell.Init.Kill()
		}
		in.mu.Unlock()

		in.work.Wait()
		in.sleepMu.Lock() // a Save may still be using the links
		defer in.sleepMu.Unlock()
		if network, err := in.network(); err == nil {
			network.close()
		}
		_ = in.parts[app.Cache].heldKeys.Close()
		in.log.Close()
		in.releaseUID()
		in.host.instances.CompareAndDelete(in.spec.ID, in)
	})
}

// running returns the processes of the parts that run or are frozen.
func (in *Instance) running() map[app.Part]*process {
	in.mu.Lock()
	defer in.mu.Unlock()
	running := map[app.Part]*process{}
	for name, p := range in.parts {
		if p.running != nil {
			running[name] = p.running
		}
	}
	return running
}

// program returns what a part runs. The caller holds mu.
func (in *Instance) program(name app.Part, webPort int) program {
	programs := in.host.opts.Programs
	switch name {
	case app.DB:
		return program{Service: programs.Postgres(in.release.Limits.DiskBytes, in.staging.loading.Load()), source: string(name), volume: name}
	case app.Cache:
		return in.cacheProgram(in.cache.durable, in.cache.durable)
	}
	return in.webProgram(in.release, in.bundleDir, webPort)
}

func (in *Instance) webProgram(release app.Release, bundleDir string, port int) program {
	server := in.host.opts.Programs.Web(in.withHome(release), port)
	if release.HealthPath != "" {
		server.HTTPProbe = service.BootProbe(in.hostName(), release.HealthPath)
	}
	return appProgram(server, string(app.Web), release, bundleDir)
}

// nextWebPort returns a port that no version of the app has. The caller holds mu.
func (in *Instance) nextWebPort() int {
	taken := map[int]bool{in.parts[app.Web].sealed.Port: true}
	for proc := range in.processes {
		taken[proc.Port] = true
	}
	// The ports go round, so one that was just handed out is safe before it is claimed.
	for {
		port := service.FirstWebPort + in.webStarts%webPorts
		if in.webStarts++; !taken[port] {
			return port
		}
	}
}

func (in *Instance) imageOptions(name app.Part) image.Options {
	opts := image.Options{Pace: in.host.opts.Pace, Stack: string(in.spec.ID)}
	if fetch := in.spec.FetchBlock; fetch != nil {
		opts.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
			return fetch(ctx, name, ref, id)
		}
	}
	return opts
}
