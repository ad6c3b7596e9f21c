package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// errHasFiles means that a version cannot boot until all others have left.
var errHasFiles = errors.New("the app has files in /data")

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

// hasFiles reports whether the app has files that two versions must not share.
func (in *Instance) hasFiles(ctx context.Context, release app.Release) (bool, error) {
	if release.Overlap || in.spec.HasFiles == nil {
		return false, nil
	}
	return in.spec.HasFiles(ctx)
}

// bootBeside calls boot for a version that others may run beside. After errHasFiles the process is of no use.
func (in *Instance) bootBeside(ctx context.Context, proc *process, release app.Release, boot func() error) error {
	if release.Overlap || in.spec.GuardFiles == nil {
		return boot()
	}
	o := &overlap{fresh: proc, lost: make(chan struct{})}
	proc.overlap, o.recall = o, in.spec.GuardFiles(o.mayChange)
	hasFiles, err := in.hasFiles(ctx, release)
	if err == nil && !hasFiles {
		err = boot()
	}
	if hasFiles || o.isLost() {
		return errHasFiles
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
	o.serving, o.old = true, in.oldVersions()
	in.spawn(func() {
		defer o.recall()
		for _, old := range o.old {
			select {
			case <-old.gone:
			case <-o.lost:
			}
		}
		if o.isLost() {
			in.bootAgain(o.fresh)
		}
	})
}

// bootAgain stops a version, and boots the app once that has gone.
func (in *Instance) bootAgain(proc *process) {
	in.mu.Lock()
	if in.parts[app.Web].running == proc {
		in.log.Printf("the new version boots again, since the old one has written the first file to /data")
		in.unseat(proc.net, streamsDrainLimit)
	}
	in.mu.Unlock()
	in.closeIdle()
	<-proc.gone
	in.wakeByLink(app.Web)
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

// isAheadOfApp reports whether the app runs an earlier release than that.
func (in *Instance) isAheadOfApp(release app.Release) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.parts[app.Web].running != nil && release.Version > in.release.Version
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
