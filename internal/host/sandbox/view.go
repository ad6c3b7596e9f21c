package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tidewell/internal/damage"
	"tidewell/internal/engine/stub"
)

// view is a box's own copy of the factory's template, with an overlay for each mount. Its cells copy it in turn.
type view struct {
	namespace     *os.File
	changes, opts int64      // of sharedMounts, when it was made
	ownOpt        bool       // its /opt holds only links and mount points, and is replaced whole
	overlays      []*overlay // each after the one that it is mounted on
	missing       []string   // the shared paths that were away when it was made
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

// newView returns one with only the root, in which cells can be made before furnish.
func (f *Factory) newView() (*view, error) {
	v := &view{ownOpt: f.shared.ownOpt}
	err := stub.OnOwnThread(func() error {
		r := &root{dir: DataDir}
		r.do("enter template", func() error { return enter(f.template, unix.CLONE_NEWNS) })
		r.do("copy template", func() error { return unix.Unshare(unix.CLONE_NEWNS) })
		r.do("mount root", func() error {
			o, err := newOverlay("/", TempDir, readOnly&^unix.MOUNT_ATTR_NODEV)
			if err != nil {
				return err
			}
			v.overlays = []*overlay{o}
			return r.attach(o.mount, "/")
		})
		r.bind("/proc", "/proc", 0)
		r.bind(cpuDir, cpuDir, readOnly)
		r.bind(etcDir, etcDir, readOnly)
		r.do("pass mounts on to cells", func() error { return unix.Mount("", r.dir, "", unix.MS_SHARED, "") })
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

// furnish gives a view, and the cells in it, the template's other mounts. It takes the overlays that the stack has kept.
func (f *Factory) furnish(v *view, stack string) error {
	return stub.OnOwnThread(func() error {
		mounts := map[string]int{}
		defer func() {
			for _, mount := range mounts {
				_ = unix.Close(mount)
			}
		}()
		r := &root{}
		r.do("repeat the system's folders", func() error { return f.repeatMounts(v, stack, mounts) })
		r.do("enter the stack's root", func() error { return enter(v.namespace, unix.CLONE_NEWNS) })
		for _, path := range slices.Sorted(maps.Keys(mounts)) {
			r.do("mount "+path, func() error { return r.attach(mounts[path], path) })
		}
		return r.err
	})
}

// repeatMounts fills mounts with those that the view is to get, by path. It needs a thread of its own.
func (f *Factory) repeatMounts(v *view, stack string, mounts map[string]int) error {
	f.shared.mu.RLock()
	defer f.shared.mu.RUnlock()
	v.changes, v.opts = f.shared.changes.Load(), f.shared.opts.Load()
	for _, path := range f.shared.mounts[1:] {
		o, err := f.borrowShown(stack, path)
		if err != nil {
			return err
		} else if o == nil {
			if err = enter(f.template, unix.CLONE_NEWNS); err != nil {
				return err
			}
			if has, err := hasItsName(path); damage.IsShortage(err) { // which must not leave a view without /usr
				return err
			} else if !has {
				v.missing = append(v.missing, path)
				continue
			}
			o, err = newOverlay(path, TempDir, readOnly)
		}
		var mount int
		if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EINVAL) { // a single file, or a file system such as FAT
			mount, err = cloneTree(path, readOnly)
		} else if err == nil {
			o.root = int(f.templateRoot.Fd()) // what the machine has mounted since is in no view
			v.overlays = append(v.overlays, o)
			mount, err = unix.FcntlInt(uintptr(o.mount), unix.F_DUPFD_CLOEXEC, 0)
		}
		if err != nil {
			return err
		}
		mounts[path] = mount
	}
	return nil
}

// borrowShown returns the stack's kept overlay over what the template has at path, or nil.
func (f *Factory) borrowShown(stack, path string) (*overlay, error) {
	var present unix.Stat_t
	if unix.Fstatat(int(f.templateRoot.Fd()), "."+path, &present, unix.AT_SYMLINK_NOFOLLOW) == nil && present.Nlink > 0 {
		if held, found := f.shelf.find(stack, path, &present); found {
			return f.shelf.borrow(held)
		}
	}
	return nil, nil
}

// hasItsName reports false for a mount whose source was removed or replaced, which Linux does not mount again.
func hasItsName(path string) (bool, error) {
	mount, err := openHandle(path, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return false, err
	}
	defer mount.Close()
	name, err := os.Readlink(fmt.Sprint("/proc/thread-self/fd/", mount.Fd()))
	return name == path, err
}

func (v *view) isStale(path string) bool {
	o, name := v.overlayOf(path)
	return o != nil && o.isStale(name)
}

// overlayOf returns the overlay that shows one of the node's paths, or nil, and the name in it.
func (v *view) overlayOf(path string) (_ *overlay, name string) {
	for _, o := range slices.Backward(v.overlays) {
		if name, holds := strings.CutPrefix(path+"/", o.dir+"/"); holds && path != "/" {
			if o.dir == optDir && v.ownOpt {
				break
			}
			return o, strings.TrimSuffix(name, "/")
		}
	}
	return nil, ""
}

func (v *view) close() {
	for _, o := range v.overlays {
		o.close()
	}
	_ = v.namespace.Close()
}
