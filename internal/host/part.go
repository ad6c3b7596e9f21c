package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

// part takes one of a stack's three through its life. It is embedded in its kind, whose hooks it calls on the way.
type part struct {
	in   *Instance
	name app.Part
	kind kind
	// queueLimit, unless zero, is how long a wake may wait for its turn.
	queueLimit time.Duration
	// wholeWithin is how long a wake may take to load the part whole. See journal/design/whole-restores.md.
	wholeWithin time.Duration

	// The rest is guarded by Instance.mu.
	partState
	ahead   *rebuild // begun before anything asked
	last    *process // the latest to run
	status  PartStatus
	backOff backOff
	// heldKeys, unless nil, is what a restart, or a stop on a full disk, has left for the next start, which takes it over.
	heldKeys *os.File
}

// adopt gives a new part what its last sleep has left.
func (p *part) adopt(sealed SealedPart) *part {
	p.rest(sealed)
	p.status.Note = sealed.Note
	return p
}

// Ensure is that of Instance.
func (p *part) Ensure(ctx context.Context) error {
	_, err := p.ensure(ctx)
	return err
}

// Dial is that of Instance.
func (p *part) Dial(ctx context.Context) (net.Conn, error) { return p.in.Dial(ctx, p.name) }

// ensure returns the part's process once it accepts connections. See Instance.Ensure.
func (p *part) ensure(ctx context.Context) (*process, error) {
	in := p.in
	for {
		if err := in.lockAwake(ctx); err != nil {
			return nil, err
		}
		if p.isAtRest() {
			if p.name == app.Web && in.spec.IsSuspended != nil && in.spec.IsSuspended() {
				in.mu.Unlock()
				return nil, app.ErrSuspended
			} else if err := p.backOff.err(time.Now()); err != nil {
				in.mu.Unlock()
				return nil, err
			}
			p.launch()
		}
		proc, s := p.process, p.start
		in.mu.Unlock()
		switch {
		case proc == nil:
			if err := in.wait(ctx, s.done); err != nil {
				return nil, err
			} else if s.err != nil && !errors.Is(s.err, errSuperseded) {
				return nil, s.err
			}
		case proc.leaving():
			if p.kind.afterMainEnds(proc); p.current() != proc {
				continue
			} else if err := in.wait(ctx, proc.gone); err != nil {
				return nil, err
			}
		default:
			return proc, nil
		}
	}
}

// bringUp is ensure for a caller that does not wait. A start logs its own failure.
func (p *part) bringUp() {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	if p.in.ctx.Err() == nil {
		p.in.spawn(func() { _, _ = p.ensure(p.in.ctx) })
	}
}

// launch starts a part that is at rest. The caller holds mu.
func (p *part) launch() {
	in := p.in
	ctx, cancel := context.WithCancelCause(in.ctx)
	s := &start{part: p, sealed: p.sealed, note: p.sealed.Note, heldKeys: p.heldKeys, cancel: cancel, done: make(chan struct{})}
	ahead := p.ahead
	p.begin(s)
	p.ahead, p.last, p.heldKeys = nil, nil, nil
	p.status = PartStatus{Note: s.note, Failure: p.status.Failure, TurnedAway: p.status.TurnedAway, Crashed: p.status.Crashed, Asked: time.Now()}
	in.spawn(func() {
		defer close(s.done)
		defer cancel(nil)
		defer s.heldKeys.Close()
		proc, err := s.run(ctx, ahead)
		if err != nil && ctx.Err() != nil {
			s.err = context.Cause(ctx)
		} else if err != nil {
			s.err = fmt.Errorf("start %s: %w", p.name, err)
			in.log.Printf("%v", s.err)
			p.kind.afterFailure(s)
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		p.finish(s)
		p.status.Note, p.status.Phases = s.note, s.trace.list()
		if err == nil {
			p.install(proc)
		} else if p.status.Note = s.err.Error(); ctx.Err() == nil {
			p.status.TurnedAway = errors.Is(err, pace.ErrBusy) && (p.status.Failure == "" || p.status.TurnedAway)
			p.status.Failure = p.status.Note
			p.kind.noteFailure(s.err)
		}
	})
}

// install makes proc the part's process. The caller holds mu.
func (p *part) install(proc *process) {
	p.serve(proc)
	p.last, p.backOff = proc, backOff{}
	p.status.Origin, p.status.Ready, p.status.Failure, p.status.TurnedAway = FromBoot, time.Now(), "", false
	if proc.pager != nil {
		p.status.Origin = FromImage
	}
	p.kind.noteServing(proc)
	p.in.spawn(func() { p.watch(proc) })
}

// watch waits for a process of the part to end, and leaves the part ready to boot if it was the current one.
func (p *part) watch(proc *process) {
	in := p.in
	defer close(proc.gone)
	p.kind.spawnChores(proc)
	<-proc.cell.Init.Ended()
	p.kind.afterMainEnds(proc)
	<-proc.cell.Init.Dying()
	p.holdCallersOf(proc)
	<-proc.cell.Init.Done()
	sealed, keys := p.kind.afterExit(proc)
	proc.close()
	in.mu.Lock()
	current := p.process == proc && in.ctx.Err() == nil
	if p.process == proc {
		p.vacate(sealed)
		p.heldKeys, p.status.Note = keys, sealed.Note
	}
	if current && proc.stopNote.Load() == nil {
		p.kind.noteCrash(sealed.Note)
	}
	in.mu.Unlock()
	if current {
		in.log.Printf("%s is stopped: %s", p.name, sealed.Note)
	}
}

// holdCallersOf makes new connections wait for the successor of a dying process, whose port closes long before it is gone.
func (p *part) holdCallersOf(proc *process) {
	var err error
	p.in.mu.Lock()
	if p.process == proc && p.in.ctx.Err() == nil {
		err = proc.net.holdCallers(p.name)
		proc.listener.Rescue()
	}
	p.in.mu.Unlock()
	if err != nil {
		p.in.log.Printf("%s will not start on a connection: %v", p.name, err)
	}
}

// state returns a copy, for a caller that does not hold mu.
func (p *part) state() partState {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	return p.partState
}

// current returns the part's process, which may be frozen, or nil.
func (p *part) current() *process { return p.state().process }

// whyImageWasUnusable is empty unless the part has booted in place of a wake.
func (p *part) whyImageWasUnusable() string {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	if !strings.HasPrefix(p.status.Note, unusableNote) {
		return ""
	}
	return strings.ToValidUTF8(p.status.Note, "?")
}

// describe needs mu.
func (p *part) describe() PartStatus {
	status := p.status
	status.State = p.shown(p.in.thawed != nil)
	if p.last != nil && p.last.pager != nil {
		stats := p.last.pager.Stats()
		status.BytesRead, status.Faults, status.FaultTime = stats.BytesRead, stats.Faults, stats.FaultTime
		status.AllFaults, status.SlowFaults = stats.Faults+stats.HeldFaults+stats.ZeroFaults, stats.SlowFaults
	}
	return status
}

func (p *part) imageDir() string { return p.in.host.ImageDir(p.in.spec.ID, p.name) }

func (p *part) imageOptions() image.Options {
	opts := image.Options{Pace: p.in.host.opts.Pace, Stack: string(p.in.spec.ID), CopyFreeBytes: p.in.spec.CopyFreeBytes}
	if fetch := p.in.spec.FetchBlock; fetch != nil {
		opts.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
			return fetch(ctx, p.name, ref, id)
		}
	}
	return opts
}

func (p *part) traceDir() string {
	if p.in.host.opts.TraceDir == "" {
		return ""
	}
	return filepath.Join(p.in.host.opts.TraceDir, string(p.in.spec.ID), string(p.name))
}

// unlimit lifts the limits of the part's volume until limit is called.
func (p *part) unlimit() (limit func()) {
	if p.in.spec.Unlimit == nil {
		return func() {}
	}
	return p.in.spec.Unlimit(p.name)
}
