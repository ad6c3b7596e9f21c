package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// prepared is an empty database, which new ones copy in place of running initdb. The first of
// them makes it, in each run of the node, so it is never synced and never outlives its PostgreSQL.
type prepared struct {
	mu    sync.Mutex
	ready bool
}

// offerPrepared shows the prepared database to a first boot. Without it, that boot runs initdb.
func (p *process) offerPrepared(ctx context.Context) error {
	dir, ok := p.in.host.EmptyDatabase(ctx)
	if !ok {
		return nil
	}
	return p.cell.Attach(dir, sandbox.AppDir, false)
}

// EmptyDatabase returns the folder of the prepared database, which it may have to make. It logs a failure.
func (h *Host) EmptyDatabase(ctx context.Context) (dir string, ok bool) {
	dir = filepath.Join(h.opts.Dir, "prepared")
	h.prepared.mu.Lock()
	defer h.prepared.mu.Unlock()
	if h.prepared.ready || ctx.Err() != nil {
		return dir, h.prepared.ready
	}
	if err := h.prepare(ctx, dir); err != nil {
		h.opts.Logger.Warn("cannot prepare an empty database", "error", errors.Join(err, os.RemoveAll(dir)))
		return "", false
	}
	if h.prepared.ready = true; h.opts.OnPrepared != nil {
		h.opts.OnPrepared(dir)
	}
	return dir, true
}

func (h *Host) prepare(ctx context.Context, dir string) error {
	uid, release := h.uids.lease(app.NewID("prepared"))
	defer release()
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.Chmod(dir, 0o755), os.Chown(dir, uid, uid)); err != nil {
		return err
	}
	box, err := h.sandboxes.Take()
	if err != nil {
		return err
	}
	defer box.Close()
	var output bytes.Buffer
	status, err := runOnFolder(ctx, box, h.opts.Programs.PreparePostgres(), uid, dir, sandbox.DataDir, nil, &output, nil)
	if err == nil && status != 0 {
		err = fmt.Errorf("exit status %d: %s", status, output.Bytes())
	}
	return err
}
