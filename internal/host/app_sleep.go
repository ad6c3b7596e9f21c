package host

import (
	"context"
	"fmt"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/fdstate"
	"tidewell/internal/host/sandbox"
)

// These are the app's hooks for a sleep and for the wake that follows.

func (a *appPart) beforeFreeze(context.Context) { a.sweepSessions() }

func (a *appPart) tuneSave(proc *process, opts *capture.SaveOptions) {
	if !proc.predatesProxy {
		opts.Label = trustsProxyLabel
	}
}

func (a *appPart) afterSave(proc *process) {
	if err := proc.net.box.KeepOverlays(proc.cell); err != nil {
		a.in.host.opts.Logger.Warn("an app's read-only files will get new device numbers at its wake", "stack", a.in.spec.ID, "error", err)
	}
}

// finishStop lets the neighbours run too, since the app may have work to finish with them.
func (a *appPart) finishStop(ctx context.Context, _ *process) error {
	a.in.thaw()
	return a.in.freeze(ctx)
}

// beforeWake wakes the servers that the app's image has connections to.
func (a *appPart) beforeWake(s *start) {
	s.called = nil
	network, err := a.in.network()
	for name, port := range serverPorts {
		if err == nil && network.links.WasConnected(app.Web, port) {
			s.called = append(s.called, name)
			a.in.parts[name].bringUp()
		}
	}
}

func (a *appPart) tuneRestore(_ *rebuild, opts *capture.RestoreOptions) {
	if sizeOf := a.in.spec.DataFileBytes; sizeOf != nil {
		opts.AppVolume = fdstate.Volume{Dir: sandbox.DataDir, SizeOf: sizeOf}
	}
}

// afterWakeMount finds the persisted folders as the sleep has left them.
func (a *appPart) afterWakeMount(proc *process) error {
	proc.useFolders()
	if err := proc.showPersisted(); err != nil {
		return &restoreError{err} // the app has removed one, which a boot makes again
	}
	return nil
}

// beforeResume waits for the servers that must boot, and for a cache that the app has called, whose timers may close that connection.
func (a *appPart) beforeResume(ctx context.Context, s *start) error {
	needed := a.in.mustBoot()
	if slices.Contains(s.called, app.Cache) {
		needed = append(needed, app.Cache)
	}
	if len(needed) == 0 {
		return nil
	}
	return a.awaitNeighbours(ctx, s, needed)
}

// afterWake holds requests until it is known whether the app's connections to the called servers have lasted.
func (a *appPart) afterWake(ctx context.Context, s *start, r *rebuild) {
	var lost app.Part
	if slices.Contains(s.called, app.DB) && s.trace.time("database", func() error { return a.in.Ensure(ctx, app.DB) }) != nil {
		lost = app.DB
	}
	for _, name := range s.called {
		if a.in.Part(name).Origin == FromBoot {
			lost = name
		}
	}
	if lost != "" { // a request would meet a dead connection in the app's pool. It has run so that it can put its work away.
		r.proc.stop(fmt.Sprintf("it was restarted, since its connections to %s were lost", lost))
		a.bringUp()
		return
	}
	if slices.Contains(s.called, app.Cache) {
		if err := a.in.cache.announceExpiries(ctx); err != nil {
			a.in.log.Printf("a client's own cache may still have keys that expired in the sleep: %v", err)
		}
	}
	if a.hasAskedNothing(s, r.proc) {
		return
	}
	isOwed := func() bool { return a.in.serversOweAnswer(r.proc.net.links) }
	_ = s.trace.time("queries", func() error { r.restored.AwaitAnswers(ctx, isOwed); return nil })
}
