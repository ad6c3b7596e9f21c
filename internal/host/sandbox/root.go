package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// Where a tenant finds its files.
const (
	AppDir  = app.CodeDir
	DataDir = app.DataDir
	TempDir = app.TempDir
)

const (
	// staging is where a root is put together. It exists on every machine, and
	// covers nothing that the root shows.
	staging = "/sys/fs"
	cpuDir  = "/sys/devices/system/cpu"

	readOnly  = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	readWrite = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV

	maxImageTopEntries = 100
	execWithin         = 5 * time.Second
)

var (
	systemDirs = []string{"/bin", "/lib", "/lib32", "/lib64", "/sbin", "/usr"}
	// ownDirs are filled by the sandbox, whatever the root comes from.
	ownDirs = []string{"/dev", "/proc", runDir, "/sys", DataDir, TempDir}

	// tempLinks lead to TempDir. The system's programs expect to write there.
	tempLinks = []string{"/var/tmp", "/var/lib/php/sessions"}

	// devices maps names to major and minor numbers.
	devices = map[string][2]uint32{"null": {1, 3}, "zero": {1, 5}, "full": {1, 7}, "random": {1, 8}, "urandom": {1, 9}, "tty": {5, 0}}
)

// root builds a file tree under dir. It keeps its first error and then does nothing.
type root struct {
	dir string
	err error
}

// enterNewRoot moves the calling thread into a new mount namespace whose read-only
// root holds the sandbox's own folders and what fill adds. The node's /proc is in it
// for the stub, which covers it before any tenant runs.
func enterNewRoot(fill func(*root)) error {
	r := stageRoot()
	for _, dir := range ownDirs {
		r.mkdir(dir)
	}
	r.addDevices()
	r.bind("/proc", "/proc", 0)
	r.show(cpuDir, cpuDir)
	for _, controller := range viewedControllers {
		r.mkdir(filepath.Join(cgroupDir, controller))
	}
	r.write(RubyShim, rubyShim)
	r.write(JavaShim, javaShim)
	r.write(NodeShim, nodeShim+nextShim+pgShim)
	fill(r)
	r.do("make root read-only", makeReadOnly)
	r.do("enter root", func() error { return unix.Chdir(staging) })
	r.do("pivot root", func() error { return unix.PivotRoot(".", ".") })
	r.do("drop old root", func() error { return unix.Unmount(".", unix.MNT_DETACH) })
	return r.err
}

// stageRoot moves the calling thread into a new mount namespace, with an empty root at staging.
func stageRoot() *root {
	r := &root{dir: staging}
	r.do("make mount namespace", func() error { return unix.Unshare(unix.CLONE_NEWNS) })
	if r.err == nil {
		unix.Umask(0) // of this thread alone, since the unshare
	}
	r.do("stop sharing mounts", func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") })
	r.tmpfs("/", unix.MS_NOSUID, "mode=755")
	return r
}

// makeReadOnly waits out a child that was forked while one of the root's files was
// being written: it holds that file open for writing until its exec.
func makeReadOnly() error {
	for deadline := time.Now().Add(execWithin); ; time.Sleep(time.Millisecond) {
		err := unix.MountSetattr(unix.AT_FDCWD, staging, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
		if !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}

// checkIsRootOf makes sure that whoever enters the mount namespace gets the calling
// thread's root. Under a chroot they would get the machine's, with all its files.
func checkIsRootOf(namespace *os.File) error {
	built, err := os.Stat("/")
	if err != nil {
		return err
	}
	if err := enter(namespace, unix.CLONE_NEWNS); err != nil {
		return err
	}
	entered, err := os.Stat("/")
	if err == nil && !os.SameFile(built, entered) {
		return errors.New("this is a chroot, which would not hold apps: use a machine, or a container that changes its root with pivot_root")
	}
	return err
}

func (r *root) addDevices() {
	for name, number := range devices {
		r.do("make /dev/"+name, func() error {
			return unix.Mknod(r.dir+"/dev/"+name, unix.S_IFCHR|0o666, int(unix.Mkdev(number[0], number[1])))
		})
	}
	r.mkdir("/dev/shm")
	r.symlink("/proc/self/fd", "/dev/fd")
	for fd, name := range []string{"stdin", "stdout", "stderr"} {
		r.symlink(fmt.Sprint("/proc/self/fd/", fd), "/dev/"+name)
	}
}

// showSystem fills the root from this machine.
func (r *root) showSystem(shared, hidden []string, links map[string]string) {
	r.mkdir(AppDir)
	r.mkdir(etcDir)
	r.tmpfs(etcDir, 0, "mode=755")
	r.tmpfs(TempDir, unix.MS_RDONLY, "") // the empty layer of a view's overlays
	for _, link := range tempLinks {
		r.mkdir(filepath.Dir(link))
		r.symlink(TempDir, link)
	}
	for _, dir := range systemDirs {
		r.show(dir, dir)
	}
	r.mkdir(FallbackDir)
	r.write(FallbackDir+"/python", pythonFallback)
	r.do("let python run", func() error { return os.Chmod(r.dir+FallbackDir+"/python", 0o755) })
	r.showShared(shared, hidden, links)
}

// showShared adds to the system's folders. Of links, which lead to what is shared, it repeats those in /opt.
func (r *root) showShared(shared, hidden []string, links map[string]string) {
	if hasOwnOpt(shared, links) {
		r.mkdir(optDir)
		r.tmpfs(optDir, 0, "mode=755")
	}
	shown := slices.Clone(systemDirs)
	for _, dir := range slices.Sorted(slices.Values(shared)) {
		if !within(dir, shown...) {
			r.share(dir)
			shown = append(shown, dir)
		} else if info, err := os.Lstat(r.dir + dir); err == nil && info.Mode().Type() == fs.ModeSocket { // no connection passes its folder's overlay
			r.bind(dir, dir, readOnly)
		}
	}
	for link, target := range repeated(links, shown) {
		r.repeat(link, target)
	}
	for _, dir := range hidden {
		if within(dir, shown...) && r.exists(dir) {
			r.tmpfs(dir, unix.MS_RDONLY, "mode=0")
		}
	}
}

// showLinks repeats the machine's links that lie outside taken, wherever the root has nothing of its own.
func (r *root) showLinks(links map[string]string, taken []string) {
	taken = slices.Concat(taken, systemDirs, ownDirs, []string{AppDir, etcDir, optDir})
	for _, link := range tempLinks {
		if _, err := os.Readlink(r.dir + link); !errors.Is(err, unix.EINVAL) { // no shared folder has replaced it
			taken = append(taken, link)
		}
	}
	for link, target := range links {
		if !within(link, taken...) && !r.exists(link) {
			r.repeat(link, target)
		}
	}
}

// repeat makes an entry of linksOn.
func (r *root) repeat(link, target string) {
	if target == "" {
		r.mkdir(link)
		return
	}
	r.mkdir(filepath.Dir(link))
	r.symlink(target, link)
}

func (r *root) share(dir string) {
	r.do("share "+dir, func() error {
		if dir == "/" || dir == "/var" || within(dir, AppDir) || within(dir, ownDirs...) {
			return errors.New("the sandbox uses that path itself: move the folder, for example under /opt")
		}
		for _, link := range tempLinks {
			if within(dir, link) {
				_ = os.Remove(r.dir + link) // unless an earlier folder has replaced it
			}
		}
		info, err := os.Stat(dir)
		if r.mkdir(filepath.Dir(dir)); err == nil && !info.IsDir() {
			r.write(dir, "")
		} else {
			r.mkdir(dir)
		}
		return err
	})
	r.bind(dir, dir, readOnly)
}

// showImage fills the root from an unpacked container image, which is a tenant's:
// none of its links is followed.
// The overlay over it stays beneath the cell's TempDir, from where other cells can copy it.
func (r *root) showImage(dir string, overlay int) {
	r.do("mount image", func() error { return r.attach(overlay, TempDir) })
	var entries []fs.DirEntry
	r.do("list image", func() (err error) {
		if entries, err = os.ReadDir(dir); len(entries) > maxImageTopEntries {
			return fmt.Errorf("its root has over %d entries: move the app into a folder", maxImageTopEntries)
		}
		return err
	})
	r.mkdir("/etc")
	for _, entry := range entries {
		name, from := "/"+entry.Name(), r.dir+TempDir
		if name == etcDir { // it gets an overlay later, and Linux stacks only two
			from = dir
		}
		if mountedOn := name == "/etc" || name == runDir; mountedOn && entry.IsDir() || !mountedOn && !slices.Contains(ownDirs, name) {
			r.show(from+name, name)
		}
	}
}

// show makes a folder, file or link visible at path, if it exists.
func (r *root) show(source, path string) {
	info, err := os.Lstat(source)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		r.do("show "+path, func() error { return err })
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(source)
		r.do("show "+path, func() error { return err })
		r.symlink(target, path)
	case info.IsDir():
		r.mkdir(path)
		r.bind(source, path, readOnly)
	case info.Mode().IsRegular():
		r.write(path, "")
		r.bind(source, path, readOnly)
	}
}

func (r *root) do(what string, step func() error) {
	if r.err != nil {
		return
	}
	if err := step(); err != nil {
		r.err = fmt.Errorf("%s: %w", what, err)
	}
}

func (r *root) exists(path string) bool {
	_, err := os.Lstat(r.dir + path)
	return err == nil
}

func (r *root) mkdir(path string) {
	r.do("make "+path, func() error { return os.MkdirAll(r.dir+path, 0o755) })
}

func (r *root) write(path, text string) {
	r.do("write "+path, func() error { return os.WriteFile(r.dir+path, []byte(text), 0o644) })
	r.do("date "+path, func() error { return os.Chtimes(r.dir+path, ownFileTime, ownFileTime) })
}

func (r *root) symlink(target, path string) {
	r.do("link "+path, func() error { return os.Symlink(target, r.dir+path) })
}

func (r *root) tmpfs(path string, flags uintptr, options string) {
	r.do("mount "+path, func() error { return unix.Mount("tmpfs", r.dir+path, "tmpfs", flags, options) })
}

// bind covers path, even if it is a link, with source.
func (r *root) bind(source, path string, attributes uint64) {
	r.do("mount "+path, func() error {
		tree, err := cloneTree(source, attributes)
		if err != nil {
			return err
		}
		defer unix.Close(tree)
		return r.attach(tree, path)
	})
}

func (r *root) attach(mount int, path string) error {
	return unix.MoveMount(mount, "", unix.AT_FDCWD, r.dir+path, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// cloneTree returns a copy of the mounts at source that is attached nowhere yet.
// It sends no request to the file system at source.
func cloneTree(source string, attributes uint64) (int, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return -1, &fs.PathError{Op: "clone", Path: source, Err: err}
	}
	attr := unix.MountAttr{Attr_set: attributes, Propagation: unix.MS_PRIVATE}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attr); err != nil {
		_ = unix.Close(tree)
		return -1, &fs.PathError{Op: "restrict", Path: source, Err: err}
	}
	return tree, nil
}

// realPaths makes paths absolute, and resolves the links in those that exist.
func realPaths(paths []string) []string {
	var resolved []string
	for _, path := range paths {
		if absolute, err := filepath.Abs(path); err == nil {
			path = absolute
		}
		if target, err := filepath.EvalSymlinks(path); err == nil {
			path = target
		}
		resolved = append(resolved, path)
	}
	return resolved
}

// within reports whether path is one of dirs or lies beneath one.
func within(path string, dirs ...string) bool {
	return app.Within(filepath.Clean(path), dirs...)
}
