package host

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// When an app's server ends, its workers may have jobs in hand. They leave as an old version does, while the next boots.

// reviveGap is the least time between two boots of an app that keeps crashing, if nothing asks for it.
const reviveGap = 10 * time.Second

// CrashPrefix begins the Failure of an app that had come up.
const CrashPrefix = "the app has ended: "

// maxOutlived bounds the versions that finish jobs beside the current one, since each has a memory limit of its own.
const maxOutlived = 2

// runsJobs reports whether a version of the app has more to lose than its server.
func (p *process) runsJobs() bool { return len(p.Workers) > 0 || p.hasSidekiq() }

func (p *process) hasSidekiq() bool {
	for member := range p.cell.Members() {
		if service.IsSidekiq(member.Title()) {
			return true
		}
	}
	return false
}

// isOutlived reports whether the server has ended, and nothing has asked the rest to leave yet.
func (p *process) isOutlived() bool {
	return wait.Closed(p.cell.Init.Ended()) && !wait.Closed(p.cell.Init.Dying()) && p.stopNote.Load() == nil
}

// afterMainEnds makes way for the next boot if a version's server has ended. It does nothing to any other process.
func (a *appPart) afterMainEnds(proc *process) {
	if !proc.isOutlived() {
		return
	}
	proc.outlived.Store(true)
	_, contested := a.contestedPort(proc.net, 0)
	if a.in.lockAwake(a.in.ctx) != nil {
		return
	}
	defer a.closeIdle()
	defer a.in.mu.Unlock()
	if a.process != proc {
		wait.Notify(proc.hurried)
		return
	}
	a.unseat(proc.net, 0)
	if contested {
		a.predecessor = proc.gone
	}
	fate := proc.fate()
	a.explain(fate)
	a.status.Note = fate
	a.in.log.Printf("%s is stopped: %s", app.Web, fate)
	a.noteCrash(fate)
}

// countOutlived counts the old versions that run on without their server. The caller holds mu.
func (a *appPart) countOutlived() (count int) {
	for _, old := range a.oldVersions() {
		if wait.Closed(old.cell.Init.Ended()) && !wait.Closed(old.cell.Init.Done()) {
			count++
		}
	}
	return count
}

// awaitFewOutlived comes before a boot. A version whose workers never began leaves at once,
// so this takes long only if the server itself starts what runs the jobs.
func (a *appPart) awaitFewOutlived(ctx context.Context) error {
	for {
		a.in.mu.Lock()
		count := a.countOutlived()
		if a.in.mu.Unlock(); count <= maxOutlived {
			return nil
		} else if !wait.For(ctx, 20*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// startWorkersInTurn is startWorkers, put off for as long as another crash would pass maxOutlived.
func (a *appPart) startWorkersInTurn(proc *process) {
	a.in.mu.Lock()
	proc.workersWait = true
	a.in.mu.Unlock()
	a.admitWorkers()
}

// admitWorkers must come before an old version is closed, which lets a sleep go ahead.
func (a *appPart) admitWorkers() {
	var admitted []*process
	a.in.mu.Lock()
	for proc := range a.in.processes {
		if proc.workersWait && proc.drained == nil && !wait.Closed(proc.cell.Init.Ended()) && a.countOutlived() < maxOutlived {
			proc.workersWait, a.workersBegan = false, time.Now()
			if !a.startWorkersOnceUnlocked(proc) {
				admitted = append(admitted, proc)
			}
		}
	}
	a.in.mu.Unlock()
	for _, proc := range admitted {
		proc.startWorkers()
	}
}

// noteCrash follows an end of the app that nothing has asked for. The caller holds mu.
func (a *appPart) noteCrash(fate string) {
	status := &a.status
	status.Failure, status.Crashed = CrashPrefix+fate, [2]time.Time{time.Now(), status.Crashed[0]}
	a.revive(status.Ready)
}

// discard ends a process whose boot has failed or was called off.
func (a *appPart) discard(proc *process) {
	if init := proc.cell.Init; init.MainPID() == 0 || wait.Closed(init.Dying()) || !proc.runsJobs() {
		proc.close()
		return
	}
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	a.retire(proc, 0)
	a.in.spawn(func() { a.watch(proc) })
}

// revive boots an app that is down until it comes up, since its workers must not wait for a request. It does
// not keep the stack awake, and leaves a later release to its deploy. The caller holds mu, under spawn's rules.
func (a *appPart) revive(lastBoot time.Time) {
	in := a.in
	if !in.release.RunsUnasked() {
		return
	}
	version, asked, pause := in.release.Version, a.status.Asked, max(time.Until(lastBoot.Add(reviveGap)), time.Until(a.backOff.until))
	in.spawn(func() {
		for ; wait.For(in.ctx, pause) && in.lockAwake(in.ctx) == nil; pause = reviveGap {
			isDue := a.status.Asked.Equal(asked) && in.release.Version == version // a later start that fails calls revive itself
			deploying := a.isAwaited()
			if isDue && !deploying {
				a.launch()
			}
			if in.mu.Unlock(); !isDue || !deploying {
				return
			}
		}
	})
}
