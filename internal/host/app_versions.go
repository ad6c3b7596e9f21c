package host

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// How long an old version may keep its connections. If requests wait for it to leave, and it has
// streams that will not end by themselves, it gets the shorter time.
const drainLimit, streamsDrainLimit = 30 * time.Second, 3 * time.Second

// versionState is what only a process of the app has.
type versionState struct {
	overlap *overlap // nil unless it booted beside other versions
	// predatesProxy marks an app whose image believes X-Forwarded-* only from 127.0.0.1.
	predatesProxy bool
	outlived      atomic.Bool // its server had ended before it was stopped

	// The rest is guarded by Instance.mu.
	workersWait bool          // for old versions to leave
	endLockWait func()        // unless nil, ends their wait for RQ's lock. Call it without mu
	drained     chan struct{} // nil until it is retired, and then closed with its last connection from Dial
	hurried     chan struct{} // is made with drained, and gets a token when that is no longer waited for
}

// LeaveNoWebImage wakes the app if it is in an image, which holds none of its file locks and hears no SIGTERM.
// A guest would take /data for its own, and the app later write from what it remembers.
// An app that does not come up is no obstacle once its image is gone: a deploy may be its cure.
func (in *Instance) LeaveNoWebImage(ctx context.Context) error {
	inImage := func() bool { return in.web.state().sealed.HasProcess() }
	if !inImage() {
		return nil
	}
	err := in.Ensure(ctx, app.Web)
	if err == nil || !inImage() {
		return nil
	} else if _, lacksFiles := errors.AsType[bundleError](err); lacksFiles && damage.Proved(err) {
		return in.web.giveUpImage(ctx, err)
	}
	return err
}

// giveUpImage is for an image whose release is lost, and which would keep out the deploy that brings another.
func (a *appPart) giveUpImage(ctx context.Context, why error) error {
	network, err := a.in.network()
	if err := cmp.Or(err, a.in.spec.Spend(ctx, app.Web)); err != nil {
		return err
	} else if err := a.in.lockAwake(ctx); err != nil {
		return err
	}
	defer a.in.mu.Unlock()
	if a.sealed.HasProcess() { // or a request has found the files after all
		a.unseat(network, drainLimit)
		a.explain(why.Error())
	}
	return nil
}

// SetRelease retires the current version, and has the app's next start boot another release.
func (in *Instance) SetRelease(release app.Release, bundleDir string) {
	network, err := in.network()
	if err != nil {
		return // nothing can run in this instance
	}
	port, _ := service.FixedPort(release)
	_, contested := in.web.contestedPort(network, port)
	if in.lockAwake(in.ctx) != nil {
		return
	}
	defer in.mu.Unlock()
	in.work.Add(1)
	defer in.work.Done()
	in.changeRelease(network, release, bundleDir)
	if old := in.web.unseat(network, drainLimit); old != nil && contested {
		in.web.predecessor = old.gone
	}
}

// changeRelease needs mu. Only this, or a start that succeeds, ends a failure.
func (in *Instance) changeRelease(n *network, release app.Release, bundleDir string) {
	in.release, in.bundleDir, in.web.status.Failure = release, bundleDir, ""
	in.limitCPU(n.box, release)
}

// unseat is displace for a successor that does not run yet.
func (a *appPart) unseat(n *network, drain time.Duration) *process {
	old := a.displace(n, drain)
	a.vacate(SealedPart{Note: "it was stopped for a deploy"})
	a.status.Note, a.backOff = a.sealed.Note, backOff{}
	return old
}

// displace ends whatever the app has: a start, an image or a process, which it
// returns. The caller holds mu, which displace may let go of for a while.
func (a *appPart) displace(n *network, drain time.Duration) *process {
	a.endStart()
	if ahead := a.ahead; ahead != nil && !ahead.taken.Swap(true) {
		a.in.spawn(ahead.discard)
	}
	a.ahead = nil
	n.links.Reset(app.Web)
	if a.isUp() {
		a.retire(a.process, drain)
	}
	return a.process
}

// endStart calls off a start, which may bring the app up all the same. The caller holds mu, which endStart may let go of for a while.
func (a *appPart) endStart() {
	if s := a.start; a.isAwaited() {
		reservation := a.reserve() // or those who wait for the start would begin the next before mu is ours again
		s.cancel(errSuperseded)
		a.in.mu.Unlock()
		<-s.done
		a.in.mu.Lock()
		a.unreserve(reservation)
	}
}

// retire stops an old version once it is drained. The caller holds mu.
func (a *appPart) retire(old *process, drain time.Duration) {
	old.drained, old.hurried = make(chan struct{}), make(chan struct{}, 1)
	if len(old.dialled) == 0 {
		close(old.drained)
	}
	a.in.spawn(func() {
		select {
		case <-old.drained:
		case <-old.gone:
		case <-old.hurried:
		case <-time.After(drain):
		}
		old.stop("it was replaced")
	})
}

// HurryOldVersions leaves the versions that deploys have replaced at most drain more for their connections,
// and less if their stop could then outlast goneWithin. A freeze would wait for each of the channels.
func (in *Instance) HurryOldVersions(drain, goneWithin time.Duration) (gone []<-chan struct{}) {
	in.leavesBy.Store(new(time.Now().Add(goneWithin)))
	in.mu.Lock()
	defer in.mu.Unlock()
	for old := range in.processes {
		if hurried := old.hurried; hurried != nil && !wait.Closed(old.gone) {
			time.AfterFunc(min(drain, max(goneWithin-old.StopTimeout, streamsDrainLimit)), func() { wait.Notify(hurried) })
			gone = append(gone, old.gone)
		}
	}
	return gone
}
