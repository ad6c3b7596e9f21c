package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/build/plan"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/realapp"
	"tidewell/internal/user/detect"
)

//go:embed next_app
var nextApp embed.FS

const (
	// nextCrowd is the number of apps over which the first one's disk is spread.
	nextCrowd = 50
	// Disks are read once they have not changed for stillTime.
	stillTime  = 10 * time.Second
	inodeBytes = 256
)

// nextFolders are those of a node that grow with such apps, and are reported apart.
var nextFolders = []struct{ folder, what string }{{"releases", "releases"}, {"builds", "the build's cache"}, {"images", "images"}}

// idleNext builds different Next.js apps with one lock file on the nodes, and measures what each takes on all of them asleep.
func (r *run) idleNext(ctx context.Context) error {
	packages, err := os.MkdirTemp(r.Dir, "packages")
	if err != nil {
		return err
	}
	defer os.RemoveAll(packages)
	registry, err := fetchNextPackages(ctx, packages)
	if err == nil {
		err = r.restart(ctx, "--share", packages)
	}
	if err != nil {
		return err
	}
	var apps []*stack
	var readings []map[string]int64
	for {
		if len(apps) <= 1 || len(apps) == r.NextApps {
			reading, err := r.stillDisks(ctx)
			if readings = append(readings, reading); err != nil {
				return err
			} else if len(apps) == r.NextApps {
				break
			}
		}
		r.say("idle: Next.js app %d of %d", len(apps)+1, r.NextApps)
		s, err := r.addNextApp(ctx, packages, registry)
		if err != nil {
			return err
		}
		apps = append(apps, s)
	}
	none, one, all := readings[0], readings[1], readings[2]
	further := func(folder string) float64 { return megabytes(all[folder]-one[folder]) / float64(len(apps)-1) }
	first := megabytes(one[""] - none[""])
	r.report.AddFigure("idle, Next.js: the first app's disk on all nodes", "MB", first)
	r.report.AddFigure("idle, Next.js: each further app's", "MB", further(""))
	for _, part := range nextFolders {
		r.report.AddFigure("idle, Next.js: of that, "+part.what, "MB", further(part.folder))
	}
	r.report.AddFigure(fmt.Sprintf("idle, Next.js: each of %d, from %d", nextCrowd, len(apps)), "MB", (first+(nextCrowd-1)*further(""))/nextCrowd)
	for _, s := range apps {
		if resp, err := r.askOwnPage(ctx, s); err != nil {
			return err
		} else if wake := resp.Header.Get("Tidewell-Wake"); wake != "image" {
			return fmt.Errorf("%s woke as %q, and not from its image", s.name, wake)
		}
	}
	return r.destroy(ctx, apps)
}

// fetchNextPackages fills a cache of npm's, so that the registry is asked once and not by each build.
func fetchNextPackages(ctx context.Context, cache string) (registry string, _ error) {
	dir := filepath.Join(cache, "app")
	defer os.RemoveAll(dir)
	if err := writeNextApp(dir, ""); err != nil {
		return "", err
	}
	var complaints bytes.Buffer
	npm := exec.CommandContext(ctx, "sh", "-c", `npm ci --cache "$0" --ignore-scripts --no-audit --no-fund >&2 && chmod -R a+rX "$0" && npm config get registry`, cache)
	npm.Dir, npm.Stderr = dir, &complaints
	output, err := npm.Output()
	if err != nil {
		return "", fmt.Errorf("fetch Next.js with npm: %w\n%s", err, &complaints)
	}
	return strings.TrimSpace(string(output)), nil
}

func writeNextApp(dir, name string) error {
	files, err := fs.Sub(nextApp, "next_app")
	if err != nil {
		return err
	}
	return cmp.Or(os.CopyFS(dir, files), os.WriteFile(filepath.Join(dir, "app", "name.js"), fmt.Appendf(nil, "export default %q;\n", name), 0o644))
}

func (r *run) addNextApp(ctx context.Context, packages, registry string) (*stack, error) {
	s := &stack{name: "next-" + strings.ToLower(rand.Text()[:8])}
	dir := filepath.Join(r.Dir, s.name)
	defer os.RemoveAll(dir)
	if err := writeNextApp(dir, s.name); err != nil {
		return nil, err
	}
	found, err := detect.Folder(dir, detect.Given{})
	if err != nil {
		return nil, err
	}
	found.Plan.Steps = slices.Insert(found.Plan.Steps, 0, plan.Step{Title: "Download", Command: fmt.Sprintf(`mkdir -p "$npm_config_cache" && cp -r %q/_cacache "$npm_config_cache"`, packages)})
	found.Plan.Env["npm_config_offline"], found.Plan.Env["npm_config_registry"], found.Plan.Writable = "true", registry, found.Scratch
	code := &client.Code{Web: client.Shell(found.Web), Env: found.Env, Path: found.Plan.Path}
	change := client.Change{Code: code, Idle: new(neverIdle), Scratch: &[]string{"/app/" + found.Scratch[0]}}
	var said bytes.Buffer
	if code.Bundle, err = r.api.UploadFolder(ctx, dir, nil, nil); err == nil {
		code.Bundle, err = r.api.Build(ctx, s.name, client.Build{Change: change, Plan: found.Plan}, &said)
	}
	if err == nil {
		_, err = r.api.Deploy(ctx, s.name, change, &said)
	}
	if err != nil {
		return nil, fmt.Errorf("deploy %s: %w\n%s", s.name, err, &said)
	} else if err := r.locate(ctx, s); err != nil {
		return nil, err
	} else if _, err := r.askOwnPage(ctx, s); err != nil {
		return nil, err
	} else if err := r.seal(ctx, s); err != nil {
		return nil, err
	}
	return s, r.settle(ctx, s)
}

func (r *run) askOwnPage(ctx context.Context, s *stack) (response, error) {
	resp, err := r.ask(ctx, s, realapp.Request{Method: "GET", Path: "/"})
	if err == nil && !bytes.Contains(resp.body, []byte(s.name)) {
		err = fmt.Errorf("%s shows another's page: %.200s", s.name, resp.body)
	}
	return resp, err
}

// stillDisks returns what each folder takes on all nodes, and under "" all of them, once the nodes' chores have ended.
func (r *run) stillDisks(ctx context.Context) (last map[string]int64, _ error) {
	for {
		reading, counted := map[string]int64{}, map[uint64]bool{}
		for _, dir := range r.local {
			if err := addFolders(dir, reading, counted); err != nil {
				return nil, err
			}
		}
		if change := reading[""] - last[""]; last != nil && max(change, -change) < 1<<20 {
			return reading, nil
		}
		if last = reading; sleepUntil(ctx, time.Now().Add(stillTime)) != nil {
			return nil, ctx.Err()
		}
	}
}

// addFolders counts folders and inodes too, of which a release has thousands.
func addFolders(nodeDir string, bytes map[string]int64, counted map[uint64]bool) error {
	return fs.WalkDir(os.DirFS(nodeDir), ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if stat := info.Sys().(*syscall.Stat_t); !counted[stat.Ino] {
			top, _, _ := strings.Cut(name, "/")
			counted[stat.Ino] = true
			bytes[top] += stat.Blocks*512 + inodeBytes
			bytes[""] += stat.Blocks*512 + inodeBytes
		}
		return nil
	})
}
