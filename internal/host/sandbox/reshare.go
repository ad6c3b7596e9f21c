package sandbox

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// sharedMounts are the files and folders that the template has a mount for, which stays with one that is replaced.
type sharedMounts struct {
	paths   []string
	mu      sync.Mutex   // held while one is mounted anew
	changes atomic.Int64 // counts those
}

// replaceable leaves out the shared folders with a hidden one inside, which a new mount would uncover.
func (f *Factory) replaceable() []string {
	return slices.DeleteFunc(slices.Clone(f.mounts), func(path string) bool {
		return !slices.Contains(f.opts.SharedDirs, path) || within(path, systemDirs...) ||
			slices.ContainsFunc(f.opts.HiddenDirs, func(hidden string) bool { return within(hidden, path) })
	})
}

// reshare gives the template the machine's present version of each shared file and folder.
func (f *Factory) reshare() {
	f.shared.mu.Lock()
	defer f.shared.mu.Unlock()
	for _, path := range f.shared.paths {
		var present, shown unix.Stat_t
		if unix.Lstat(path, &present) != nil || unix.Fstatat(int(f.templateRoot.Fd()), "."+path, &shown, 0) != nil ||
			present.Dev == shown.Dev && present.Ino == shown.Ino || (present.Mode^shown.Mode)&unix.S_IFMT != 0 {
			continue
		}
		if err := stub.OnOwnThread(func() error { return f.mountAnew(path) }); err != nil {
			f.opts.Logger.Warn("apps miss a shared path that was replaced", "path", path, "error", err)
		}
		f.shared.changes.Add(1)
	}
}

func (f *Factory) mountAnew(path string) error {
	tree, err := cloneTree(path, readOnly)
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

// showShared makes sure that the box's later cells see what reshare finds.
func (b *Box) showShared() error {
	b.factory.reshare()
	b.files.mu.Lock()
	defer b.files.mu.Unlock()
	return b.renewViewFor(nil)
}
