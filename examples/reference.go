package examples

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
)

//go:embed reference/node/server.js reference/python/server.py reference/*/Procfile
var reference embed.FS

// UnpackReference writes the benchmark's app for a runtime (node, python or go),
// ready to deploy, into the empty folder dir.
func UnpackReference(ctx context.Context, runtime, dir string) error {
	from := path.Join("reference", runtime)
	files, err := reference.ReadDir(from)
	if err != nil {
		return fmt.Errorf("no reference app for %q: use node, python or go", runtime)
	}
	switch runtime {
	case "node": // it needs the same packages as hello
		if err := UnpackHello(ctx, dir); err != nil {
			return err
		}
	case "go":
		build := exec.CommandContext(ctx, "go", "build", "-o", filepath.Join(dir, "server"), "tidewell/examples/reference/go")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build the Go reference app (run this inside the repository): %w\n%s", err, output)
		}
	}
	for _, file := range files {
		content, err := reference.ReadFile(path.Join(from, file.Name()))
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, file.Name()), content, 0o644)
		}
		if err != nil {
			return fmt.Errorf("unpack the reference app: %w", err)
		}
	}
	return nil
}
