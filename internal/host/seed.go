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
func (p *process) seedData(ctx context.Context) error {
	if p.imageRoot == "" {
		return nil
	}
	seeds := filepath.Join(p.imageRoot, sandbox.DataDir)
	if info, err := os.Lstat(seeds); err != nil || !info.IsDir() { // a tenant's link must not be followed
		return nil
	}
	if entries, err := os.ReadDir(seeds); len(entries) == 0 {
		return err
	}
	in := p.in
	in.seeding.mu.Lock()
	defer in.seeding.mu.Unlock()
	if in.seeding.done {
		return nil
	}
	step := in.host.opts.Programs.BackupStep("seed_data", strconv.FormatBool(in.spec.NewData))
	if err := in.runTool(ctx, program{Service: step, source: "seed", volume: app.Web, appDir: seeds}, nil, nil); err != nil {
		return fmt.Errorf("copy the image's files to /data: %w", err)
	}
	in.seeding.done = true
	return nil
}
