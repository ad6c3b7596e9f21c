package host

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/cacheconn"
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
	hasRQ, hasCelery := usesQueue(in.release, app.RQ), usesQueue(in.release, app.Celery) // whose old workers give no task back if they are killed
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
	access := in.cache.access(dial)
	if ofCelery {
		err = proc.expireCeleryClaims(ctx, access)
	}
	if err != nil || !ofRQ {
		return err
	}
	return proc.asHeir().FreeRQLocks(ctx, access, func() { in.log.Printf("the workers wait until the lock of RQ's scheduler is free") })
}

func usesQueue(release app.Release, queue string) bool {
	return slices.ContainsFunc(release.Schedulers, func(library string) bool { return app.QueueOf(library) == queue })
}

func (p *process) asHeir() queues.Heir {
	return queues.Heir{Made: p.made, NodeUser: service.RedisReader, PortOwners: p.cell.PortOwners}
}

// celeryPause follows each return of a version's tasks. One of them may be what killed its worker, and each kill can cost other tasks.
const celeryPause = 10 * time.Minute

// tasksReturned is when a version last had Celery's tasks given back.
type tasksReturned struct {
	version int
	at      time.Time
}

func (p *process) expireCeleryClaims(ctx context.Context, access cacheconn.Access) error {
	if last := p.in.web.tasksReturned.Load(); last != nil && last.version == p.version && time.Since(last.at) < celeryPause {
		return nil
	}
	heir := p.asHeir()
	if p.pager != nil { // its processes are older than their wake
		heir.Made = time.Time{}
	}
	held, err := heir.ExpireCeleryClaims(ctx, access)
	if held > 0 {
		p.in.web.tasksReturned.Store(&tasksReturned{p.version, time.Now()})
		p.in.log.Printf("Celery is to queue again the tasks that its last workers held: %d", held)
	}
	return err
}

// watchCeleryWorkers gives back the tasks of one that dies alone, if it can before that starts again and looks for them.
func (a *appPart) watchCeleryWorkers(proc *process) {
	const lookEvery = time.Second
	in := a.in
	if len(proc.Workers) == 0 || !usesQueue(in.currentRelease(), app.Celery) {
		return
	}
	ctx, cancel := proc.whileAlive()
	defer cancel()
	hasExited := func(w app.WorkerStatus) bool { return w.Restarts > 0 || strings.HasPrefix(w.State, "exited") }
	for seen := []app.WorkerStatus(nil); wait.For(ctx, lookEvery) && a.current() == proc; {
		workers, cache := in.Workers(), in.cache.current()
		if cache != nil && !slices.Equal(workers, seen) && slices.ContainsFunc(workers, hasExited) {
			bounded, end := context.WithTimeout(ctx, queuesTimeout)
			_ = proc.expireCeleryClaims(bounded, in.cache.access(cache.dialUnlessFrozen)) // then Celery's own timeout holds
			end()
			seen = workers
		}
	}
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
