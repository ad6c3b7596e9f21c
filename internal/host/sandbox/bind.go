package sandbox

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// Bind shows folders of the cell at second paths too, given as the keys. Both may be a tenant's, so neither may lead through a link.
// The stub looks them up, which unlike the node may wait for a volume.
func (c *Cell) Bind(sources map[string]string) error {
	const howBytes = 24
	for path, source := range sources {
		t := &stub.Table{}
		how := t.Words(unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0, unix.RESOLVE_NO_SYMLINKS)
		from := t.Call(unix.SYS_OPENAT2, unix.AT_FDCWD, source, how, howBytes).Note("open " + source)
		tree := t.Call(unix.SYS_OPEN_TREE, from, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH).Note("clone " + source)
		to := t.Call(unix.SYS_OPENAT2, unix.AT_FDCWD, path, how, howBytes).Note("open " + path)
		t.Call(unix.SYS_MOVE_MOUNT, tree, "", to, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH).Note("move the mount")
		for _, fd := range []stub.Step{from, tree, to} {
			t.Call(unix.SYS_CLOSE, fd)
		}
		if err := c.Init.Run(t); err != nil && !errors.Is(err, stub.ErrGone) { // as in attach
			return fmt.Errorf("make %s writable: %w", path, err)
		}
	}
	return nil
}
