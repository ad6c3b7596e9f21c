package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/deadline"
	"tidewell/internal/engine/pager"
	"tidewell/internal/host/deploy"
	"tidewell/internal/host/service"
)

// webPorts is how many ports the versions of an app take turns on.
const webPorts = 500

// appPart is the user's program, with its workers. It alone has versions: beside the current
// one, old ones may be leaving and a deploy's may be on trial. Its fields are guarded by Instance.mu.
type appPart struct {
	part
	plain
	folders       persistedFolders
	slowRoutes    atomic.Pointer[slowRoutes] // nil but in awaitLull
	tasksReturned atomic.Pointer[tasksReturned]
	borrowing     chan struct{} // see awaitLenders
	// These are guarded by Instance.sleepMu; see precedent.
	earlier     *pager.Precedent
	wasRecalled bool

	starts int // which choose the port
	// predecessor, unless nil, is closed once an old version has freed a port that the next boot needs.
	predecessor <-chan struct{}
	// workersBegan is when a boot's workers were let start, which may be long after it was ready.
	workersBegan time.Time
	wishes       wishes // as NextWake last found them
	lastLook     lastLook
}

func (a *appPart) init(in *Instance) *part {
	a.part = part{
		in: in, name: app.Web, kind: a,
		queueLimit:  deadline.Queue,
		wholeWithin: 100 * time.Millisecond, // nobody knows what a request will touch
	}
	a.earlier = in.host.precedents.take(in.spec.ID)
	a.folders = persistedFolders{in: in, turn: make(chan struct{}, 1)}
	a.borrowing = make(chan struct{}, 1)
	sealed := in.spec.Sealed.Parts[app.Web]
	if !sealed.Image.IsZero() && sealed.Version != in.spec.Release.Version {
		sealed = SealedPart{Note: "its image was of an earlier release"}
	}
	return a.adopt(sealed)
}

func (a *appPart) program(port int) program {
	return appProgram(a.Service(a.in.release, port), string(app.Web), a.in.release, a.in.bundleDir)
}

// Service returns a release's server, on that port unless it has its own.
func (a *appPart) Service(release app.Release, port int) service.Service {
	server := a.in.host.opts.Programs.Web(a.withHome(release), port)
	if release.HealthPath != "" {
		server.HTTPProbe = service.BootProbe(a.HostName(), release.HealthPath)
	}
	return server
}

// nextPort returns a port that no version of the app has. The caller holds mu.
func (a *appPart) nextPort() int {
	taken := map[int]bool{a.sealed.Port: true}
	for proc := range a.in.processes {
		taken[proc.Port] = true
	}
	// The ports go round, so one that was just handed out is safe before it is claimed.
	for {
		port := service.FirstWebPort + a.starts%webPorts
		if a.starts++; !taken[port] {
			return port
		}
	}
}

func (a *appPart) beforeStart(ctx context.Context) error {
	_, err := a.FindBundle(ctx)
	return err
}

// FindBundle returns the folder of the current release's files, which the instance may have begun without.
func (a *appPart) FindBundle(ctx context.Context) (string, error) {
	a.in.mu.Lock()
	dir := a.in.bundleDir
	a.in.mu.Unlock()
	if dir != "" || a.in.spec.FindBundle == nil {
		return dir, nil
	}
	dir, err := a.in.spec.FindBundle(ctx)
	if err != nil {
		return "", bundleError{err}
	}
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	a.in.bundleDir = cmp.Or(a.in.bundleDir, dir) // a deploy may have come between
	return a.in.bundleDir, nil
}

// bundleError says that the current release's files are not to be had now.
type bundleError struct{ error }

func (e bundleError) Unwrap() error { return e.error }

func (a *appPart) beforeBoot(ctx context.Context, s *start) error {
	if err := a.awaitNeighbours(ctx, s, a.in.usedServers()); err != nil {
		return err
	}
	a.CheckFiles(ctx, a.in.currentRelease())
	return nil
}

func (a *appPart) awaitNeighbours(ctx context.Context, s *start, names []app.Part) error {
	return s.trace.time("neighbours", func() error { return a.in.ensureAll(ctx, names...) })
}

func (a *appPart) boot(ctx context.Context, s *start) (*process, error) {
	proc, err := a.bootOnce(ctx, s)
	if !errors.Is(err, deploy.ErrHasFiles) {
		return proc, err
	} else if err := a.awaitOldVersions(ctx, 0); err != nil {
		return nil, err
	}
	return a.bootOnce(ctx, s)
}

func (a *appPart) bootOnce(ctx context.Context, s *start) (*process, error) {
	in := a.in
	in.mu.Lock()
	program, predecessor := a.program(a.nextPort()), a.predecessor
	release, isAlone := in.release, len(a.oldVersions()) == 0
	in.mu.Unlock()
	if predecessor != nil {
		if err := in.wait(ctx, predecessor); err != nil {
			return nil, err
		}
	}
	s.forgetImage()
	if err := a.clearWayFor(ctx, release); err != nil {
		return nil, err
	}
	proc, err := in.newProcess(program, nil)
	if err != nil {
		return nil, err
	}
	proc.cell.Init.OutliveIf(proc.runsJobs)
	a.startWorkersInTurn(proc)
	boot := func() error { return s.bootBehindHold(proc, func() error { return proc.bootOnFreePort(ctx) }) }
	if isAlone {
		err = boot()
	} else {
		err = a.bootBeside(ctx, proc, release, boot)
	}
	if err != nil {
		a.discard(proc)
		return nil, err
	}
	return proc, nil
}

// clearWayFor settles all that a release must not find half done as it boots.
func (a *appPart) clearWayFor(ctx context.Context, release app.Release) error {
	in := a.in
	if err := a.awaitFewOutlived(ctx); err != nil {
		return err
	}
	if release.Untried && in.spec.RecordStart != nil {
		if err := in.spec.RecordStart(release.Version); err != nil {
			return err
		}
	}
	if err := in.SettleRestore(ctx); err != nil {
		return err
	}
	return in.cache.Fit(ctx)
}

// afterMount gives a new program its folders. It could not bind where an earlier one has left a socket.
func (a *appPart) afterMount(ctx context.Context, proc *process) error {
	if err := proc.furnishFolders(ctx); err != nil || a.in.spec.RemoveDeadSockets == nil {
		return err
	}
	return a.in.spec.RemoveDeadSockets()
}

func (a *appPart) noteServing(proc *process) {
	proc.cell.Init.OutliveIf(proc.runsJobs)
	proc.overlap.serve()
}

func (a *appPart) spawnChores(proc *process) {
	a.spawnChore(a.boundSessions, proc)
	a.spawnChore(a.watchCeleryWorkers, proc)
}

func (a *appPart) afterExit(proc *process) (SealedPart, *os.File) {
	defer a.admitWorkers()
	return a.plain.afterExit(proc)
}

// WhilePaused calls snapshot with the app's processes stopped, if they can be. The caller is a guest.
func (a *appPart) WhilePaused(ctx context.Context, snapshot func(context.Context) error) error {
	defer a.in.traffic.putOffSurveys()()
	a.in.sleepMu.Lock()
	defer a.in.sleepMu.Unlock()
	if proc := a.current(); proc != nil {
		switch err := proc.freeze(ctx); {
		case isUnsupported(err) || err != nil && proc.leaving(): // the snapshot is what a power cut would leave
			a.in.log.Printf("the app runs on during its backup: %v", err)
		case err != nil:
			return fmt.Errorf("pause the app: %w", err)
		}
		defer proc.thaw()
	}
	return snapshot(ctx)
}
