package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/pace"
)

const (
	// aheadLife is how long a part that was rebuilt ahead of time waits to be asked for.
	aheadLife = 5 * time.Second
	// queueLimit is how long the app's restore may wait for its turn. The proxy must
	// answer within 5 s. The other parts wait as long as it takes: the request
	// that needs them may have been delivered.
	queueLimit = 4 * time.Second
	// catchUpLimit is how long a request waits for the due timers of a part that gets no processor, or no pages.
	catchUpLimit = 2 * time.Second
)

// restoreError is a failure of the image or of the engine, which a boot gets around.
type restoreError struct{ error }

func (e *restoreError) Unwrap() error { return e.error }

// rebuild makes a part's processes from its image, and leaves them stopped.
type rebuild struct {
	cancel      context.CancelFunc
	trace       trace
	wholeWithin time.Duration
	// taken is set by whoever will resume or discard it.
	taken atomic.Bool
	gone  chan struct{} // closed once it is discarded

	done     chan struct{} // closed when the fields below are set
	err      error
	proc     *process
	restored *capture.Restored
	attached func() error // waits for the volume
}

// beginRebuild starts a rebuild of the part's image. The caller holds mu.
func (in *Instance) beginRebuild(name app.Part, sealed SealedPart, wholeWithin time.Duration) *rebuild {
	ctx, cancel := context.WithCancel(in.ctx)
	r := &rebuild{cancel: cancel, gone: make(chan struct{}), done: make(chan struct{}), wholeWithin: wholeWithin}
	program := in.program(name, sealed.Port)
	program.shunned = sealed.ShunnedDevices
	in.spawn(func() {
		defer close(r.done)
		r.err = r.run(ctx, in, name, program, sealed)
	})
	return r
}

// rebuildAhead rebuilds a part that nothing has asked for yet. The caller holds mu.
func (in *Instance) rebuildAhead(name app.Part, p *part) {
	r := in.beginRebuild(name, p.sealed, in.host.wholeWithin(name))
	p.ahead = r
	in.spawn(func() {
		select {
		case <-time.After(aheadLife):
		case <-in.ctx.Done():
		}
		if !r.taken.Swap(true) {
			r.discard()
		}
	})
}

func (r *rebuild) run(ctx context.Context, in *Instance, name app.Part, program program, sealed SealedPart) error {
	var release func()
	err := r.trace.time("queue", func() (err error) {
		ctx := ctx
		if name == app.Web {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, queueLimit)
			defer cancel()
		}
		release, err = in.host.opts.Pace.Admit(ctx, pace.WorkingSet, string(in.spec.ID))
		return err
	})
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	keeping := in.host.keeping(program, func() *process { return r.proc })
	keeping.Fetch = func(files []kept.File) {
		release() // other stacks' wakes are not to wait for the network
		in.fetchFiles(ctx, files)
	}
	var volumeFailed atomic.Bool
	var limit func()
	err = r.trace.time("rebuild", func() (err error) {
		r.restored, err = capture.Restore(ctx, func() (*stub.Init, error) { return r.claimSandbox(ctx, in, program) }, capture.RestoreOptions{
			Dir:          in.host.ImageDir(in.spec.ID, name),
			Ref:          sealed.Image,
			Image:        in.imageOptions(name),
			UID:          in.uid,
			External:     externals{r, name},
			Keeping:      keeping,
			Eager:        in.host.opts.EagerRestore,
			WholeWithin:  r.wholeWithin,
			LoadShared:   name != app.DB, // PostgreSQL makes none of the calls that are refused on its buffers
			MemoryBytes:  program.Limits.MemoryBytes,
			Allow:        func(extraBytes int64) error { return r.proc.cell.Allow(extraBytes) },
			TraceDir:     in.traceDir(name),
			Sync:         in.syncer(program),
			AppVolume:    in.appVolume(program),
			HideSleep:    name == app.DB, // its expiries are on the wall clock, and its timers would end the app's idle sessions
			CatchUpLimit: catchUpLimit,
			JavaShim:     sandbox.JavaShim,
			Overslept:    failpoint.Overslept(),
			Trace: func(step string, took time.Duration) {
				r.trace.add(Phase{Name: "rebuild-" + step, Start: time.Now().Add(-took), Took: took})
			},
			BeforeOpen: func(path string) error {
				if !app.Within(path, sandbox.DataDir) && !app.Within(path, program.folders.Persist...) {
					return nil
				}
				volumeFailed.Store(r.attached() != nil)
				if path == sandbox.DataDir && program.volume == app.Web && limit == nil && in.spec.Unlimit != nil {
					limit = in.spec.Unlimit(app.Web) // nameless files are made again there, and had their room
				}
				return r.attached()
			},
		})
		return err
	})
	if limit != nil {
		limit()
	}
	switch {
	case err == nil:
		r.proc.pager, r.proc.unparked = r.restored.Pager(), r.restored.Unparked()
		r.proc.predatesProxy = mayPredateProxy(name, sealed) && !trustsProxy(r.proc.pager.Meta())
		return nil
	case r.proc == nil && (errors.Is(err, stub.ErrGone) || errors.Is(err, unix.ESRCH)): // nothing else kills a new stub
		return fmt.Errorf("%w: %w", err, unix.ENOMEM)
	case r.proc == nil: // the sandbox's fault
		return err
	case volumeFailed.Load():
		return r.attached()
	case r.proc.cell.OutOfMemory(): // a kill is all that tells of this shortage
		err = fmt.Errorf("%w: %w", err, unix.ENOMEM)
	}
	return &restoreError{err}
}

// wholeWithin is how long a wake may take to load a part whole. Nobody knows what an app's request will touch,
// but a query or a key is a few dozen pages. See journal/design/whole-restores.md.
func (h *Host) wholeWithin(name app.Part) time.Duration {
	switch {
	case h.pagesAll || failpoint.Paged():
		return 0
	case name == app.Web:
		return 100 * time.Millisecond
	}
	return 15 * time.Millisecond
}

func (in *Instance) appVolume(p program) fdstate.Volume {
	if p.volume != app.Web || in.spec.DataFileBytes == nil {
		return fdstate.Volume{}
	}
	return fdstate.Volume{Dir: sandbox.DataDir, SizeOf: in.spec.DataFileBytes}
}

func (r *rebuild) claimSandbox(ctx context.Context, in *Instance, program program) (*stub.Init, error) {
	err := r.trace.time("sandbox", func() (err error) {
		r.proc, err = in.claimProcess(program, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	// The volume comes only once the epoch is ours. Most apps hold nothing in it,
	// and are rebuilt meanwhile.
	r.attached = in.inBackground(func() error {
		if program.volume == "" {
			return nil
		}
		return r.trace.time("volume", func() error { return r.proc.attachVolumeForWake(ctx) })
	})
	return r.proc.cell.Init, nil
}

// externals supplies a rebuild's output pipe and sockets, once it has its sandbox.
type externals struct {
	rebuild *rebuild
	name    app.Part
}

func (e externals) Supply(token string) (int, error) {
	proc := e.rebuild.proc
	return fdstate.SupplyPipe(proc.output.File, proc.net.links.Supplier(e.name)).Supply(token)
}

func (r *rebuild) discard() {
	r.cancel()
	<-r.done
	if r.restored != nil {
		r.restored.Discard()
	}
	if r.proc != nil {
		r.proc.close()
	}
	close(r.gone)
}

// restore lets the part run from its image, once spent has returned nil.
func (s *start) restore(ctx context.Context, r *rebuild, spent func() error) (*process, error) {
	var called []app.Part
	if s.name == app.Web {
		called = s.in.calledServers()
	}
	for _, name := range called {
		s.in.wakeByLink(name)
	}
	if r != nil && r.taken.Swap(true) {
		<-r.gone // it may hold locks on the volume
		r = nil
	}
	if r == nil {
		r = s.beginRebuild(s.in.host.wholeWithin(s.name))
	}
	err := s.resume(ctx, r, spent, called)
	if errors.Is(err, pager.ErrNotWhole) {
		if errors.Is(err, image.ErrUnusable) {
			s.in.host.opts.Logger.Warn("image is damaged, and is paged", "stack", s.in.spec.ID, "part", s.name, "error", err)
		}
		r.discard()
		r = s.beginRebuild(0)
		err = s.resume(ctx, r, spent, called)
	}
	var lost error
	if err == nil {
		lost = s.awaitCalled(ctx, r, called)
	}
	s.trace.add(r.trace.list()...)
	if err != nil {
		r.discard()
		return nil, err
	}
	s.note = ""
	if lost != nil { // a request would meet a dead connection in the app's pool. It has run so that it can put its work away.
		r.proc.stop("it was restarted, since " + lost.Error())
		s.in.wakeByLink(app.Web)
	}
	return r.proc, nil
}

func (s *start) beginRebuild(wholeWithin time.Duration) *rebuild {
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	return s.in.beginRebuild(s.name, s.sealed, wholeWithin)
}

// resume lets the part run. The app waits for a cache that it has called, whose timers may close that connection.
func (s *start) resume(ctx context.Context, r *rebuild, spent func() error, called []app.Part) error {
	if err := s.in.wait(ctx, r.done); err != nil {
		return err
	} else if r.err != nil {
		return r.err
	}
	if err := errors.Join(r.attached(), spent()); err != nil {
		return err
	}
	needed := s.in.mustBoot()
	if slices.Contains(called, app.Cache) {
		needed = append(needed, app.Cache)
	}
	if s.name == app.Web && len(needed) > 0 {
		if err := s.trace.time("neighbours", func() error { return s.in.ensureAll(ctx, needed...) }); err != nil {
			return err
		}
	}
	r.proc.shareListener(s.name)
	s.forgetImage()
	failpoint.Hit("resume." + string(s.name))
	r.proc.net.links.Release(s.name) // first, or the watcher could take a socket that the part has emptied for a hang-up
	r.restored.Resume()
	return nil
}

// awaitCalled holds requests while the part runs its due timers, and until it is known whether its connections to the called servers have lasted.
func (s *start) awaitCalled(ctx context.Context, r *rebuild, called []app.Part) (lost error) {
	_ = s.trace.time("timers", func() error { r.restored.AwaitCatchUp(ctx); return nil })
	for _, name := range called {
		var err error
		if name == app.DB {
			err = s.trace.time("database", func() error { return s.in.Ensure(ctx, name) })
		}
		if err != nil || s.in.Parts()[name].Origin == FromBoot {
			lost = fmt.Errorf("its connections to %s were lost", name)
		}
	}
	if s.name == app.Web && lost == nil {
		isOwed := func() bool { return s.in.serversOweAnswer(r.proc.net.links) }
		_ = s.trace.time("queries", func() error { r.restored.AwaitAnswers(ctx, isOwed); return nil })
	}
	return lost
}
