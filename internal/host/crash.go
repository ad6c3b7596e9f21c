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

// retireOutlived makes way for the next boot if a version's server has ended. It does nothing to any other process.
func (in *Instance) retireOutlived(proc *process) {
	if !proc.isOutlived() {
		return
	}
	proc.outlived.Store(true)
	_, contested := in.contestedPort(proc.net, 0)
	if in.lockAwake(in.ctx) != nil {
		return
	}
	defer in.closeIdle()
	defer in.mu.Unlock()
	p := in.parts[app.Web]
	if p.running != proc {
		wait.Notify(proc.hurried)
		return
	}
	in.unseat(proc.net, 0)
	if contested {
		p.predecessor = proc.gone
	}
	fate := proc.fate()
	p.sealed.Note, p.status.Note = fate, fate
	in.log.Printf("%s is stopped: %s", app.Web, fate)
	in.noteCrash(fate)
}

// countOutlived counts the old versions that run on without their server. The caller holds mu.
func (in *Instance) countOutlived() (count int) {
	for _, old := range in.oldVersions() {
		if wait.Closed(old.cell.Init.Ended()) && !wait.Closed(old.cell.Init.Done()) {
			count++
		}
	}
	return count
}

// awaitFewOutlived comes before a boot. A version whose workers never began leaves at once,
// so this takes long only if the server itself starts what runs the jobs.
func (in *Instance) awaitFewOutlived(ctx context.Context) error {
	for {
		in.mu.Lock()
		count := in.countOutlived()
		if in.mu.Unlock(); count <= maxOutlived {
			return nil
		} else if !wait.For(ctx, 20*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// startWorkersInTurn is startWorkers, put off for as long as another crash would pass maxOutlived.
func (in *Instance) startWorkersInTurn(proc *process) {
	in.mu.Lock()
	proc.workersWait = true
	in.mu.Unlock()
	in.admitWorkers()
}

// admitWorkers must come before an old version is closed, which lets a sleep go ahead.
func (in *Instance) admitWorkers() {
	var admitted []*process
	in.mu.Lock()
	for proc := range in.processes {
		if proc.workersWait && proc.drained == nil && !wait.Closed(proc.cell.Init.Ended()) && in.countOutlived() < maxOutlived {
			proc.workersWait, in.parts[app.Web].workersBegan = false, time.Now()
			admitted = append(admitted, proc)
		}
	}
	in.mu.Unlock()
	for _, proc := range admitted {
		proc.startWorkers()
	}
}

// noteCrash follows an end of the app that nothing has asked for. The caller holds mu.
func (in *Instance) noteCrash(fate string) {
	status := &in.parts[app.Web].status
	status.Failure = "the app has ended: " + fate
	in.revive(status.Ready)
}

// discard ends a process whose boot has failed or was called off.
func (in *Instance) discard(name app.Part, proc *process) {
	if init := proc.cell.Init; name != app.Web || init.MainPID() == 0 || wait.Closed(init.Dying()) || !proc.runsJobs() {
		proc.close()
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.retire(proc, 0)
	in.spawn(func() { in.watch(name, proc) })
}

// revive boots an app that is down until it comes up, since its workers must not wait for a request. It does
// not keep the stack awake, and leaves a later release to its deploy. The caller holds mu, under spawn's rules.
func (in *Instance) revive(lastBoot time.Time) {
	if !in.release.RunsUnasked() {
		return
	}
	p, version := in.parts[app.Web], in.release.Version
	asked, pause := p.status.Asked, max(time.Until(lastBoot.Add(reviveGap)), time.Until(p.backOff.until))
	in.spawn(func() {
		for ; wait.For(in.ctx, pause) && in.lockAwake(in.ctx) == nil; pause = reviveGap {
			isDue := p.status.Asked.Equal(asked) && in.release.Version == version // a later start that fails calls revive itself
			deploying := p.start != nil
			if isDue && !deploying {
				in.begin(app.Web, p)
			}
			if in.mu.Unlock(); !isDue || !deploying {
				return
			}
		}
	})
}
