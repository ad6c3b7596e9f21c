package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// view is a box's own copy of the factory's template, with an overlay for each mount. Its cells copy it in turn.
type view struct {
	namespace     *os.File
	changes, opts int64      // of sharedMounts, when it was made
	ownOpt        bool       // its /opt holds only links and mount points, and is replaced whole
	overlays      []*overlay // each after the one that it is mounted on
}

// listMounts returns the calling thread's mount points that a view repeats one by one, each after its parent.
func listMounts() (paths []string, _ error) {
	list, err := os.Open("/proc/thread-self/mountinfo")
	if err != nil {
		return nil, err
	}
	defer list.Close()
	mounts, err := mountinfo.GetMountsFromReader(list, nil)
	for _, mount := range mounts {
		if !within(mount.Mountpoint, "/proc", "/sys", etcDir, TempDir) {
			paths = append(paths, mount.Mountpoint)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

func (f *Factory) newView() (*view, error) {
	f.shared.mu.RLock()
	v, mounts := &view{changes: f.shared.changes.Load(), opts: f.shared.opts.Load(), ownOpt: f.shared.ownOpt}, f.shared.mounts
	copied := sync.OnceFunc(f.shared.mu.RUnlock)
	defer copied()
	err := stub.OnOwnThread(func() error {
		r := &root{dir: DataDir}
		r.do("enter template", func() error { return enter(f.template, unix.CLONE_NEWNS) })
		r.do("copy template", func() error { return unix.Unshare(unix.CLONE_NEWNS) })
		copied()
		for _, path := range mounts {
			if r.err == nil && hasItsName(path) {
				v.repeat(r, path, f.templateRoot)
			}
		}
		r.bind("/proc", "/proc", 0)
		r.bind(cpuDir, cpuDir, readOnly)
		r.bind(etcDir, etcDir, readOnly)
		// Whoever enters a namespace gets the top mount as its root. A pivot would visit every thread of the machine.
		r.do("cover root", func() error { return unix.Mount(r.dir, "/", "", unix.MS_MOVE, "") })
		r.do("keep namespace", func() (err error) {
			v.namespace, err = openNamespace("mnt")
			return err
		})
		return r.err
	})
	if err != nil {
		v.close()
		return nil, fmt.Errorf("make the stack's root: %w", err)
	}
	return v, nil
}

// hasItsName reports false for a mount whose source was removed or replaced, which Linux does not mount again.
func hasItsName(path string) bool {
	mount, err := openHandle(path, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return false
	}
	defer mount.Close()
	name, _ := os.Readlink(fmt.Sprint("/proc/thread-self/fd/", mount.Fd()))
	return name == path
}

func (v *view) repeat(r *root, path string, templateRoot *os.File) {
	attributes := readOnly
	if path == "/" {
		attributes &^= unix.MOUNT_ATTR_NODEV
	}
	o, err := newOverlay(path, TempDir, attributes)
	if path != "/" && (errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EINVAL)) { // a single file, or a file system such as FAT
		r.bind(path, path, readOnly)
		return
	}
	r.do("mount "+path, func() error {
		if err != nil {
			return err
		}
		o.root = int(templateRoot.Fd()) // what the machine has mounted since is in no view
		v.overlays = append(v.overlays, o)
		return r.attach(o.mount, path)
	})
}

func (v *view) isStale(path string) bool {
	for _, o := range slices.Backward(v.overlays) {
		if name, holds := strings.CutPrefix(path+"/", o.dir+"/"); holds && path != "/" {
			return (o.dir != optDir || !v.ownOpt) && o.isStale(strings.TrimSuffix(name, "/"))
		}
	}
	return false
}

func (v *view) close() {
	for _, o := range v.overlays {
		o.close()
	}
	_ = v.namespace.Close()
}
