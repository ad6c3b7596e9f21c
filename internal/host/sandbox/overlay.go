package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/proc"
	"tidewell/internal/store/mask"
)

// overlay shows a folder read-only, with inodes of its own. So locks taken through it meet no others, while the page cache stays shared.
type overlay struct {
	overlayID
	root      int // from which dir is found
	mount     int
	forget    []func()
	isShelved atomic.Bool
}

// overlayID is what all mounts of an overlay have in common.
type overlayID struct {
	dir      string // beneath it
	beneath  fileID // of dir
	device   uint64
	isNested bool // what is beneath is an overlay too
}

type fileID struct{ device, inode uint64 }

func idOf(stat *unix.Stat_t) fileID { return fileID{stat.Dev, stat.Ino} }

func (id overlayID) open(mount int) *overlay {
	o := &overlay{overlayID: id, root: unix.AT_FDCWD, mount: mount, forget: []func(){kept.NoteOverlay(id.device, id.beneath.device)}}
	if id.isNested {
		o.forget = append(o.forget, proc.NoteNested(id.device, id.beneath.device))
	}
	return o
}

// newOverlay returns one that is attached nowhere yet. Linux wants two layers, so it also takes an empty folder.
func newOverlay(dir, empty string, attributes int) (*overlay, error) {
	var own, beneath unix.Stat_t
	var kind unix.Statfs_t
	mount, err := mountLayers(append(layersOf(dir), empty), attributes)
	if err = cmp.Or(err, unix.Fstat(mount, &own), unix.Stat(dir, &beneath), unix.Statfs(dir, &kind)); err != nil {
		_ = unix.Close(mount)
		return nil, &fs.PathError{Op: "lay an overlay over", Path: dir, Err: err}
	}
	return overlayID{dir, idOf(&beneath), own.Dev, kind.Type == unix.OVERLAYFS_SUPER_MAGIC}.open(mount), nil
}

// layersOf returns dir, after its masks if it has any.
func layersOf(dir string) []string {
	if masks, isMasked := mask.Of(dir); isMasked {
		return []string{masks, dir}
	}
	return []string{dir}
}

// mountLayers takes the bottom one for data only, so that files keep their numbers and have their folders' device.
func mountLayers(dirs []string, attributes int) (int, error) {
	var layers []string // as descriptors, since the option has a syntax and a length that not every path fits
	for _, dir := range dirs {
		fd, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return -1, err
		}
		defer unix.Close(fd)
		layers = append(layers, fmt.Sprint("/proc/self/fd/", fd))
	}
	bottom := len(layers) - 1
	config, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(config)
	if err := errors.Join(
		unix.FsconfigSetString(config, "lowerdir", strings.Join(layers[:bottom], ":")+"::"+layers[bottom]),
		unix.FsconfigSetString(config, "metacopy", "on"), // which masks and a layer for data only need
		unix.FsconfigCreate(config),
	); err != nil {
		return -1, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, attributes)
}

// refreshOverlay makes it look again at each name that nobody holds.
func refreshOverlay(mount int) {
	if config, err := unix.Fspick(mount, "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC); err == nil {
		_, _, _ = unix.FsconfigSetFlag(config, "ro"), unix.FsconfigReconfigure(config), unix.Close(config) // the next refresh tries again
	}
}

// isStale reports whether the overlay shows a file that has been replaced or removed beneath it.
func (o *overlay) isStale(name string) bool {
	var shown unix.Stat_t
	return unix.Fstatat(o.mount, "./"+name, &shown, unix.AT_SYMLINK_NOFOLLOW) == nil && o.hasLost(name, &shown)
}

// hasLost reports whether a file that the overlay has shown no longer has that name beneath it.
func (o *overlay) hasLost(name string, shown *unix.Stat_t) bool {
	var beneath unix.Stat_t
	path := filepath.Join(o.dir, name)
	if o.root != unix.AT_FDCWD {
		path = "." + path
	}
	if masks, isMasked := mask.Of(o.dir); isMasked && shown.Mode&unix.S_IFMT != unix.S_IFLNK {
		path = filepath.Join(masks, name) // which is replaced with its file
	}
	err := unix.Fstatat(o.root, path, &beneath, unix.AT_SYMLINK_NOFOLLOW)
	return errors.Is(err, unix.ENOENT) || err == nil && shown.Ino != beneath.Ino
}

func (o *overlay) close() {
	if o.isShelved.Load() { // its next user is to see the files as they are by then
		refreshOverlay(o.mount)
	}
	for _, forget := range o.forget {
		forget()
	}
	_ = unix.Close(o.mount)
}
