package host

import (
	"fmt"
	"os"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// watch waits for a part's process to end, and leaves the part ready to boot.
func (in *Instance) watch(name app.Part, proc *process) {
	defer close(proc.gone)
	if name == app.DB && in.spec.CheckpointDue != nil {
		in.spawn(proc.boundRecovery)
	} else if proc.durable {
		in.spawn(proc.boundReplay)
	} else if name == app.Web {
		in.spawn(proc.boundSessions)
	}
	if name == app.Cache && proc.pager != nil {
		in.spawn(proc.restoreIdleTimeout)
	}
	<-proc.cell.Init.Ended()
	in.retireOutlived(proc)
	<-proc.cell.Init.Dying()
	in.holdCallersOf(name, proc)
	<-proc.cell.Init.Done()
	sealed, keys := in.remains(proc)
	proc.lostData = sealed.DataLost
	if name == app.Web {
		in.admitWorkers()
	}
	proc.close()

	in.mu.Lock()
	p := in.parts[name]
	current := p.running == proc && in.ctx.Err() == nil
	if p.running == proc {
		p.running, p.sealed, p.heldKeys, p.status.Note = nil, sealed, keys, sealed.Note
	}
	if current && name == app.Web && proc.stopNote.Load() == nil {
		in.noteCrash(sealed.Note)
	}
	in.mu.Unlock()
	if current {
		in.log.Printf("%s is stopped: %s", name, sealed.Note)
	}
}

// holdCallersOf makes new connections wait for the successor of a dying process, whose port closes long before it is gone.
func (in *Instance) holdCallersOf(name app.Part, proc *process) {
	var err error
	in.mu.Lock()
	if in.parts[name].running == proc && in.ctx.Err() == nil {
		err = proc.net.holdCallers(name)
		proc.listener.Rescue()
	}
	in.mu.Unlock()
	if err != nil {
		in.log.Printf("%s will not start on a connection: %v", name, err)
	}
}

// remains returns what an ended process leaves for the part's next start.
func (in *Instance) remains(proc *process) (sealed SealedPart, heldKeys *os.File) {
	note := proc.stopNote.Load()
	if note == nil {
		return SealedPart{Note: proc.fate()}, nil
	} else if proc.DataFile == "" {
		return SealedPart{Note: *note, Version: proc.version}, nil
	}
	keys, err := proc.takeFarewell()
	if err == nil && proc.restarts.Load() {
		return SealedPart{Note: *note}, keys
	} else if err == nil {
		defer keys.Close()
		err = persist(in.ctx, func() (err error) { // this is the data's only copy
			sealed, err = in.storeKeys(in.ctx, keys, *note)
			return err
		})
	}
	if err != nil {
		return SealedPart{Note: fmt.Sprintf("%s; its data was lost: %v", *note, err), DataLost: true}, nil
	}
	return sealed, nil
}

// stop asks a running part's program to leave, and kills it if it does not in time.
// It does not wait: see gone. Calls for one process do not overlap.
func (p *process) stop(note string) {
	if p.stopNote.Load() != nil {
		return
	}
	if p.DataFile != "" {
		p.removeDataFile()                   // it would take room from the new one
		_ = persist(p.in.ctx, func() error { // the farewell keeps the error
			p.farewell.close()
			p.farewell = p.prepareFarewell()
			return p.farewell.err
		})
	}
	p.stopNote.Store(&note)
	p.listener.Close()
	go p.killWhenOverdue(time.Now())
	go func() {
		if p.volume != app.Web { // a server has only so long to save its data
			defer p.net.box.LiftCPULimit()()
		}
		if p.askToLeave() != nil {
			p.cell.Init.Kill()
		}
		<-p.cell.Init.Done()
	}()
}

// killWhenOverdue waits on for a Sidekiq. That leaves at its own timeout, which only it knows, and a kill would lose its jobs.
func (p *process) killWhenOverdue(began time.Time) {
	const lookEvery = 250 * time.Millisecond
	ctx, cancel := p.whileAlive()
	defer cancel()
	for pause := p.StopTimeout; wait.For(ctx, pause); pause = lookEvery {
		end := began.Add(service.SidekiqStopLimit)
		if by := p.in.leavesBy.Load(); by != nil && by.After(began) && by.Before(end) {
			end = *by
		}
		if time.Until(end) < lookEvery || !p.hasSidekiq() {
			p.overdue.Store(true)
			p.cell.Init.Kill()
		}
	}
}

func (p *process) askToLeave() error {
	if p.StopAll {
		dealtWith := dismissal{}
		return p.cell.Init.Dismiss(func() error { return p.signalNext(dealtWith) })
	}
	if p.AskToStop != nil {
		if conn, err := p.net.box.Dial(p.in.ctx, p.Port); err == nil {
			defer conn.Close()
			if p.AskToStop(conn) == nil {
				return nil
			}
		}
	}
	return p.cell.Init.Signal(p.StopSignal)
}

func (p *process) removeDataFile() {
	if scratch, err := p.cell.OpenDir(sandbox.TempDir); err == nil {
		_ = scratch.Remove(p.SeedFile) // usually there is none
		_ = scratch.Close()
	}
}
