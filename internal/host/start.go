package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/pace"
)

// bootTurn is how long a boot keeps its turn among the node's cold starts. One that
// takes longer is mostly waiting, perhaps for a neighbour that needs a turn too.
const bootTurn = 2 * time.Second

// errSuperseded ends a start of the app whose release is no longer the current one.
var errSuperseded = errors.New("a newer release took its place")

// start is one attempt to bring a part up. Everyone who asks meanwhile shares it.
type start struct {
	in     *Instance
	name   app.Part
	sealed SealedPart
	note   string // why it boots
	trace  trace

	heldKeys *os.File // see part

	cancel context.CancelCauseFunc
	done   chan struct{}
	err    error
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
	for {
		if err := in.lockAwake(ctx); err != nil {
			return nil, err
		}
		if p.running == nil && p.start == nil {
			if err := p.backOff.err(time.Now()); err != nil {
				in.mu.Unlock()
				return nil, err
			}
			in.begin(name, p)
		}
		proc, s := p.running, p.start
		in.mu.Unlock()

		switch {
		case proc == nil:
			if err := in.wait(ctx, s.done); err != nil {
				return nil, err
			} else if s.err != nil && !errors.Is(s.err, errSuperseded) {
				return nil, s.err
			}
		case proc.leaving():
			if in.retireOutlived(proc); in.running()[name] != proc {
				continue
			} else if err := in.wait(ctx, proc.gone); err != nil {
				return nil, err
			}
		default:
			return proc, nil
		}
	}
}

// begin starts a part that neither runs nor is starting. The caller holds mu.
func (in *Instance) begin(name app.Part, p *part) {
	ctx, cancel := context.WithCancelCause(in.ctx)
	s := &start{in: in, name: name, sealed: p.sealed, note: p.sealed.Note, cancel: cancel, done: make(chan struct{})}
	ahead := p.ahead
	s.heldKeys, p.heldKeys = p.heldKeys, nil
	p.start, p.ahead, p.last = s, nil, nil
	p.status = PartStatus{Note: s.note, Failure: p.status.Failure, Asked: time.Now()}
	in.spawn(func() {
		defer close(s.done)
		defer cancel(nil)
		defer s.heldKeys.Close()
		proc, err := s.run(ctx, ahead)
		if err != nil && ctx.Err() != nil {
			s.err = context.Cause(ctx)
		} else if err != nil {
			s.err = fmt.Errorf("start %s: %w", name, err)
			in.log.Printf("%v", s.err)
			s.turnCallersAway()
		}

		in.mu.Lock()
		defer in.mu.Unlock()
		if p.start == s { // a deploy may have put a stand-in there
			p.start = nil
		}
		p.status.Note, p.status.Phases = s.note, s.trace.list()
		if err != nil {
			p.status.Note = s.err.Error()
			if ctx.Err() == nil {
				p.status.Failure = p.status.Note
				in.noteFailedStart(name, s.err)
				if name == app.Web {
					in.revive(p.status.Asked)
				}
			}
			return
		}
		in.install(name, proc)
	})
}

// install makes proc the part's process. The caller holds mu.
func (in *Instance) install(name app.Part, proc *process) {
	p := in.parts[name]
	p.running, p.last, p.sealed, p.backOff = proc, proc, SealedPart{}, backOff{}
	p.status.Origin, p.status.Ready, p.status.Failure = FromBoot, time.Now(), ""
	if proc.pager != nil {
		p.status.Origin = FromImage
	}
	if name == app.Web {
		proc.cell.Init.OutliveIf(proc.runsJobs)
	}
	proc.overlap.serve()
	in.spawn(func() { in.watch(name, proc) })
}

// run restores the part, or else boots it. The image is spent meanwhile.
func (s *start) run(ctx context.Context, ahead *rebuild) (*process, error) {
	spent := s.in.inBackground(func() error {
		return s.trace.time("spend", func() error { return s.in.spec.Spend(ctx, s.name) })
	})
	if s.name == app.Web {
		if _, err := s.in.findBundle(ctx); err != nil {
			return nil, err
		}
	}
	if s.sealed.HasProcess() {
		var proc *process
		err := persist(ctx, func() (err error) {
			proc, err = s.restore(ctx, ahead, spent)
			ahead = nil
			return err
		})
		var failed *restoreError
		if ctx.Err() != nil || !errors.As(err, &failed) {
			return proc, err
		}
		s.note = "its image was unusable: " + failed.Error()
		s.in.log.Printf("%s boots because %s", s.name, s.note)
		s.in.host.opts.Logger.Warn("image is unusable", "stack", s.in.spec.ID, "part", s.name, "error", failed.error)
	}
	if s.name == app.Web {
		if err := s.trace.time("neighbours", func() error { return s.in.ensureAll(ctx, s.in.usedServers()...) }); err != nil {
			return nil, err
		}
		s.in.checkFiles(ctx)
	}
	if err := spent(); err != nil {
		return nil, err
	}
	if s.hasKeys() {
		return s.bootFromKeys(ctx)
	}
	return s.boot(ctx)
}

// findBundle returns the folder of the current release's files, which the instance may have begun without.
func (in *Instance) findBundle(ctx context.Context) (string, error) {
	in.mu.Lock()
	dir := in.bundleDir
	in.mu.Unlock()
	if dir != "" || in.spec.FindBundle == nil {
		return dir, nil
	}
	dir, err := in.spec.FindBundle(ctx)
	if err != nil {
		return "", bundleError{err}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.bundleDir = cmp.Or(in.bundleDir, dir) // a deploy may have come between
	return in.bundleDir, nil
}

// bundleError says that the current release's files are not to be had now.
type bundleError struct{ error }

func (e bundleError) Unwrap() error { return e.error }

// inBackground runs fn under spawn's rules, and returns a function that waits for it.
func (in *Instance) inBackground(fn func() error) func() error {
	result := sync.OnceValue(fn)
	in.spawn(func() { _ = result() })
	return result
}

func (in *Instance) ensureAll(ctx context.Context, names ...app.Part) error {
	var parts errgroup.Group
	for _, name := range names {
		parts.Go(func() error { return in.Ensure(ctx, name) })
	}
	return parts.Wait()
}

// forgetImage records that the part is about to run, so its image can never be used
// or sealed again.
func (s *start) forgetImage() {
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	s.in.parts[s.name].sealed = SealedPart{Note: s.note}
}

func (s *start) boot(ctx context.Context) (*process, error) {
	proc, err := s.bootOnce(ctx)
	if !errors.Is(err, errHasFiles) {
		return proc, err
	} else if err := s.in.awaitOldVersions(ctx, 0); err != nil {
		return nil, err
	}
	return s.bootOnce(ctx)
}

func (s *start) bootOnce(ctx context.Context) (*process, error) {
	in := s.in
	in.mu.Lock()
	port := 0
	if s.name == app.Web {
		port = in.nextWebPort()
	}
	program, predecessor := in.program(s.name, port), in.parts[s.name].predecessor
	release, isAlone := in.release, s.name != app.Web || len(in.oldVersions()) == 0
	in.mu.Unlock()
	if predecessor != nil {
		if err := in.wait(ctx, predecessor); err != nil {
			return nil, err
		}
	}
	s.forgetImage()
	switch s.name {
	case app.Web:
		if err := in.awaitFewOutlived(ctx); err != nil {
			return nil, err
		}
		if release.Untried && in.spec.RecordStart != nil {
			if err := in.spec.RecordStart(release.Version); err != nil {
				return nil, err
			}
		}
		if err := in.settleRestore(ctx); err != nil {
			return nil, err
		}
		if err := in.fitCache(ctx); err != nil {
			return nil, err
		}
	case app.Cache:
		var err error
		if program, err = in.cacheToBoot(); err != nil {
			return nil, err
		}
	}
	proc, err := in.newProcess(program, nil)
	if err != nil {
		return nil, err
	}
	if s.name == app.Web {
		proc.cell.Init.OutliveIf(proc.runsJobs)
		in.startWorkersInTurn(proc)
	}
	if s.name == app.DB || s.hasKeys() || proc.volume == app.Cache { // the time allowed for a recovery does not grow with a low quota
		defer proc.net.box.LiftCPULimit()()
	}
	if s.hasKeys() {
		if err := s.loadData(ctx, proc); err != nil {
			proc.close()
			return nil, err
		}
	}
	boot := func() error { return s.trace.time("boot", func() error { return s.bootBehindHold(ctx, proc) }) }
	if isAlone {
		err = boot()
	} else {
		err = in.bootBeside(ctx, proc, release, boot)
	}
	if err != nil {
		in.discard(s.name, proc)
		return nil, err
	}
	return proc, nil
}

func (s *start) bootBehindHold(ctx context.Context, proc *process) error {
	if err := proc.net.holdCallers(s.name); err != nil {
		return err
	}
	proc.net.links.Reset(s.name)
	failpoint.Hit("boot." + string(s.name))
	boot := s.in.bootInTurn
	if proc.volume == app.Cache {
		boot = s.in.bootCache
	}
	if err := boot(ctx, proc); err != nil {
		return err
	}
	if s.hasKeys() {
		proc.removeDataFile() // or it would be saved in the next image
	}
	proc.shareListener(s.name)
	return proc.net.admitCallers(s.name)
}

func (in *Instance) bootInTurn(ctx context.Context, proc *process) error {
	if _, isServer := serverPorts[app.Part(proc.source)]; !isServer {
		if err := proc.awaitFreePort(ctx); err != nil {
			return err
		}
	}
	release, err := in.host.opts.Pace.Admit(ctx, pace.ColdStart, string(in.spec.ID))
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	defer time.AfterFunc(bootTurn, release).Stop()
	return proc.boot(ctx)
}

// loadData puts the file of a clean stop where the program will find it.
func (s *start) loadData(ctx context.Context, proc *process) error {
	return s.trace.time("load", func() error {
		scratch, err := proc.cell.OpenDir(sandbox.TempDir)
		if err != nil {
			return err
		}
		defer scratch.Close()
		file, err := scratch.Create(proc.SeedFile)
		if err != nil {
			return err
		}
		uid := s.in.uid
		return errors.Join(s.copyKeys(ctx, file), file.Chown(uid, uid), file.Close())
	})
}

func (s *start) giveUpData(why error) {
	s.sealed, s.heldKeys, s.note = SealedPart{}, nil, "its saved data was unusable: "+why.Error()
	s.in.log.Printf("%s starts empty because %s", s.name, s.note)
}

// turnCallersAway ends the connections that wait for a part which failed to start,
// and lets the next one try again. The part's image, if it still has one, goes too:
// its sockets are gone.
func (s *start) turnCallersAway() {
	network, err := s.in.network()
	if err != nil || s.name == app.Web {
		return
	}
	s.forgetImage()
	if err := network.holdCallers(s.name); err != nil {
		s.in.log.Printf("%s will not start on a connection: %v", s.name, err)
	}
	network.links.Reset(s.name)
	network.links.Refuse(s.name)
}
