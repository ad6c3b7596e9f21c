package examples

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

//go:embed reference/node/server.js reference/python/server.py reference/*/Procfile reference/java reference/ruby real
var apps embed.FS

// recipes complete the apps that the benchmark wakes. Each script runs beside the app's own files, which $APP names too.
// $CALLER is the folder that this program runs in.
var recipes = map[string]struct{ from, script string }{
	"node":     {"reference", ""}, // it takes hello's packages
	"python":   {"reference", ""},
	"ruby":     {"reference", ""},
	"java":     {"reference", "javac Server.java"},
	"go":       {"reference", `cd "$CALLER" && CGO_ENABLED=0 go build -o "$APP/server" tidewell/examples/reference/go`},
	"redmine":  {"real", "tar -C /usr/share/redmine -ch --exclude ./instances --exclude ./Gemfile.lock . | tar -x --skip-old-files && bundle lock --local"},
	"miniflux": {"real", `CGO_ENABLED=0 GOBIN="$APP" go install miniflux.app/v2@v2.3.5`},
	"gitea":    {"real", `micromamba create --yes --no-deps --prefix "$APP/conda" --channel conda-forge gitea=1.25 && mv conda/bin/gitea . && rm -r conda`},
}

// Names lists the apps that Unpack knows.
func Names() []string { return slices.Sorted(maps.Keys(recipes)) }

// Unpack writes one of the benchmark's apps, ready to deploy, into the empty folder dir.
func Unpack(ctx context.Context, name, dir string) error {
	recipe, found := recipes[name]
	if !found {
		return fmt.Errorf("no app called %q", name)
	}
	if name == "node" {
		if err := UnpackHello(ctx, dir); err != nil {
			return err
		}
		for _, replaced := range []string{"Procfile", "server.js"} {
			_ = os.Remove(filepath.Join(dir, replaced)) // the copy fails if it is still there
		}
	}
	own, err := fs.Sub(apps, recipe.from+"/"+name)
	if err == nil {
		err = os.CopyFS(dir, own)
	}
	if err != nil {
		return fmt.Errorf("unpack %s: %w", name, err)
	}
	build := exec.CommandContext(ctx, "sh", "-c", `CALLER=$PWD && cd "$0" && APP=$PWD; `+recipe.script, dir)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s (inside the repository, after `scripts/setup scripts/packages-long.txt`): %w\n%s", name, err, output)
	}
	return nil
}
