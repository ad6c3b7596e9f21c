package host

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/queues"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// Two of RQ's schedulers would both queue a job, and the lock between them may have run out in a sleep. A worker that finds that lock taken
// asks again only after 10 minutes. So a version's workers begin once the old ones have gone, and the lock is free. See journal/design/wake-for-work.md.

// rqLockPatience outlasts the lock of a scheduler that was killed.
const rqLockPatience = 90 * time.Second

// startWorkersOnceUnlocked returns false, and does nothing, unless the app has RQ or Celery. The caller holds mu, under spawn's rules.
func (a *appPart) startWorkersOnceUnlocked(proc *process) bool {
	in := a.in
	uses := func(queue string) bool {
		return slices.ContainsFunc(in.release.Schedulers, func(library string) bool { return app.QueueOf(library) == queue })
	}
	hasRQ, hasCelery := uses(app.RQ), uses(app.Celery) // whose old workers give no task back if they are killed
	if len(proc.Workers) == 0 || !hasRQ && !hasCelery {
		return false
	}
	ctx, cancel := proc.whileAlive()
	done := make(chan struct{})
	proc.endLockWait = func() { cancel(); <-done }
	in.spawn(func() {
		defer close(done)
		defer cancel()
		if err := a.clearLeftovers(ctx, proc, hasRQ, hasCelery); err != nil && ctx.Err() == nil {
			in.log.Printf("the workers start, though earlier ones may have left a lock or a task: %v", err)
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

func (a *appPart) clearLeftovers(ctx context.Context, proc *process, ofRQ, ofCelery bool) error {
	in := a.in
	if err := a.awaitOldWorkers(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rqLockPatience)
	defer cancel()
	dial, err := in.cache.dialer(ctx)
	if err != nil {
		return err
	}
	heir, access := queues.Heir{Made: proc.made, NodeUser: service.RedisReader, PortOwners: proc.cell.PortOwners}, in.cache.access(dial)
	if ofCelery {
		var held int
		if held, err = heir.ExpireCeleryClaims(ctx, access); held > 0 {
			in.log.Printf("Celery is to queue again the tasks that its last workers held: %d", held)
		}
	}
	if err != nil || !ofRQ {
		return err
	}
	return heir.FreeRQLocks(ctx, access, func() { in.log.Printf("the workers wait until the lock of RQ's scheduler is free") })
}

// awaitOldWorkers takes as long as an old version's drain and stop may.
func (a *appPart) awaitOldWorkers(ctx context.Context) error {
	a.in.mu.Lock()
	versions := a.oldVersions()
	a.in.mu.Unlock()
	for _, old := range versions {
		if len(old.Workers) > 0 {
			if err := wait.On(ctx, old.cell.Init.Done()); err != nil {
				return err
			}
		}
	}
	return nil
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
