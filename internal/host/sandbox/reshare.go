package sandbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// sharedMounts are the files and folders that the template has a mount for, which stays with one that is replaced.
type sharedMounts struct {
	ownOpt  bool                     // see hasOwnOpt
	ever    atomic.Pointer[[]string] // each path that has been shared
	changes atomic.Int64             // counts changes to the template
	opts    atomic.Int64             // counts those that replaced its /opt
	looked  atomic.Int64             // when /opt was last searched, in Unix nanoseconds

	mu     sync.RWMutex // held to change the template, and to copy it
	mounts []string     // all of the template's
	links  map[string]string
	stamps map[string]unix.Timespec // of the folders with links, before the last search
}

// replaceable leaves out the shared folders with a hidden one inside, which a new mount would uncover. The caller holds shared.mu.
func (f *Factory) replaceable() []string {
	return slices.DeleteFunc(slices.Clone(f.shared.mounts), func(path string) bool {
		return !slices.Contains(*f.shared.ever.Load(), path) || within(path, systemDirs...) ||
			slices.ContainsFunc(f.opts.HiddenDirs, func(hidden string) bool { return within(hidden, path) })
	})
}

// reshare gives the template the machine's present version of each shared file and folder, and returns their paths.
// It searches /opt if that was not done within maxAge, or a link may have changed.
func (f *Factory) reshare(maxAge time.Duration) (paths []string) {
	f.followOpt(maxAge)
	f.shared.mu.Lock()
	defer f.shared.mu.Unlock()
	paths = f.replaceable()
	for _, path := range paths {
		var present, shown unix.Stat_t
		if unix.Lstat(path, &present) != nil || unix.Fstatat(int(f.templateRoot.Fd()), "."+path, &shown, 0) != nil ||
			present.Dev == shown.Dev && present.Ino == shown.Ino || (present.Mode^shown.Mode)&unix.S_IFMT != 0 {
			continue
		}
		if err := stub.OnOwnThread(func() error { return f.mountAnew(path, path) }); err != nil {
			f.opts.Logger.Warn("apps miss a shared path that was replaced", "path", path, "error", err)
		}
		f.shared.changes.Add(1)
	}
	return paths
}

// mountAnew moves the calling thread into the template, and puts its source at path there.
func (f *Factory) mountAnew(source, path string) error {
	tree, err := cloneTree(source, readOnly)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	r := &root{}
	r.do("enter template", func() error { return enter(f.template, unix.CLONE_NEWNS) })
	r.do("unmount", func() error { return unix.Unmount(path, unix.MNT_DETACH) })
	r.do("mount", func() error { return r.attach(tree, path) })
	return r.err
}
