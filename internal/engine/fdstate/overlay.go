package fdstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// How overlayfs marks a folder that hides the lower one, and a file that was copied up to be changed.
const opaqueAttribute, originAttribute = "trusted.overlay.opaque", "trusted.overlay.origin"

// overlay is the upper layer of a writable overlay: what the tenant has changed in a folder of its release.
type overlay struct {
	Folder  []byte      `cbor:"1,keyasint"`
	Entries []tempEntry `cbor:"2,keyasint"` // parents first, by their paths in the sandbox; a device is a whiteout
	Opaque  [][]byte    `cbor:"3,keyasint,omitempty"`
}

// upperDir returns where in the sandbox a mount has its upper layer, or "" if it has none.
// An overlay that is shown read-only is the machine's own, such as a container's /usr.
func upperDir(m *mountinfo.Info) string {
	if m == nil || m.FSType != "overlay" || slices.Contains(strings.Split(m.Options, ","), "ro") {
		return ""
	}
	_, rest, _ := strings.Cut(m.VFSOptions, "upperdir=")
	dir, _, _ := strings.Cut(rest, ",")
	return dir
}

func (c *capturer) saveOverlays() error {
	for _, m := range c.mounts {
		if upperDir(m) == "" {
			continue
		}
		if err := c.saveOverlay(m); err != nil {
			return fmt.Errorf("save %s: %w", m.Mountpoint, err)
		}
	}
	return nil
}

func (c *capturer) saveOverlay(m *mountinfo.Info) error {
	upper, err := os.OpenRoot(proc.Path(c.tree.InitPID, "root") + upperDir(m))
	if err != nil {
		return err
	}
	defer upper.Close()
	saved := overlay{Folder: []byte(m.Mountpoint)}
	err = walkFolder(upper, m.Mountpoint, nil, func(dir *os.Root, full string, info fs.FileInfo) error {
		if info.Mode()&fs.ModeDevice != 0 { // all whiteouts are links to one inode
			saved.Entries = append(saved.Entries, tempEntry{Path: []byte(full), Mode: unix.S_IFCHR})
			return c.budget.spend(entryOverheadBytes + len(full))
		}
		if info.IsDir() && hasAttribute(dir, info.Name(), opaqueAttribute) {
			saved.Opaque = append(saved.Opaque, []byte(full))
		}
		// Such a mapping may still be of the lower file, and a rebuild would show it the upper.
		if info.Mode().IsRegular() && c.tree.OnlyRead[full] && hasAttribute(dir, info.Name(), originAttribute) {
			return unsupported("%s, which is mapped and has been changed", full)
		}
		return c.saveEntry(&saved.Entries, dir, full, info)
	})
	if len(saved.Entries) > 0 {
		c.state.Version, c.state.Overlays = overlaysVersion, append(c.state.Overlays, saved)
	}
	return err
}

func hasAttribute(dir *os.Root, name, attribute string) bool {
	f, err := dir.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = unix.Fgetxattr(int(f.Fd()), attribute, nil)
	return err == nil
}

// fillOverlays writes the upper layers directly, since the tenant has no calls that make a whiteout.
// Nothing may have looked into the overlays yet: they would remember what they found.
func (s *State) fillOverlays(initPID, uid int) error {
	if len(s.Overlays) == 0 {
		return nil
	}
	mounts, err := proc.Mounts(initPID)
	if err != nil {
		return err
	}
	uppers := map[string]string{}
	for _, m := range mounts {
		if dir := upperDir(m); dir != "" {
			uppers[m.Mountpoint] = dir
		}
	}
	for _, o := range s.Overlays {
		dir, found := uppers[string(o.Folder)]
		if !found {
			return fmt.Errorf("%s is not writable here", o.Folder)
		}
		if err := o.fill(proc.Path(initPID, "root")+dir, uid); err != nil {
			return fmt.Errorf("restore %s: %w", o.Folder, err)
		}
	}
	return nil
}

func (o overlay) name(full []byte) string {
	return strings.TrimPrefix(string(full), string(o.Folder)+"/")
}

func (o overlay) fill(dir string, uid int) error {
	upper, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer upper.Close()
	for _, e := range o.Entries {
		if err := inParent(upper, o.name(e.Path), func(parent int, base string) error { return o.make(upper, parent, base, e, uid) }); err != nil {
			return fmt.Errorf("%s: %w", e.Path, err)
		}
	}
	for _, e := range slices.Backward(o.Entries) {
		if e.Mode&unix.S_IFMT == unix.S_IFDIR { // its entries have changed its time
			err = errors.Join(err, inParent(upper, o.name(e.Path), e.setTime))
		}
	}
	return err
}

// inParent calls fn with the folder that holds name, which cannot be outside root.
func inParent(root *os.Root, name string, fn func(parent int, base string) error) error {
	base := path.Base(name)
	if base == "." || base == ".." || base == "/" {
		return fs.ErrInvalid
	}
	parent, err := root.OpenFile(path.Dir(name), unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	return fn(int(parent.Fd()), base)
}

func (o overlay) make(upper *os.Root, parent int, base string, e tempEntry, uid int) (err error) {
	format := e.Mode & unix.S_IFMT
	switch {
	case format == unix.S_IFLNK:
		err = unix.Symlinkat(string(e.Target), parent, base)
	case len(e.Target) > 0:
		return upper.Link(o.name(e.Target), o.name(e.Path))
	case format == unix.S_IFDIR:
		err = unix.Mkdirat(parent, base, 0)
		if err == nil && slices.ContainsFunc(o.Opaque, func(full []byte) bool { return bytes.Equal(full, e.Path) }) {
			err = unix.Lsetxattr(fmt.Sprintf("/proc/self/fd/%d/%s", parent, base), opaqueAttribute, []byte("y"), 0)
		}
	case format == unix.S_IFREG:
		err = e.Content.create(parent, base)
	default:
		err = unix.Mknodat(parent, base, format, 0)
	}
	if err != nil {
		return err
	}
	err = unix.Fchownat(parent, base, uid, uid, unix.AT_SYMLINK_NOFOLLOW)
	if format != unix.S_IFLNK {
		err = cmp.Or(err, unix.Fchmodat(parent, base, e.Mode&^unix.S_IFMT, 0))
	}
	return cmp.Or(err, e.setTime(parent, base))
}

func (e tempEntry) setTime(parent int, base string) error {
	modified := unix.NsecToTimespec(e.ModifiedNanos)
	return unix.UtimesNanoAt(parent, base, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW)
}

func (c content) create(parent int, name string) error {
	fd, err := unix.Openat(parent, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	for _, e := range c.Extents {
		if _, err := file.WriteAt(e.Data, e.Offset); err != nil {
			return err
		}
	}
	return file.Truncate(c.SizeBytes)
}
