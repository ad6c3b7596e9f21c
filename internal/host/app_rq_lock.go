package host

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/queues"
	"tidewell/internal/wait"
)

// An RQ worker that finds its scheduler's lock taken asks again only after 10 minutes. So a version's workers
// begin once the last holder has given the lock up, or it has run out. See journal/design/wake-for-work.md.

// rqLockPatience outlasts an old version's drain, its stop, and then the lock of a scheduler that was killed.
const rqLockPatience = 150 * time.Second

// startWorkersOnceUnlocked returns false, and does nothing, unless the app has RQ. The caller holds mu, under spawn's rules.
func (a *appPart) startWorkersOnceUnlocked(proc *process) bool {
	in := a.in
	if len(proc.Workers) == 0 || !slices.ContainsFunc(in.release.Schedulers, func(library string) bool { return app.QueueOf(library) == app.RQ }) {
		return false
	}
	ctx, cancel := proc.whileAlive()
	done := make(chan struct{})
	proc.endLockWait = func() { cancel(); <-done }
	in.spawn(func() {
		defer close(done)
		defer cancel()
		if err := a.awaitRQLocks(ctx); err != nil && ctx.Err() == nil {
			in.log.Printf("the workers start, though the lock of RQ's scheduler may be taken: %v", err)
		}
		in.mu.Lock()
		isWanted := proc.drained == nil && in.ctx.Err() == nil && !wait.Closed(proc.cell.Init.Dying())
		if isWanted {
			a.workersBegan = time.Now()
		}
		if in.mu.Unlock(); isWanted {
			proc.startWorkers()
		}
	})
	return true
}

func (a *appPart) awaitRQLocks(ctx context.Context) error {
	in := a.in
	ctx, cancel := context.WithTimeout(ctx, rqLockPatience)
	defer cancel()
	dial, err := in.cache.dialer(ctx)
	if err != nil {
		return err
	}
	holderLeaves := func() bool {
		in.mu.Lock()
		defer in.mu.Unlock()
		return len(a.oldVersions()) > 0
	}
	return queues.AwaitRQLocks(ctx, in.cache.access(dial), holderLeaves, func() {
		in.log.Printf("the workers wait until the lock of RQ's scheduler is free, which after a crash takes up to a minute")
	})
}

// endLockWaits starts the workers that still wait, since nothing would after a wake.
func (a *appPart) endLockWaits() {
	var end func()
	a.in.mu.Lock()
	if a.process != nil {
		end = a.process.endLockWait
	}
	if a.in.mu.Unlock(); end != nil {
		end()
	}
}
