package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// shelf keeps the overlays of sleeping apps mounted. Linux gives a new overlay whichever device number is free,
// and to a program that has looked before, a file with another number is another file.
type shelf struct {
	namespace  *os.File
	numbersDir string
	places     atomic.Int64 // how many mount points it has had

	// outdated has the places of those that have shown a file past its update. A dying process may hold that beyond their last refresh.
	outdated sync.Map

	mu      sync.Mutex
	byStack map[string][]shelved
}

type shelved struct {
	overlayID
	at        string // in the shelf's namespace
	isRelease bool
}

func newShelf(template *os.File, numbersDir string) (*shelf, error) {
	s := &shelf{numbersDir: numbersDir, byStack: map[string][]shelved{}}
	return s, stub.OnOwnThread(func() error {
		r := &root{}
		r.do("enter template", func() error { return enter(template, unix.CLONE_NEWNS) })
		r.do("copy template", func() error { return unix.Unshare(unix.CLONE_NEWNS) })
		r.tmpfs(DataDir, 0, "mode=700,nr_inodes=0")
		r.do("keep namespace", func() (err error) {
			s.namespace, err = openNamespace("mnt")
			return err
		})
		return r.err
	})
}

func (s *shelf) list(stack string) []shelved {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byStack[stack]
}

// find returns the stack's overlay over dir, unless that has become another folder.
func (s *shelf) find(stack, dir string, present *unix.Stat_t) (shelved, bool) {
	for _, held := range s.list(stack) {
		if held.dir == dir && held.beneath == idOf(present) {
			return held, true
		}
	}
	return shelved{}, false
}

// borrow returns a new mount of an overlay, or nil if it has just been dropped. It moves the calling thread to the shelf.
func (s *shelf) borrow(held shelved) (*overlay, error) {
	if err := enter(s.namespace, unix.CLONE_NEWNS); err != nil {
		return nil, err
	}
	mount, err := unix.OpenTree(unix.AT_FDCWD, held.at, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, &os.PathError{Op: "mount the kept overlay over", Path: held.dir, Err: err}
	}
	var top unix.Stat_t
	if err := unix.Fstat(mount, &top); err != nil || top.Dev != held.device {
		return nil, errors.Join(err, unix.Close(mount))
	}
	if _, isOutdated := s.outdated.LoadAndDelete(held.at); isOutdated {
		refreshOverlay(mount)
	}
	o := held.open(mount)
	o.isShelved.Store(true)
	return o, nil
}

// put attaches a mount of an overlay to the shelf, and moves the calling thread there.
func (s *shelf) put(o *overlay, mount int, isRelease bool) (shelved, error) {
	held := shelved{o.overlayID, fmt.Sprint(DataDir, "/", s.places.Add(1)), isRelease}
	r := &root{}
	r.do("enter shelf", func() error { return enter(s.namespace, unix.CLONE_NEWNS) })
	r.mkdir(held.at)
	r.do("mount", func() error { return r.attach(mount, held.at) })
	return held, r.err
}

// replace makes these the stack's overlays, and drops its others.
func (s *shelf) replace(stack string, next []shelved) error {
	s.mu.Lock()
	dropped := slices.DeleteFunc(slices.Clone(s.byStack[stack]), func(held shelved) bool { return slices.Contains(next, held) })
	isSame := len(dropped) == 0 && len(next) == len(s.byStack[stack]) && len(next) > 0
	if s.byStack[stack] = next; len(next) == 0 {
		delete(s.byStack, stack)
	}
	s.mu.Unlock()
	if isSame {
		return nil
	}
	failed := s.note(stack, next)
	if len(dropped) == 0 {
		return failed
	}
	return stub.OnOwnThread(func() error {
		if err := enter(s.namespace, unix.CLONE_NEWNS); err != nil {
			return err
		}
		for _, held := range dropped {
			s.outdated.Delete(held.at)
			failed = errors.Join(failed, unix.Unmount(held.at, unix.MNT_DETACH), unix.Rmdir(held.at))
		}
		return failed
	})
}

// KeepOverlays has the stack's later boxes show read-only files with the device numbers that the cell sees, until DropOverlays.
func (b *Box) KeepOverlays(c *Cell) (failed error) {
	own, err := c.openMounts()
	if err != nil {
		return err
	}
	defer own.Close()
	b.files.mu.RLock()
	defer b.files.mu.RUnlock()
	seen := map[*overlay]*os.File{}
	shown := b.files.releases[c]
	if shown != nil && shown.overlay != nil {
		seen[shown.overlay] = own
	}
	for _, v := range b.files.views {
		for _, o := range v.overlays[1:] {
			if c.viewAt(o.dir) == v {
				seen[o] = v.namespace
			}
		}
	}
	s := b.factory.shelf
	var next []shelved
	before := s.list(b.stack)
	for o, namespace := range seen {
		if i := slices.IndexFunc(before, func(held shelved) bool { return held.overlayID == o.overlayID }); i >= 0 {
			next = append(next, before[i])
			continue
		}
		attached := o.mount
		if namespace == own {
			attached = shown.mountIn(c)
		}
		mount, err := cloneMount(namespace, attached)
		if err != nil {
			failed = errors.Join(failed, err)
			continue
		}
		defer unix.Close(mount)
		o.isShelved.Store(true)
		failed = errors.Join(failed, stub.OnOwnThread(func() error {
			held, err := s.put(o, mount, namespace == own)
			if err == nil {
				next = append(next, held)
			}
			return err
		}))
	}
	if len(b.files.views) > 1 {
		for _, held := range next {
			s.outdated.Store(held.at, nil)
		}
	}
	return errors.Join(failed, s.replace(b.stack, next))
}

// DropOverlays frees what KeepOverlays has kept for a stack.
func (f *Factory) DropOverlays(stack string) error { return f.shelf.replace(stack, nil) }
