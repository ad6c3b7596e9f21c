package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// joiner starts a stub inside a cgroup. Moving a running process there instead would
// wait for an RCU grace period, which takes longer than a whole wake. Its files are
// opened beforehand, because the cell's root does not show them.
//
// A thread of the node's must never wait for a tenant's CPU quota, as it does in a fork: the
// whole runtime may wait for it in turn. So the stub enters a cgroup that has one by itself.
type joiner struct {
	dir          *os.File   // version 2: for CLONE_INTO_CGROUP
	enter, leave []*os.File // version 1: the forking thread moves itself
	follow       []*os.File // the stub moves itself, which under version 1 waits for nothing
}

func (g *cgroup) open(opts *stub.Options) (*joiner, error) {
	j := &joiner{}
	if g == nil {
		return j, nil
	}
	var err error
	add := func(files *[]*os.File, path string) {
		file, failure := openHandle(path, unix.O_WRONLY)
		*files, err = append(*files, file), errors.Join(err, failure)
	}
	switch layout := g.tree.layout; {
	case !layout.unified:
		for controller, own := range layout.dirs {
			if layout.isOfBox(controller) {
				add(&j.follow, g.box.path(controller, "tasks"))
			} else {
				add(&j.enter, g.path(controller, "tasks"))
				add(&j.leave, filepath.Join(own, "tasks"))
			}
		}
	case g.box.hasQuota():
		add(&j.follow, g.path("memory", "cgroup.procs"))
	default:
		j.dir, err = openHandle(g.path("memory", ""), unix.O_DIRECTORY)
		opts.Cgroup = j.dir
	}
	if err != nil {
		j.close()
		return nil, err
	}
	return j, nil
}

// during may return a stub along with an error.
func (j *joiner) during(start func() (*stub.Init, error)) (*stub.Init, error) {
	defer func() { _ = moveThread(j.leave) }() // at worst the thread leaves by ending
	if err := moveThread(j.enter); err != nil {
		return nil, err
	}
	init, err := start()
	if err != nil || len(j.follow) == 0 {
		return init, err
	}
	t := &stub.Table{}
	for _, file := range j.follow {
		t.Call(unix.SYS_WRITE, t.Take(int(file.Fd())), "0", 1).Note("join cgroup")
	}
	return init, init.Run(t)
}

func moveThread(tasks []*os.File) error {
	for _, file := range tasks {
		if _, err := file.WriteString("0"); err != nil {
			return fmt.Errorf("join cgroup: %w", err)
		}
	}
	return nil
}

func (j *joiner) close() {
	for _, files := range [][]*os.File{j.enter, j.leave, j.follow, {j.dir}} {
		for _, file := range files {
			_ = file.Close()
		}
	}
}
