package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

const (
	// layersDir holds the layers of a cell's writable folders, out of its tenant's sight.
	layersDir = "/run/layers"
	// layersOptions keeps what is written well within what an image holds, so a full cache costs no warm wake.
	layersOptions = "mode=700,size=64m,nr_inodes=16384"
	// overlayOptions make an upper layer plain files, whiteouts and opaque folders, and give each file one inode number.
	overlayOptions = "redirect_dir=nofollow,metacopy=off,index=off,xino=on"
)

// ErrNoIDMap means that a folder's file system, or the kernel, cannot show its files as another user's.
var ErrNoIDMap = errors.New("the node cannot make idmapped mounts of its releases")

// MakeWritable lets the tenant change the named folders of dir, which the cell shows at path.
// The changes are in memory, and the cell's own.
func (b *Box) MakeWritable(c *Cell, uid int, dir, path string, folders []string) error {
	owner, err := b.factory.rootAs(uid)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoIDMap, err)
	}
	defer owner.Close()
	root, err := openHandle(dir, unix.O_PATH)
	if err != nil {
		return err
	}
	defer root.Close()
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	t := &stub.Table{}
	t.Call(unix.SYS_MKDIR, layersDir, 0o700)
	t.Call(unix.SYS_MOUNT, "tmpfs", layersDir, "tmpfs", flags, layersOptions).Note("mount " + layersDir)
	for i, folder := range folders {
		target := filepath.Join(path, folder)
		if target == "/" || within(target, "/etc") || within(target, ownDirs...) {
			continue // the sandbox's own folder hides the release's
		}
		tree, err := cloneAs(root, folder, owner)
		if err != nil {
			return fmt.Errorf("make %s writable: %w", target, err)
		}
		defer unix.Close(tree)
		lower, upper, work := fmt.Sprint(layersDir, "/lower", i), fmt.Sprint(layersDir, "/upper", i), fmt.Sprint(layersDir, "/work", i)
		for _, layer := range []string{lower, upper, work} {
			t.Call(unix.SYS_MKDIR, layer, 0o755)
		}
		t.Call(unix.SYS_CHOWN, upper, uid, uid)
		t.Call(unix.SYS_MOVE_MOUNT, t.Take(tree), "", unix.AT_FDCWD, lower, unix.MOVE_MOUNT_F_EMPTY_PATH).Note("mount " + lower)
		options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,%s", lower, upper, work, overlayOptions)
		t.Call(unix.SYS_MOUNT, "overlay", target, "overlay", flags, options).Note("make " + target + " writable")
	}
	if err := c.Init.Run(t); err != nil && !errors.Is(err, stub.ErrGone) { // the cell's next use tells why it died
		return err
	}
	return nil
}

// cloneAs is cloneTree for a tenant's folder beneath root, with the owners that a user namespace gives its files.
func cloneAs(root *os.File, folder string, namespace *os.File) (int, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(root.Fd()), folder, &how)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fd)
	tree, err := unix.OpenTree(fd, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return -1, err
	}
	attr := unix.MountAttr{Attr_set: readOnly | unix.MOUNT_ATTR_IDMAP, Propagation: unix.MS_PRIVATE, Userns_fd: uint64(namespace.Fd())}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attr); err != nil {
		_ = unix.Close(tree)
		return -1, fmt.Errorf("%w: %w", ErrNoIDMap, err)
	}
	return tree, nil
}
