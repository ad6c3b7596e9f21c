package host

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// seeding keeps an image's programs from /data until it has the image's files.
type seeding struct {
	mu   sync.Mutex
	done bool
}

// seedData copies an image's files in /data to a volume that nothing was ever written to, or finishes an interrupted copy.
// Only the first release's image counts: a later deploy may fail, and must then leave nothing for the version that serves on.
func (p *process) seedData(ctx context.Context) error {
	in := p.in
	if p.imageRoot == "" || in.spec.IsFirstBundle == nil || !in.spec.IsFirstBundle(p.bundle) {
		return nil
	}
	seeds := filepath.Join(p.imageRoot, sandbox.DataDir)
	if info, err := os.Lstat(seeds); err != nil || !info.IsDir() { // a tenant's link must not be followed
		return nil
	}
	if entries, err := os.ReadDir(seeds); len(entries) == 0 {
		return err
	}
	in.seeding.mu.Lock()
	defer in.seeding.mu.Unlock()
	if in.seeding.done {
		return nil
	}
	isNew, err := in.spec.DataIsNew(ctx)
	if err != nil {
		return err
	}
	step := in.host.opts.Programs.BackupStep("seed_data", strconv.FormatBool(isNew))
	if err := in.runTool(ctx, program{Service: step, source: "seed", volume: app.Web, appDir: seeds}, nil, nil); err != nil {
		return fmt.Errorf("copy the image's files to /data: %w", err)
	}
	in.seeding.done = true
	return nil
}
