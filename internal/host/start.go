package host

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/platform"
	"tidewell/internal/failpoint"
	"tidewell/internal/pace"
)

// bootTurn is how long a boot keeps its turn among the node's cold starts. One that
// takes longer is mostly waiting, perhaps for a neighbour that needs a turn too.
const bootTurn = 2 * time.Second

// unusableNote begins the reason for a boot in place of a wake. It outlasts one sleep, as a boot ahead has slept before anyone looks.
const unusableNote = "its image was unusable: "

// errSuperseded ends a start of the app whose release is no longer the current one.
var errSuperseded = errors.New("a newer release took its place")

// start is one attempt to bring a part up. Everyone who asks meanwhile shares it.
type start struct {
	part     *part
	sealed   SealedPart
	note     string // why it boots
	trace    trace
	called   []app.Part // the servers that the app's image has connections to
	loopback string     // the stack's counts, from before the part resumed

	heldKeys *os.File // see part

	cancel context.CancelCauseFunc
	done   chan struct{}
	err    error
}

// run wakes the part, or else boots it. The image is spent meanwhile.
func (s *start) run(ctx context.Context, ahead *rebuild) (*process, error) {
	in, name, kind := s.part.in, s.part.name, s.part.kind
	defer func() { failpoint.HitFor(in.spec.ID.Name(), "up."+string(name)) }()
	spent := in.inBackground(func() error {
		return s.trace.time("spend", func() error { return in.spec.Spend(ctx, name) })
	})
	if err := kind.beforeStart(ctx); err != nil {
		return nil, err
	}
	if s.sealed.HasProcess() {
		var proc *process
		err := persist(ctx, func() (err error) {
			proc, err = s.wake(ctx, ahead, spent)
			ahead = nil
			return err
		})
		var failed *restoreError
		if ctx.Err() != nil || !errors.As(err, &failed) {
			return proc, err
		}
		s.note = unusableNote + cmp.Or(s.sealed.CheckPlatform(platform.Here()), error(failed)).Error() // a node that cannot run it may not have it either
		s.sealed = s.sealed.WithoutProcess()                                                           // it has not run, so its spare data is still current
		in.log.Printf("%s boots because %s", name, s.note)
		in.host.opts.Logger.Warn("image is unusable", "stack", in.spec.ID, "part", name, "error", failed.error)
	}
	if err := kind.beforeBoot(ctx, s); err != nil {
		return nil, err
	} else if err := spent(); err != nil {
		return nil, err
	}
	return kind.boot(ctx, s)
}

func (s *start) forgetImage() {
	s.part.in.mu.Lock()
	defer s.part.in.mu.Unlock()
	s.part.spend(s.note)
}

// bootBehindHold has the part's callers wait until boot has returned.
func (s *start) bootBehindHold(proc *process, boot func() error) error {
	name := s.part.name
	return s.trace.time("boot", func() error {
		if err := proc.net.holdCallers(name); err != nil {
			return err
		}
		proc.net.links.Reset(name)
		failpoint.Hit("boot." + string(name))
		if err := boot(); err != nil {
			return err
		}
		proc.shareListener(name)
		return proc.net.admitCallers(name)
	})
}

// bootOnFreePort is bootInTurn for a process whose port is not kept for it, as a server's is.
func (p *process) bootOnFreePort(ctx context.Context) error {
	if err := p.awaitFreePort(ctx); err != nil {
		return err
	}
	return p.bootInTurn(ctx)
}

func (p *process) bootInTurn(ctx context.Context) error {
	release, err := p.in.host.opts.Pace.Admit(ctx, pace.ColdStart, string(p.in.spec.ID))
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	defer time.AfterFunc(bootTurn, release).Stop()
	return p.boot(ctx)
}
