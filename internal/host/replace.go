package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/host/furnish"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// How long an old version may keep its connections. If requests wait for it to leave, and it has
// streams that will not end by themselves, it gets the shorter time.
const drainLimit, streamsDrainLimit = 30 * time.Second, 3 * time.Second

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

// Candidate is a new version of the app that runs but gets no requests yet.
type Candidate struct {
	in        *Instance
	proc      *process
	release   app.Release
	bundleDir string
	leave     func()
	standIn   *start       // not nil if the current version had to go first
	evicted   bool         // and it was running
	trial     *folderTrial // nil unless it changes the files of a persisted folder
	checked   bool         // its files, to the end
	decided   sync.Once
}

// Replace boots another release of the app beside the current one, copying its output to out, and returns once it serves.
// If the two would want the same port or files, the current one is stopped first, and Ensure waits for the outcome.
// migrate, unless nil, is called just before the boot.
func (in *Instance) Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer, migrate func() error) (*Candidate, error) {
	if err := in.cache.giveUpBrokenFile(ctx, release); err != nil {
		return nil, err
	}
	g, err := in.admitGuest(ctx)
	if err != nil {
		return nil, err
	}
	out, finish := detach(g.ctx, out)
	defer finish(nil)
	c := &Candidate{in: in, release: release, bundleDir: bundleDir, leave: g.leave}
	if err := c.boot(g.ctx, out, migrate); err != nil {
		defer c.Abandon()
		return nil, g.blame(err)
	}
	c.proc.output.stopEcho()
	context.AfterFunc(in.ctx, c.Abandon)
	return c, nil
}

const filesReason = "The app has files in /data, which two versions share only with --overlap, so the current one"

func (c *Candidate) boot(ctx context.Context, out io.Writer, migrate func() error) error {
	in := c.in
	network, err := in.network()
	if err != nil {
		return err
	}
	in.web.checkFilesOf(ctx, c.release)
	probe := c.deployProbe(ctx)
	if err := c.prepareFolders(ctx, network, out); err != nil {
		return err
	}
	if hasFiles, err := in.web.hasFiles(ctx, c.release); err != nil {
		return err
	} else if hasFiles { // which a migration may rewrite too
		if err := c.stopFirst(ctx, network, out, filesReason); err != nil {
			return err
		}
	}
	if migrate != nil {
		if err := migrate(); err != nil {
			return err
		}
	}
	if err := c.prepareCache(ctx, func(reason string) error { return c.stopFirst(ctx, network, out, reason) }); err != nil {
		return err
	}
	if !in.spec.Sealed.Parts[app.Web].HasProcess() {
		network.links.Reset(app.Web) // after a crash it still has the listener of the spent image
	}
	in.mu.Lock()
	server := in.web.programOf(c.release, c.bundleDir, in.web.nextPort())
	in.mu.Unlock()
	server.HTTPProbe = probe
	if err := c.startAndJudge(ctx, server, out); !errors.Is(err, errHasFiles) {
		return err
	}
	c.proc.close()
	if err := c.stopFirst(ctx, network, out, filesReason); err != nil {
		return err
	}
	return c.startAndJudge(ctx, server, out)
}

// start boots a server in place of any that the candidate had.
func (c *Candidate) start(ctx context.Context, server program, out io.Writer) (err error) {
	in := c.in
	if c.proc != nil {
		c.proc.close()
	}
	if err := c.freePort(ctx, server.Port, out); err != nil {
		return err
	}
	server.isCandidate = true
	if c.proc, err = in.newProcess(server, out); err != nil {
		return err
	}
	isFirst := c.release.Version == 1
	if isFirst { // no earlier version has jobs to lose
		c.proc.startWorkers()
	}
	boot := func() error {
		if out != nil && c.release.HealthPath != "" {
			fmt.Fprintf(out, "Waiting up to %v for GET %s to pass.\n", server.BootTimeout, c.release.HealthPath)
		}
		return c.proc.bootOnFreePort(ctx)
	}
	if isFirst || c.standIn != nil {
		err = boot()
	} else if err = in.web.bootBeside(ctx, c.proc, c.release, boot); errors.Is(err, errHasFiles) {
		return err
	}
	if err != nil {
		in.host.reportFailedBoot(in.spec.ID, c.release)
		return fmt.Errorf("start the new version: %w", err)
	}
	return nil
}

func (c *Candidate) freePort(ctx context.Context, own int, out io.Writer) error {
	network, err := c.in.network()
	if err != nil {
		return err
	} else if err := c.in.web.awaitOldVersions(ctx, own); err != nil { // the current one need not stop for those
		return err
	}
	if port, contested := c.in.web.contestedPort(network, own); contested {
		return c.stopFirst(ctx, network, out, fmt.Sprintf("The current version holds port %d, so it", port))
	}
	return nil
}

// stopFirst is evict, once, with a notice.
func (c *Candidate) stopFirst(ctx context.Context, n *network, out io.Writer, reason string) error {
	if c.standIn != nil {
		return nil
	}
	if out != nil && c.release.Version > 1 {
		fmt.Fprintln(out, reason, "stops first. Requests wait for the new one, and get a 503 to try again if that takes over 4 s.")
	}
	return c.evict(ctx, n)
}

// evict stops the current version, and stands in for a start of the app until the
// candidate is promoted or abandoned. If it is abandoned, the current release boots again.
func (c *Candidate) evict(ctx context.Context, n *network) error {
	in, p := c.in, &c.in.web
	drain, release := drainLimit, func() {}
	if current := in.web.current(); current != nil {
		drain, release = current.awaitLull(ctx)
	}
	if err := context.Cause(ctx); err != nil {
		release()
		return err
	}
	in.mu.Lock()
	old := in.web.unseat(n, drain)
	c.standIn, c.evicted = p.reserve(), old != nil
	if old != nil { // for the boot that follows if this is called off
		p.predecessor = old.gone
	}
	in.mu.Unlock()
	release()
	in.web.closeIdle()
	return in.web.awaitOldVersions(ctx, 0)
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
	in.release, in.bundleDir = release, bundleDir
	in.limitCPU(network.box, release)
	if old := in.web.unseat(network, drainLimit); old != nil && contested {
		in.web.predecessor = old.gone
	}
}

// unseat is displace for a successor that does not run yet.
func (a *appPart) unseat(n *network, drain time.Duration) *process {
	old := a.displace(n, drain)
	a.vacate(SealedPart{Note: "it was stopped for a deploy"})
	a.status.Note, a.status.Failure, a.backOff = a.sealed.Note, "", backOff{}
	return old
}

// displace ends whatever the app has: a start, an image or a process, which it
// returns. The caller holds mu, which displace may let go of for a while.
func (a *appPart) displace(n *network, drain time.Duration) *process {
	if s := a.start; a.isAwaited() {
		reservation := a.reserve() // or those who wait for the start would begin the next before mu is ours again
		s.cancel(errSuperseded)
		a.in.mu.Unlock()
		<-s.done
		a.in.mu.Lock()
		a.unreserve(reservation)
	}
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

// stepDown lets those who waited for the stand-in look again. The caller holds mu.
func (c *Candidate) stepDown() {
	c.in.cache.mode.forCandidate = false
	if c.standIn != nil {
		c.in.web.unreserve(c.standIn)
	}
}

// Abandon kills the candidate, unless it was promoted.
func (c *Candidate) Abandon() {
	c.decided.Do(func() {
		defer c.leave()
		if c.proc != nil {
			c.proc.close()
		}
		c.decideFolders(furnish.Failed)
		c.in.mu.Lock()
		c.stepDown()
		c.in.mu.Unlock()
		if c.evicted { // its workers must not wait for a request
			c.in.web.bringUp()
		}
	})
}

// Promote sends new connections to the candidate. The old version is stopped once
// its connections from Dial have closed, or after 30 s: close the idle ones.
func (c *Candidate) Promote() {
	c.decided.Do(func() {
		defer c.leave()
		defer c.decideFolders(furnish.Current)
		in, p := c.in, &c.in.web
		in.mu.Lock()
		defer in.mu.Unlock()
		in.release, in.bundleDir = c.release, c.bundleDir
		in.limitCPU(c.proc.net.box, c.release)
		c.stepDown()
		in.web.displace(c.proc.net, drainLimit)
		p.status = PartStatus{Note: "it was deployed", Asked: time.Now()}
		c.proc.startWorkers()
		p.install(c.proc)
	})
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
