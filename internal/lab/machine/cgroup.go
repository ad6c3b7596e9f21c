package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// cgroup is the folder of a control group.
type cgroup struct {
	dir string
	v1  bool
}

const runPrefix = "tidelab-"

func ownGroups() ([]procfs.Cgroup, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	groups, err := self.Cgroups()
	if err != nil || len(groups) == 0 {
		return nil, errors.Join(err, errors.New("this process is in no cgroup"))
	}
	return groups, nil
}

// ownCgroup returns this process's group under a controller of version 1, or else under version 2.
func ownCgroup(controller string) (cgroup, error) {
	groups, err := ownGroups()
	if err != nil {
		return cgroup{}, err
	}
	if i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, controller) }); i >= 0 {
		return cgroup{filepath.Join("/sys/fs/cgroup", controller, groups[i].Path), true}, nil
	}
	return cgroup{filepath.Join("/sys/fs/cgroup", groups[len(groups)-1].Path), false}, nil
}

// descend makes a group for this run beneath g, and turns g into it.
func (g *cgroup) descend() error {
	g.dir = filepath.Join(g.dir, fmt.Sprint(runPrefix, os.Getpid()))
	return os.Mkdir(g.dir, 0o755)
}

// remove deletes the group once it is empty. A node's sandboxes take a moment longer to end than the node.
func (g *cgroup) remove() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for {
		if err := sandbox.RemoveCgroup(g.dir); err == nil || !wait.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// leave moves this process to the group above, and removes this one.
func (g *cgroup) leave() error {
	if err := enter(filepath.Dir(g.dir)); err != nil {
		return err
	}
	return g.remove()
}

// enter moves this process to a group. Those that it starts stay there.
func enter(dir string) error {
	return os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0)
}
