package host

import (
	"context"
	"net"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// A chore is what the node does for a process beside its requests. None may show in an image.

// spawnChore is under spawn's rules.
func (p *part) spawnChore(chore func(*process), proc *process) { p.in.spawn(func() { chore(proc) }) }

func (p *process) whileAlive() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(p.in.ctx)
	go func() {
		_ = wait.On(ctx, p.cell.Init.Dying())
		cancel()
	}()
	return ctx, cancel
}

// dialUnlessFrozen returns a connection that a freeze closes. The server then ends the checkpoint after its wake.
func (p *process) dialUnlessFrozen(ctx context.Context) (net.Conn, error) {
	p.in.sleepMu.Lock()
	defer p.in.sleepMu.Unlock()
	if p.frozen != nil {
		return nil, ErrBusy
	}
	conn, err := p.net.box.Probe(ctx, p.Port)
	if err != nil {
		return nil, err
	}
	chore := &choreConn{conn, p}
	p.chores.Store(chore, nil)
	return chore, nil
}

type choreConn struct {
	net.Conn
	to *process
}

func (c *choreConn) Close() error {
	c.to.chores.Delete(c)
	return c.Conn.Close()
}

// note returns what keepNote has written, if anything.
func (p *process) note(name string) (text string) {
	if scratch, err := p.cell.OpenDir(sandbox.TempDir); err == nil {
		defer scratch.Close()
		text, _ = readNote(scratch, name)
	}
	return text
}

// keepNote writes a hint into the /tmp of a server, unless that is being saved.
func (p *process) keepNote(name, text string) {
	p.in.sleepMu.Lock()
	defer p.in.sleepMu.Unlock()
	if p.frozen == nil {
		p.writeNote(name, text)
	}
}

func (p *process) writeNote(name, text string) {
	if scratch, err := p.cell.OpenDir(sandbox.TempDir); err == nil {
		defer scratch.Close()
		_ = p.placeFile(scratch, name, []byte(text))
	}
}
