package host

import (
	"time"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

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
		if !p.isOfApp() { // a server has only so long to save its data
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
