package host

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/host/applog"
	"tidewell/internal/host/backup"
	"tidewell/internal/host/deploy"
	"tidewell/internal/host/guest"
)

// Instance is one stack on this machine for one epoch: three parts, what they share, and the guests beside them.
// Only a start makes a part run, and none begins while the instance is frozen.
type Instance struct {
	// These two add the methods for deploys, and for backups and restores.
	*deploy.Deployer
	*backup.Keeper

	host *Host
	spec Spec
	log  *applog.Log

	web   appPart
	db    postgresPart
	cache redisPart
	parts map[app.Part]*part // of those three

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
	sleepMu sync.Mutex

	// mu guards the parts too, so that a freeze finds all three at rest at one moment.
	mu        sync.Mutex
	release   app.Release
	bundleDir string
	processes map[*process]struct{} // the parts', and every other that has a sandbox
	guests    *guest.List           // which rule out a freeze
	thawed    chan struct{}         // not nil while frozen; closed by Thaw
	traffic   traffic
	unsettled time.Time // see mayYetSettle
}

// Start makes the instance of a stack for one epoch. It does not block, and
// nothing runs until Ensure.
func (h *Host) Start(spec Spec) (*Instance, error) {
	if spec.ID == "" || spec.Volume == nil || spec.Spend == nil || spec.Gate == nil {
		return nil, fmt.Errorf("start stack %q: the spec needs ID, Volume, Spend and Gate", spec.ID)
	}
	in := &Instance{
		host:      h,
		spec:      spec,
		log:       h.logs.Open(spec.ID),
		release:   spec.Release,
		bundleDir: spec.BundleDir,
		processes: map[*process]struct{}{},
	}
	in.ctx, in.cancel = context.WithCancelCause(context.Background())
	in.uid, in.releaseUID = h.uids.lease(spec.ID)

	in.traffic.in, in.guests = in, guest.NewList(&in.mu, in.wait)
	in.Deployer, in.Keeper = in.newDeployer(), in.newBackupKeeper()
	in.parts = map[app.Part]*part{app.Web: in.web.init(in), app.DB: in.db.init(in), app.Cache: in.cache.init(in)}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range app.Parts {
		if p := in.parts[name]; p.sealed.HasProcess() && slices.Contains(spec.Likely, name) {
			p.rebuildAhead()
		}
	}
	h.instances.Store(spec.ID, in)
	return in, nil
}

// spawn runs fn in a goroutine that Kill waits for. The caller holds mu and has seen
// that the instance is not killed, or is itself such a goroutine.
func (in *Instance) spawn(fn func()) { in.work.Go(fn) }

// inBackground runs fn under spawn's rules, and returns a function that waits for it.
func (in *Instance) inBackground(fn func() error) func() error {
	result := sync.OnceValue(fn)
	in.spawn(func() { _ = result() })
	return result
}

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

// Ensure returns once the part accepts connections: it restores the part, or boots
// it if it has no usable image or has crashed. The start carries on if ctx ends.
// While the instance is frozen, Ensure waits for Thaw. An app that keeps failing is not tried each time: see backOff.
func (in *Instance) Ensure(ctx context.Context, name app.Part) error {
	_, err := in.ensure(ctx, name)
	return err
}

func (in *Instance) ensure(ctx context.Context, name app.Part) (*process, error) {
	p := in.parts[name]
	if p == nil {
		return nil, fmt.Errorf("a stack has no part %q", name)
	}
	return p.ensure(ctx)
}

func (in *Instance) ensureAll(ctx context.Context, names ...app.Part) error {
	var parts errgroup.Group
	for _, name := range names {
		parts.Go(func() error { return in.Ensure(ctx, name) })
	}
	return parts.Wait()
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
		statuses = append(statuses, in.parts[name].describe())
	}
	return statuses
}

// Part is one entry of Parts, without its garbage.
func (in *Instance) Part(name app.Part) (status PartStatus) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if p := in.parts[name]; p != nil {
		status = p.describe()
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
		_ = in.cache.heldKeys.Close()
		in.log.Close()
		in.releaseUID()
		in.host.instances.CompareAndDelete(in.spec.ID, in)
	})
}

func (in *Instance) currentRelease() app.Release {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.release
}

// running returns the processes of the parts that run or are frozen.
func (in *Instance) running() map[app.Part]*process {
	in.mu.Lock()
	defer in.mu.Unlock()
	running := map[app.Part]*process{}
	for name, p := range in.parts {
		if p.isUp() {
			running[name] = p.process
		}
	}
	return running
}
