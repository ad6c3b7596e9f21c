package sandbox

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// cgroupDir is where runtimes look for their limits.
const cgroupDir = "/sys/fs/cgroup"

// viewedControllers have a folder each under version 1. A JVM reads no limit unless it finds all of them.
var viewedControllers = []string{"cpu", "cpuacct", "cpuset", "memory"}

// view returns the node's folders that show the cgroup, by their paths in a cell.
func (g *cgroup) view() map[string]string {
	layout := g.tree.layout
	if layout.unified {
		return map[string]string{cgroupDir: g.path("memory", "")}
	}
	view := map[string]string{}
	for controller, dir := range layout.viewed {
		for _, limited := range layout.dirs {
			if limited == dir {
				dir = filepath.Join(dir, g.name)
			}
		}
		view[filepath.Join(cgroupDir, controller)] = dir
	}
	return view
}

// showLimits lets the cell read its cgroup, as a container can. In a namespace of its own the
// cgroup is "/", so the paths that a program has found are still good after a wake.
func (c *Cell) showLimits() error {
	if c.cgroup == nil {
		return nil
	}
	t := &stub.Table{}
	t.Call(unix.SYS_UNSHARE, unix.CLONE_NEWCGROUP).Note("make a cgroup namespace")
	for path, dir := range c.cgroup.view() {
		tree, err := cloneTree(dir, readOnly)
		if err != nil {
			return fmt.Errorf("show limits: %w", err)
		}
		defer unix.Close(tree)
		t.Call(unix.SYS_MOVE_MOUNT, t.Take(tree), "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH).Note("mount " + path)
	}
	if err := c.Init.Run(t); err != nil && !errors.Is(err, stub.ErrGone) { // the cell's next use tells why it died
		return fmt.Errorf("show limits: %w", err)
	}
	return nil
}
