package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/host/deploy"
	"tidewell/internal/wait"
)

// overlap watches a version that boots beside others, which it may while /data has no files. The first file
// makes the volume one side's. The other may have found it empty, and is fenced: it can change no file from then on.
//
//	the file comes                      fenced       which then
//	before the new version serves       the new      is killed, and boots again alone
//	later, from an old version          the new      is stopped, and boots again alone
//	later, from anything else           the old      go on leaving
type overlap struct {
	fresh  *process
	recall func()        // ends the watch
	lost   chan struct{} // closed when fresh is fenced

	mu      sync.Mutex // guards the fields below, and comes after Instance.mu
	serving bool
	old     []*process
	fenced  []*process
}

// HasFiles reports whether the app has files that two versions must not share.
func (a *appPart) HasFiles(ctx context.Context, release app.Release) (bool, error) {
	if release.Overlap || a.in.spec.HasFiles == nil {
		return false, nil
	}
	return a.in.spec.HasFiles(ctx)
}

// bootBeside calls boot for a version that others may run beside. After deploy.ErrHasFiles the process is of no use.
func (a *appPart) bootBeside(ctx context.Context, proc *process, release app.Release, boot func() error) error {
	if release.Overlap || a.in.spec.GuardFiles == nil {
		return boot()
	}
	o := &overlap{fresh: proc, lost: make(chan struct{})}
	proc.overlap, o.recall = o, a.in.spec.GuardFiles(o.mayChange)
	hasFiles, err := a.HasFiles(ctx, release)
	if err == nil && !hasFiles {
		err = boot()
	}
	if hasFiles || o.isLost() {
		return deploy.ErrHasFiles
	}
	return err
}

func (o *overlap) isLost() bool { return o != nil && wait.Closed(o.lost) }

// mayChange is the volume's guard. The kernel holds a folder's lock for the caller, so it must wait for no process.
func (o *overlap) mayChange(tid int, isNaming bool) bool {
	isCaller := func(p *process) bool { return p.cell.HasThread(tid) }
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.fenced != nil || !isNaming:
	case o.serving && !slices.ContainsFunc(o.old, isCaller):
		o.fenced = o.old
	default:
		o.fenced = []*process{o.fresh}
		close(o.lost)
		if !o.serving {
			defer o.fresh.cell.Init.Kill()
		}
	}
	return !slices.ContainsFunc(o.fenced, isCaller)
}

// serve notes that the new version gets the requests from now on. The caller holds Instance.mu.
func (o *overlap) serve() {
	if o == nil {
		return
	}
	in := o.fresh.in
	o.mu.Lock()
	defer o.mu.Unlock()
	o.serving, o.old = true, in.web.oldVersions()
	in.spawn(func() {
		defer o.recall()
		for _, old := range o.old {
			select {
			case <-old.gone:
			case <-o.lost:
			}
		}
		if o.isLost() {
			in.web.bootAgain(o.fresh)
		}
	})
}

// bootAgain stops a version, and boots the app once that has gone.
func (a *appPart) bootAgain(proc *process) {
	a.in.mu.Lock()
	if a.process == proc {
		a.in.log.Printf("the new version boots again, since the old one has written the first file to /data")
		a.unseat(proc.net, streamsDrainLimit)
	}
	a.in.mu.Unlock()
	a.closeIdle()
	<-proc.gone
	a.bringUp()
}

// abandon ends the watch of a version that never served.
func (o *overlap) abandon() {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.serving {
		o.recall()
	}
}

// isBehind reports whether the app runs an earlier release than that.
func (a *appPart) isBehind(release app.Release) bool {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	return a.process != nil && release.Version > a.in.release.Version
}

// fenceUnlessFirst returns a guard that lets the process change no file if another has made the first: it may have found none.
func (p *process) fenceUnlessFirst() func(tid int, isNaming bool) bool {
	var first sync.Once
	var isFenced atomic.Bool
	return func(tid int, isNaming bool) bool {
		if isNaming {
			first.Do(func() { isFenced.Store(!p.cell.HasThread(tid)) })
		}
		return !isFenced.Load() || !p.cell.HasThread(tid)
	}
}
