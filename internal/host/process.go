package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/trap"
	"tidewell/internal/host/advice"
	"tidewell/internal/host/furnish"
	"tidewell/internal/host/link"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// program is a service with the files that it sees.
type program struct {
	service.Service
	source    string   // of its lines in the log
	volume    app.Part // whose volume is at /data, if any
	appDir    string   // the node's folder that is at /app, if any
	imageRoot string
	seedsTmp  bool
	folders   furnish.Job // without its UID
	pool      string      // see sandbox.Tenant
	shunned   []uint64    // likewise
	version   int
	durable   bool // of a cache
	offline   bool // its release has outbound traffic off
	// hasBoss and workersOff describe its release too.
	hasBoss, workersOff bool
	// yieldsFiles is for a command of the next release, beside the app: see fenceUnlessFirst.
	yieldsFiles bool
	isCandidate bool // it is started by a deploy that is not decided
	// keptIn is RunSpec.KeptIn.
	keptIn func(tried netip.AddrPort, isPostgres bool)
	// terminal is nil but for a command that has one.
	terminal *Terminal
	// sharesTmp is for a command of the current release, which has lenders until it has its folders.
	sharesTmp bool
	lenders   lenders
	wokeLent  bool // its image has SealedPart.LentBytes
}

// isOfApp reports whether the program is the app's, or is given its files.
func (p program) isOfApp() bool { return p.volume == app.Web }

func appProgram(s service.Service, source string, release app.Release, bundleDir string) program {
	p := program{Service: s, source: source, volume: app.Web, version: release.Version, offline: isOffline(release), folders: foldersOf(release, bundleDir, s.Dir)}
	p.hasBoss, p.workersOff = slices.Contains(release.Schedulers, app.PGBoss), release.IsOff(app.Working)
	if release.OwnRoot {
		p.imageRoot, p.seedsTmp = bundleDir, release.SeedsTmp
	} else {
		p.appDir = bundleDir
	}
	return p
}

// process is one process tree in its sandbox. Whoever made it closes it, unless it
// has become a part's: then part.watch does.
type process struct {
	program
	versionState
	keysState
	draftState

	in         *Instance
	made       time.Time
	net        *network
	cell       *sandbox.Cell
	output     *outputPipe
	pager      *pager.Pager           // nil unless restored
	unparked   <-chan struct{}        // nil after a boot
	imageLabel string                 // empty after a boot
	modules    map[string]kept.Digest // by server: those that it sees in place of the installed
	listener   *link.Listener         // of a server
	study      *study                 // nil unless booted
	unguide    func()                 // recalls guideToScratch
	unveil     func()

	frozen      *capture.Frozen        // guarded by Instance.sleepMu
	chores      sync.Map               // has the open connections from dialUnlessFrozen
	stopNote    atomic.Pointer[string] // set once a clean stop has begun
	overdue     atomic.Bool            // that stop has run out of time
	discardSave func() error           // removes the latest save, unless nil; guarded by Instance.sleepMu

	inTransferSince atomic.Pointer[time.Time] // see busyInTransfer

	// Guarded by Instance.mu: the open connections from Dial.
	firstPID int                        // zero unless it has booted in this instance, and is the app's
	dialled  map[chan struct{}]dialling // each is closed with its connection
	held     chan struct{}              // unless nil, new connections wait until it is closed

	leftFolders chan struct{} // nil until it has the app's volume, and closed with the process; guarded by Instance.mu

	hasLent  atomic.Bool   // a command has had this version's /tmp
	lendsTmp bool          // to later commands; guarded by Instance.mu
	pins     *sandbox.Cell // of the version whose folders a command keeps in memory, or nil; guarded likewise

	closeOnce sync.Once
	gone      chan struct{} // closed by watch, after the part's state has been updated
}

// newProcess claims a sandbox. Its output goes to the log, and to echo if not nil.
func (in *Instance) newProcess(p program, echo io.Writer) (*process, error) {
	if err := in.refreshFiles(); err != nil {
		return nil, err
	}
	return in.claimProcess(p, echo)
}

func (in *Instance) refreshFiles() error {
	network, err := in.network()
	if err != nil {
		return err
	}
	return network.box.Refresh()
}

// claimProcess is newProcess for a wake, which does not look for updated files first.
func (in *Instance) claimProcess(p program, echo io.Writer) (*process, error) {
	network, err := in.network()
	if err != nil {
		return nil, err
	}
	uid := in.uid
	cell, err := network.box.Claim(sandbox.Tenant{
		UID: uid, User: p.User, Home: p.Home(), Limits: p.Limits, Pool: p.pool, ShowLimits: p.isOfApp(),
		ImageRoot: p.imageRoot, AppFolder: p.appDir, ShunnedDevices: p.shunned,
	})
	if err != nil {
		return nil, err
	}
	output, err := newOutputPipe(uid, in.log.Writer(p.source), echo)
	if err != nil {
		cell.Close()
		return nil, err
	}
	if p.isOfApp() {
		output.adviseIn(in.log, advice.ForApp(advice.Place{Dir: p.Dir, OwnRoot: p.imageRoot != ""}))
	}
	proc := &process{program: p, in: in, made: time.Now(), net: network, cell: cell, output: output, dialled: map[chan struct{}]dialling{}, gone: make(chan struct{})}
	proc.modules, proc.unguide = map[string]kept.Digest{}, func() {}
	if p.HasScratchInHome() && in.spec.GuideToScratch != nil {
		proc.unguide = in.spec.GuideToScratch(proc.guideToScratch)
	}
	proc.unveil = proc.veilPersisted()
	borrowErr := proc.borrowTmp() // which changes the program, so no other may see that yet
	proc.lenders = lenders{}      // or each command would keep all before it in memory

	in.mu.Lock()
	in.processes[proc] = struct{}{}
	err = cmp.Or(context.Cause(in.ctx), borrowErr)
	in.mu.Unlock()
	if err == nil {
		err = errors.Join(proc.showScratch(), proc.makePlacesInTemp())
	}
	if err != nil {
		proc.close()
		return nil, err
	}
	return proc, nil
}

// keeper is that of the process's volume.
func (p *process) keeper() volumeKeeper {
	if owner := p.in.parts[p.volume]; owner != nil {
		return owner.kind
	}
	return plain{}
}

func (p *process) attachVolume(ctx context.Context) error {
	if p.volume == "" {
		return nil
	}
	p.keeper().beforeMount(p)
	dir, err := p.in.spec.Volume(ctx, p.volume, p.in.uid)
	if err != nil {
		return fmt.Errorf("mount volume: %w", err)
	}
	return p.cell.Attach(dir, sandbox.DataDir, true)
}

func (p *process) attachVolumeForStart(ctx context.Context) error {
	if err := p.attachVolume(ctx); err != nil {
		return err
	}
	return p.keeper().afterMount(ctx, p)
}

func (p *process) attachVolumeForWake(ctx context.Context) error {
	if err := p.attachVolume(ctx); err != nil {
		return err
	}
	return p.keeper().afterWakeMount(p)
}

// syncer answers the program's calls of sync and the like.
func (in *Instance) syncer(p program) trap.Syncer {
	if p.volume == "" || in.spec.Sync == nil {
		return trap.Syncer{}
	}
	s := trap.Syncer{Sync: func() error { return in.spec.Sync(in.ctx, p.volume) }}
	if p.isOfApp() {
		s.Witness = in.spec.Witness
	}
	return s
}

// command returns what starts the service in the cell. Call it before the volume is
// attached, so that looking for the program cannot touch it.
func command(cell *sandbox.Cell, s service.Service, uid int, output *os.File) (stub.Command, error) {
	if len(s.Argv) == 0 {
		return stub.Command{}, errors.New("there is no command to run")
	}
	path, err := cell.LookPath(s.Argv[0], s.Dir, s.Path())
	argv := append([]string{path}, s.Argv[1:]...)
	return stub.Command{Argv: argv, Env: s.Env, Dir: s.Dir, UID: uid, Stdout: output, Stderr: output}, err
}

// boot starts the program and waits until it serves.
func (p *process) boot(ctx context.Context) error {
	if err := p.seedTmp(); err != nil {
		return err
	}
	cmd, err := command(p.cell, p.Service, p.in.uid, p.output.File)
	if err != nil {
		return p.blame(err)
	}
	if err := p.placeFiles(); err != nil {
		return err
	}
	if err := p.attachVolumeForStart(ctx); err != nil {
		return err
	}
	done, err := p.keeper().beforeServing(ctx, p)
	if err != nil {
		return err
	}
	defer done()
	cmd.Sync, cmd.PID = p.in.syncer(p.program), p.choosePID()
	if err := p.cell.Init.Spawn(cmd); err != nil {
		return p.blame(err)
	}
	p.study = p.newStudy()
	if err := p.awaitServing(ctx); err != nil {
		return p.blame(err)
	}
	p.watchIdling()
	return nil
}

func (p *process) placeFiles() error {
	if p.Files == nil {
		return nil
	}
	scratch, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer scratch.Close()
	for name, content := range p.Files() {
		err = errors.Join(err, p.placeFile(scratch, name, content))
	}
	return err
}

// placeFile makes a new file, as the name may be a pipe of the tenant's.
func (p *process) placeFile(scratch *os.Root, name string, content []byte) error {
	_ = scratch.Remove(name)
	file, err := scratch.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o700)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Chown(p.in.uid, p.in.uid), file.Close())
}

// fate says how an ended process ended.
func (p *process) fate() string {
	switch {
	case p.pager != nil && p.pager.Err() != nil:
		return fmt.Sprintf("it was stopped over its image (%v)", p.pager.Err())
	case p.cell.OutOfMemory() && p.cell.StayedWithinLimit():
		return "it was killed within its own limit, because its node ran out of memory for apps"
	case p.cell.OutOfMemory():
		return fmt.Sprintf("it passed its memory limit of %d MiB and was killed", p.Limits.MemoryBytes>>20)
	}
	return fmt.Sprintf("it exited with status %d", p.cell.Init.ExitCode())
}

// leaving reports whether the process is dying or being stopped.
func (p *process) leaving() bool {
	return wait.Closed(p.cell.Init.Ended()) || p.stopNote.Load() != nil || p.overlap.isLost()
}

// close kills the tree, which must not be frozen, and frees its sandbox.
func (p *process) close() {
	p.closeOnce.Do(func() {
		p.listener.Close()
		p.cell.Close()
		p.overlap.abandon()
		p.unguide()
		p.unveil()
		p.closeDraft()
		if p.pager != nil {
			p.pager.Close() // it closes by itself too, but a Prune must find that done
		}
		p.output.close()
		p.in.mu.Lock()
		defer p.in.mu.Unlock()
		delete(p.in.processes, p)
		if p.leftFolders != nil {
			close(p.leftFolders)
		}
	})
}
