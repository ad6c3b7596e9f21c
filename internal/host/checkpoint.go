package host

import (
	"context"
	"net"

	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// boundRecovery has a database make a checkpoint whenever its volume says that one is due, until its process ends.
func (p *process) boundRecovery() {
	ctx, cancel := p.whileAlive()
	defer cancel()
	for p.in.spec.CheckpointDue(ctx) {
		if err := p.makeCheckpoint(ctx); err != nil { // PostgreSQL's own checkpoints remain
			p.in.host.opts.Logger.Debug("database made no checkpoint", "stack", p.in.spec.ID, "error", err)
		}
	}
}

func (p *process) whileAlive() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(p.in.ctx)
	go func() {
		_ = wait.On(ctx, p.cell.Init.Dying())
		cancel()
	}()
	return ctx, cancel
}

func (p *process) makeCheckpoint(ctx context.Context) error {
	conn, err := p.dialUnlessFrozen(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return service.Checkpoint(conn)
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
