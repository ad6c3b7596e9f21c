package host

import (
	"context"

	"tidewell/internal/host/service"
)

// boundRecovery has a database make a checkpoint whenever its volume says that one is due, until its process ends.
func (d *postgresPart) boundRecovery(p *process) {
	ctx, cancel := p.whileAlive()
	defer cancel()
	for d.in.spec.CheckpointDue(ctx) {
		if err := p.makeCheckpoint(ctx); err != nil { // PostgreSQL's own checkpoints remain
			d.in.host.opts.Logger.Debug("database made no checkpoint", "stack", d.in.spec.ID, "error", err)
		}
	}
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
