package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	// catchUpLimit is how long a request waits for the due timers of a part that gets no processor, or no pages.
	catchUpLimit = 2 * time.Second
	// fewOpens on a volume are done sooner than another process can be asked to help.
	fewOpens = 16
)

// restoreError is a failure of the image or of the engine, which a boot gets around.
type restoreError struct{ error }

func (e *restoreError) Unwrap() error { return e.error }

// rebuild makes a part's processes from its image, and leaves them stopped.
type rebuild struct {
	part        *part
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
func (p *part) beginRebuild(sealed SealedPart, wholeWithin time.Duration) *rebuild {
	ctx, cancel := context.WithCancel(p.in.ctx)
	r := &rebuild{part: p, cancel: cancel, gone: make(chan struct{}), done: make(chan struct{}), wholeWithin: wholeWithin}
	if p.in.host.pagesAll || failpoint.Paged() {
		r.wholeWithin = 0
	}
	program := p.kind.program(sealed.Port)
	if program.shunned, program.wokeLent = sealed.ShunnedDevices, sealed.LentBytes > 0; program.Limits.MemoryBytes > 0 {
		program.Limits.MemoryBytes += sealed.LentBytes
	}
	p.in.spawn(func() {
		defer close(r.done)
		r.err = r.run(ctx, program, sealed)
	})
	return r
}

// rebuildAhead rebuilds a part that nothing has asked for yet. The caller holds mu.
func (p *part) rebuildAhead() {
	in, r := p.in, p.beginRebuild(p.sealed, p.wholeWithin)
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

func (r *rebuild) run(ctx context.Context, program program, sealed SealedPart) error {
	p, in := r.part, r.part.in
	var release func()
	err := r.trace.time("queue", func() (err error) {
		ctx := ctx
		if p.queueLimit > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, p.queueLimit)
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
	var volumeFailed atomic.Bool
	var limit func()
	opts := r.options(program, sealed)
	opts.Keeping.Fetch = func(files []kept.File) {
		release() // other stacks' wakes are not to wait for the network
		in.fetchFiles(ctx, files)
	}
	opts.BeforeOpen = func(path string) error {
		if !app.Within(path, sandbox.DataDir) && !app.Within(path, program.folders.Persist...) {
			return nil
		}
		if in.spec.IsWanted != nil && !in.spec.IsWanted() {
			release() // nor for a request that may never come
		}
		volumeFailed.Store(r.attached() != nil)
		if path == sandbox.DataDir && program.isOfApp() && limit == nil {
			limit = p.unlimit() // nameless files are made again there, and had their room
		}
		return r.attached()
	}
	opts.WillOpen = func(paths []string) { in.lookUpAhead(program.volume, paths) }
	err = r.trace.time("rebuild", func() (err error) {
		r.restored, err = capture.Restore(ctx, func() (*stub.Init, error) { return r.claimSandbox(ctx, program) }, opts)
		return err
	})
	if limit != nil {
		limit()
	}
	switch {
	case err == nil:
		r.proc.pager, r.proc.unparked, r.proc.imageLabel = r.restored.Pager(), r.restored.Unparked(), r.restored.Label()
		r.proc.predatesProxy = mayPredateProxy(p.name, sealed) && r.proc.imageLabel != trustsProxyLabel
		p.kind.afterRebuild(r)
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

// lookUpAhead passes on those paths of a sandbox that are on its volume, which is attached if there are any.
func (in *Instance) lookUpAhead(volume app.Part, paths []string) {
	var within []string
	for _, path := range paths {
		if name, ok := strings.CutPrefix(path, sandbox.DataDir+"/"); ok {
			within = append(within, name)
		}
	}
	if len(within) > fewOpens && volume != "" && in.spec.LookUpAhead != nil {
		slices.Sort(within)
		in.spec.LookUpAhead(volume, slices.Compact(within))
	}
}

func (r *rebuild) options(program program, sealed SealedPart) capture.RestoreOptions {
	p, in := r.part, r.part.in
	opts := capture.RestoreOptions{
		Dir:          p.imageDir(),
		Ref:          sealed.Image,
		Image:        p.imageOptions(),
		UID:          in.uid,
		External:     externals{r},
		Keeping:      in.host.keeping(program),
		Eager:        in.host.opts.EagerRestore,
		WholeWithin:  r.wholeWithin,
		LoadShared:   true,
		MemoryBytes:  program.Limits.MemoryBytes,
		Allow:        func(extraBytes int64) error { return r.proc.cell.Allow(extraBytes) },
		TraceDir:     p.traceDir(),
		Sync:         in.syncer(program),
		CatchUpLimit: catchUpLimit,
		JavaShim:     sandbox.JavaShim,
		Overslept:    failpoint.Overslept(),
		Trace: func(step string, took time.Duration) {
			r.trace.add(Phase{Name: "rebuild-" + step, Start: time.Now().Add(-took), Took: took})
		},
	}
	p.kind.tuneRestore(r, &opts)
	return opts
}

func (r *rebuild) claimSandbox(ctx context.Context, program program) (*stub.Init, error) {
	in := r.part.in
	err := r.trace.time("sandbox", func() (err error) {
		if r.proc, err = in.claimProcess(program, nil); err == nil {
			r.part.kind.afterClaim(r.proc)
		}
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
type externals struct{ rebuild *rebuild }

func (e externals) Supply(token string) (int, error) {
	proc := e.rebuild.proc
	return fdstate.SupplyPipe(proc.output.File, proc.net.links.Supplier(e.rebuild.part.name)).Supply(token)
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

// wake lets the part run from its image, once spent has returned nil.
func (s *start) wake(ctx context.Context, r *rebuild, spent func() error) (*process, error) {
	p := s.part
	p.kind.beforeWake(s)
	if r != nil && r.taken.Swap(true) {
		<-r.gone // it may hold locks on the volume
		r = nil
	}
	if r == nil {
		r = s.beginRebuild(p.wholeWithin)
	}
	err := s.resume(ctx, r, spent)
	if errors.Is(err, pager.ErrNotWhole) {
		if errors.Is(err, image.ErrUnusable) {
			p.in.host.opts.Logger.Warn("image is damaged, and is paged", "stack", p.in.spec.ID, "part", p.name, "error", err)
		}
		r.discard()
		r = s.beginRebuild(0)
		err = s.resume(ctx, r, spent)
	}
	if errors.Is(err, kept.ErrChanged) { // an overlay shows a replaced file for as long as anything on the machine holds it
		if err = r.proc.net.box.ShowAnew(); err == nil {
			r.discard()
			r = s.beginRebuild(r.wholeWithin)
			err = s.resume(ctx, r, spent)
		}
	}
	if err == nil {
		_ = s.trace.time("timers", func() error { r.restored.AwaitCatchUp(ctx); return nil })
		p.kind.afterWake(ctx, s, r)
	}
	s.trace.add(r.trace.list()...)
	if err != nil {
		r.discard()
		return nil, err
	}
	s.note = ""
	return r.proc, nil
}

func (s *start) beginRebuild(wholeWithin time.Duration) *rebuild {
	s.part.in.mu.Lock()
	defer s.part.in.mu.Unlock()
	return s.part.beginRebuild(s.sealed, wholeWithin)
}

// resume lets a rebuilt part run.
func (s *start) resume(ctx context.Context, r *rebuild, spent func() error) error {
	p := s.part
	if err := p.in.wait(ctx, r.done); err != nil {
		return err
	} else if r.err != nil {
		return r.err
	}
	if err := errors.Join(r.attached(), spent()); err != nil {
		return err
	} else if err := p.kind.beforeResume(ctx, s); err != nil {
		return err
	}
	r.proc.shareListener(p.name)
	if p.name == app.Web {
		s.loopback = r.proc.loopbackCounts()
	}
	s.forgetImage()
	failpoint.Hit("resume." + string(p.name))
	r.proc.net.links.Release(p.name) // first, or the watcher could take a socket that the part has emptied for a hang-up
	r.restored.Resume()
	return nil
}
