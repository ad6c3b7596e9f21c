package sandbox

import (
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/store/mask"
)

// firstUserAttribute names, on a release's folder, the one stack that sees it without an overlay.
const firstUserAttribute = "trusted.tidewell.stack"

// release is how the cells of a box see a release's folder.
type release struct {
	overlay  *overlay      // nil for the folder's first user
	at       string        // AppDir, or "" for an image
	outdated bool          // a new cell is not to share the overlay
	copies   map[*Cell]int // the mounts of the overlay in cells other than the first
}

func (r *release) mountIn(c *Cell) int {
	if mount, has := r.copies[c]; has {
		return mount
	}
	return r.overlay.mount
}

func (r *release) isStale(path string) bool {
	name, holds := strings.CutPrefix(path, r.at+"/")
	return holds && !within(path, ownDirs...) && r.overlay.isStale(name)
}

// isFirstUser reports whether no other stack has had the folder before. Most releases have only one, which then has
// the files' own inodes to itself, and sees numbers that outlast the node's process.
func isFirstUser(stack, dir string) bool {
	if _, sharesInodes := mask.Of(dir); stack == "" || sharesInodes {
		return false
	}
	first := make([]byte, len(stack))
	n, err := unix.Getxattr(dir, firstUserAttribute, first)
	if errors.Is(err, unix.ENODATA) {
		return unix.Setxattr(dir, firstUserAttribute, []byte(stack), unix.XATTR_CREATE) == nil
	}
	return err == nil && string(first[:n]) == stack
}

// mountRelease returns a new mount of a release's folder, for the caller to attach in the cell and to close.
func (b *Box) mountRelease(c *Cell, dir, at string) (int, error) {
	b.files.mu.Lock()
	defer b.files.mu.Unlock()
	isOutdated := false
	for other, shown := range b.files.releases {
		if shown == nil || shown.overlay == nil || shown.overlay.dir != dir || shown.at != at {
			continue
		}
		if shown.outdated {
			isOutdated = true
		} else if mount, err := other.cloneMount(shown.mountIn(other)); err == nil { // else that cell has ended, and holds no lock
			b.files.releases[c], shown.copies[c] = shown, mount
			return unix.FcntlInt(uintptr(mount), unix.F_DUPFD_CLOEXEC, 0)
		}
	}
	var o *overlay
	var err error
	if !isOutdated {
		if o, err = b.borrowOverlay(dir); err != nil {
			return -1, err
		}
	}
	if o == nil && isFirstUser(b.stack, dir) {
		b.files.releases[c] = &release{at: at}
		return cloneTree(dir, readOnly)
	} else if o == nil {
		if o, err = newOverlay(dir, b.factory.opts.EmptyDir, readOnly); err != nil {
			return -1, err
		}
	}
	b.files.releases[c] = &release{overlay: o, at: at, copies: map[*Cell]int{}}
	return unix.FcntlInt(uintptr(o.mount), unix.F_DUPFD_CLOEXEC, 0)
}

// borrowOverlay returns the stack's kept overlay over one of the node's folders, or nil.
func (b *Box) borrowOverlay(dir string) (o *overlay, _ error) {
	var present unix.Stat_t
	if err := unix.Stat(dir, &present); err != nil {
		return nil, nil // the mount will tell
	}
	held, found := b.factory.shelf.find(b.stack, dir, &present)
	if !found {
		return nil, nil
	}
	err := stub.OnOwnThread(func() (err error) {
		o, err = b.factory.shelf.borrow(held)
		return err
	})
	return o, err
}
