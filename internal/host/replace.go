package host

import (
	"context"
	"io"
	"sync"
	"time"

	"tidewell/internal/app"
)

// drainLimit is how long an old version may keep its connections.
const drainLimit = 30 * time.Second

// admitGuest prepares the stack for a process beside its parts, and keeps it from
// freezing until leave is called. In between, the caller may spawn.
func (in *Instance) admitGuest(ctx context.Context) (leave func(), err error) {
	if err := in.lockAwake(ctx); err != nil {
		return nil, err
	}
	in.guests++
	in.work.Add(1)
	in.mu.Unlock()
	leave = sync.OnceFunc(func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.guests--
		in.work.Done()
	})
	// A guest writes to /data as the app does.
	if err = in.spec.Spend(ctx, app.Web); err == nil {
		err = in.ensureAll(ctx, app.DB, app.Cache)
	}
	if err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// Candidate is a new version of the app that runs but gets no requests yet.
type Candidate struct {
	in        *Instance
	proc      *process
	release   app.Release
	bundleDir string
	leave     func()
	decided   sync.Once
}

// Replace boots another release of the app beside the current one, copying its
// output to out, and returns once it accepts connections.
func (in *Instance) Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer) (*Candidate, error) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	leave, err := in.admitGuest(ctx)
	if err != nil {
		return nil, err
	}
	in.mu.Lock()
	port := in.nextWebPort()
	in.mu.Unlock()
	proc, err := in.newProcess(appProgram(in.host.opts.Programs.Web(release, port), string(app.Web), release, bundleDir), out)
	if err != nil {
		leave()
		return nil, err
	}
	c := &Candidate{in: in, proc: proc, release: release, bundleDir: bundleDir, leave: leave}
	if err := in.bootInTurn(ctx, proc); err != nil {
		c.Abandon()
		return nil, err
	}
	proc.output.stopEcho()
	context.AfterFunc(in.ctx, c.Abandon)
	return c, nil
}

// Abandon kills the candidate, unless it was promoted.
func (c *Candidate) Abandon() {
	c.decided.Do(func() {
		defer c.leave()
		c.proc.close()
	})
}

// Promote sends new connections to the candidate. The old version is stopped once
// its connections from Dial have closed, or after 30 s: close the idle ones.
func (c *Candidate) Promote() {
	c.decided.Do(func() {
		defer c.leave()
		in, p := c.in, c.in.parts[app.Web]
		in.mu.Lock()
		defer in.mu.Unlock()
		in.release, in.bundleDir = c.release, c.bundleDir
		for p.start != nil {
			s := p.start
			s.cancel(errSuperseded)
			in.mu.Unlock()
			<-s.done
			in.mu.Lock()
		}
		if ahead := p.ahead; ahead != nil && !ahead.taken.Swap(true) {
			in.spawn(ahead.discard)
		}
		if p.running != nil {
			in.retire(p.running)
		} else {
			c.proc.net.links.Reset(app.Web)
		}
		p.ahead, p.status = nil, PartStatus{Note: "it was deployed", Asked: time.Now()}
		in.install(app.Web, c.proc)
	})
}

// retire stops an old version once it is drained. The caller holds mu.
func (in *Instance) retire(old *process) {
	old.drained = make(chan struct{})
	if old.dialled == 0 {
		close(old.drained)
	}
	in.spawn(func() {
		select {
		case <-old.drained:
		case <-old.gone:
		case <-time.After(drainLimit):
		}
		old.stop("it was replaced")
	})
}
