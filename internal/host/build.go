package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/host/egress"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// ErrBuildExited marks a build command that has failed by itself, within its limits.
var ErrBuildExited = errors.New("the build command exited")

// BuildSpec describes a build command. It runs in a sandbox of its own with
// outbound connections, unless its release has them off, but no database, cache or /data.
type BuildSpec struct {
	ID      app.ID
	Release app.Release // for Env, Limits and Off
	// Dir is the app's folder, which the command may change. Its files belong to
	// the stack's uid afterwards. It must be a private copy.
	Dir string
	// Shown has folders of the node's to show read-only, by the empty folders in Dir that they cover.
	Shown  map[string]string
	Argv   []string
	Output io.Writer
}

// Build runs a build command, behind all apps, and fails unless it exits with status 0. An app's builds take turns, as each has its whole limits.
func (h *Host) Build(ctx context.Context, spec BuildSpec) error {
	done, err := h.awaitBuildTurn(ctx, spec.ID.Name())
	if err != nil {
		return err
	}
	defer done()
	uid, release := h.uids.lease(spec.ID)
	defer release()
	if err := handOver(spec.Dir, uid); err != nil {
		return fmt.Errorf("hand the folder to the build: %w", err)
	}
	box, err := h.sandboxes.Take()
	if err != nil {
		return err
	}
	defer box.Close()
	defer box.Yield()()
	outbound := h.outbound
	outbound.Logf = func(format string, args ...any) { fmt.Fprintf(cmp.Or(spec.Output, io.Discard), format+"\n", args...) }
	outbound.Gate = func(context.Context) error { // a build has no state that could be stale
		if spec.Release.IsOff(app.CallingOut) {
			return egress.ErrOff
		}
		return nil
	}
	defer egress.Serve(box.Exit, box.Resolver, outbound).Close()

	limitBytes := cmp.Or(spec.Release.Limits.DiskBytes, app.DefaultDiskBytes)
	ctx, stop := whileDiskHasRoom(ctx, spec.Dir)
	defer stop(nil)
	status, err := runOnFolder(ctx, box, h.opts.Programs.Command(spec.Release, spec.Argv), uid, spec.Dir, sandbox.AppDir, spec.Shown, spec.Output, watchFolder(spec.Dir, limitBytes, stop))
	if err == nil && status != 0 {
		err = fmt.Errorf("%w with status %d", ErrBuildExited, status)
	} else if err == nil {
		err = checkFolder(spec.Dir, 0, limitBytes)
	}
	return err
}

func (h *Host) awaitBuildTurn(ctx context.Context, name string) (done func(), _ error) {
	for own := make(chan struct{}); ; {
		other, taken := h.builds.LoadOrStore(name, own)
		if !taken {
			return func() { h.builds.Delete(name); close(own) }, nil
		}
		if err := wait.On(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}

// handOver passes over the folders that uid has already, which are an earlier command's.
func handOver(dir string, uid int) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			if info, err := entry.Info(); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == uid && path != dir {
				return fs.SkipDir
			}
		}
		return os.Lchown(path, uid, uid)
	})
}
