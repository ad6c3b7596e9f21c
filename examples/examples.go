// Package examples carries the app that "tidewell dev" deploys.
package examples

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
)

// files includes the app's node_modules if they were installed before the build,
// as "make build" does.
//
//go:embed all:hello
var files embed.FS

// UnpackHello writes the hello app, ready to deploy, into the empty folder dir.
func UnpackHello(ctx context.Context, dir string) error {
	hello, err := fs.Sub(files, "hello")
	if err == nil {
		err = os.CopyFS(dir, hello)
	}
	if err != nil {
		return fmt.Errorf("unpack the example: %w", err)
	}
	if _, err := os.Stat(filepath.Join(dir, "node_modules")); err == nil {
		return nil
	}
	install := exec.CommandContext(ctx, "npm", "ci", "--omit=optional", "--prefer-offline", "--no-audit", "--no-fund")
	install.Dir = dir
	if output, err := install.CombinedOutput(); err != nil {
		return fmt.Errorf("install the example's packages with npm (or build with \"make build\", which embeds them): %w\n%s", err, output)
	}
	return nil
}
