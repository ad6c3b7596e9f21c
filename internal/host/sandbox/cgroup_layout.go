package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	treePrefix = "tidewell-"
	// membersLeaf is where the processes of the node's cgroup go under version 2, in
	// which a cgroup with limited children may hold none.
	membersLeaf = "members"
)

var controllers = []string{"cpu", "memory", "pids"}

// cgroupLayout says where the node's own cgroup is.
type cgroupLayout struct {
	unified bool
	dirs    map[string]string // by controller
	viewed  map[string]string // the same for viewedControllers, under version 1
}

func openCgroups() (*cgroupTree, error) {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	layout, err := findLayout(string(membership), string(mounts))
	if err != nil {
		return nil, err
	}
	return layout.newTree()
}

// findLayout prefers version 1 if it has the controllers, since version 2 then lacks them.
func findLayout(membership, mountinfo string) (cgroupLayout, error) {
	own := map[string]string{} // by controller; "" is version 2
	for line := range strings.Lines(membership) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 {
			for controller := range strings.SplitSeq(fields[1], ",") {
				own[controller] = fields[2]
			}
		}
	}
	v1, v2, viewed := map[string]string{}, map[string]string{}, map[string]string{}
	for line := range strings.Lines(mountinfo) {
		before, after, _ := strings.Cut(line, " - ")
		mount, super := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(super) < 3 {
			continue
		}
		find := func(dirs map[string]string, controller, path string) {
			if relative, err := filepath.Rel(mount[3], path); err == nil && filepath.IsLocal(relative) {
				dirs[controller] = filepath.Join(mount[4], relative)
			}
		}
		switch super[0] {
		case "cgroup2":
			for _, controller := range controllers {
				find(v2, controller, cmp.Or(strings.TrimSuffix(own[""], "/"+membersLeaf), "/"))
			}
		case "cgroup":
			for controller := range strings.SplitSeq(super[2], ",") {
				if slices.Contains(controllers, controller) {
					find(v1, controller, own[controller])
				}
				if slices.Contains(viewedControllers, controller) {
					find(viewed, controller, own[controller])
				}
			}
		}
	}
	switch len(controllers) {
	case len(v1):
		if dir, mounted := viewed["cpuacct"]; mounted {
			v1["cpuacct"] = dir
		}
		return cgroupLayout{dirs: v1, viewed: viewed}, nil
	case len(v2):
		return cgroupLayout{unified: true, dirs: v2}, nil
	}
	return cgroupLayout{}, fmt.Errorf("no cgroup file system has the controllers %v", controllers)
}

func (l cgroupLayout) newTree() (*cgroupTree, error) {
	offered, err := l.offered()
	if err != nil {
		return nil, err
	}
	go l.removeStaleTrees()                                               // which can take many seconds on a busy machine
	name := fmt.Sprintf("%s%d-%d", treePrefix, os.Getpid(), rand.Int64()) // a pid comes again, maybe while its old tree is being removed
	err = l.mkdir(name)
	if err == nil {
		err = l.prepare(name, offered)
	}
	if err == nil {
		err = l.forbidSwap(name)
	}
	if err != nil {
		return nil, errors.Join(err, l.remove(name))
	}
	t := &cgroupTree{layout: l, name: name, offered: offered, noCPU: !slices.Contains(offered, "cpu")}
	t.whole = cgroup{tree: t, name: name}
	return t, nil
}

// offered returns the controllers that the node may use. It can do without cpu, which
// systemd keeps from a desktop's terminals and from services without Delegate=yes.
func (l cgroupLayout) offered() ([]string, error) {
	if !l.unified {
		return controllers, nil
	}
	list, err := os.ReadFile(filepath.Join(l.dirs["cpu"], "cgroup.controllers"))
	if err != nil {
		return nil, err
	}
	var offered []string
	for _, controller := range controllers {
		if slices.Contains(strings.Fields(string(list)), controller) {
			offered = append(offered, controller)
		} else if controller != "cpu" {
			return nil, fmt.Errorf("the cgroup %s lacks the %s controller", l.dirs["cpu"], controller)
		}
	}
	return offered, nil
}

// prepare hands the controllers down to the tree.
func (l cgroupLayout) prepare(tree string, offered []string) error {
	own := l.dirs["cpu"]
	if !l.unified {
		// By default all tenants together would weigh as much as one of the node's threads.
		return writeControl(filepath.Join(own, tree, "cpu.shares"), strconv.Itoa(min(1024*runtime.NumCPU(), 1<<18)))
	}
	err := handDown(own, offered)
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < 10; tries++ { // members may fork meanwhile
		if err = l.moveMembersAside(); err == nil {
			err = handDown(own, offered)
		}
	}
	if err != nil {
		return err
	}
	return handDown(filepath.Join(own, tree), offered)
}

// handDown lets the children of a cgroup of version 2 use the controllers.
func handDown(dir string, offered []string) error {
	return writeControl(filepath.Join(dir, "cgroup.subtree_control"), "+"+strings.Join(offered, " +"))
}

// forbidSwap keeps the tree out of swap. A memory limit does not count what is there,
// so an app that passed its own would fill the machine's swap instead of being killed.
func (l cgroupLayout) forbidSwap(tree string) error {
	file := "memory.swappiness" // children inherit it
	if l.unified {
		file = "memory.swap.max"
	}
	if err := writeControl(filepath.Join(l.dirs["memory"], tree, file), "0"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil // a kernel without swap
}

// moveMembersAside empties the node's cgroup into a child of it, as container engines
// do. The processes stay under every limit that they had.
func (l cgroupLayout) moveMembersAside() error {
	own := l.dirs["cpu"]
	members, err := os.ReadFile(filepath.Join(own, "cgroup.procs"))
	if err != nil {
		return err
	}
	if err := l.mkdir(membersLeaf); err != nil {
		return err
	}
	for pid := range strings.FieldsSeq(string(members)) {
		if err := writeControl(filepath.Join(own, membersLeaf, "cgroup.procs"), pid); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// removeStaleTrees clears up after nodes that were killed. The nodes of a machine take turns: each removal takes
// the kernel's one lock of all cgroups, so a crowd at the same work would hold up every start and every new sandbox.
func (l cgroupLayout) removeStaleTrees() {
	dir, err := os.Open(l.dirs["memory"])
	if err != nil {
		return
	}
	defer dir.Close()
	if unix.Flock(int(dir.Fd()), unix.LOCK_EX) != nil {
		return
	}
	entries, _ := dir.ReadDir(0)
	for _, entry := range entries {
		var pid, tag int
		if _, err := fmt.Sscanf(entry.Name(), treePrefix+"%d-%d", &pid, &tag); err == nil && pid > 0 && unix.Kill(pid, 0) == unix.ESRCH {
			_ = l.remove(entry.Name()) // refused while a process is left in it
		}
	}
}

func (l cgroupLayout) mkdir(name string) error {
	for _, dir := range l.dirs {
		if err := os.Mkdir(filepath.Join(dir, name), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// remove deletes an empty cgroup and all beneath it.
func (l cgroupLayout) remove(name string) error {
	var failures []error
	for _, dir := range l.dirs {
		failures = append(failures, RemoveCgroup(filepath.Join(dir, name)))
	}
	return errors.Join(failures...)
}

// RemoveCgroup deletes the folder of a cgroup that has no process, and all beneath it.
func RemoveCgroup(dir string) error {
	children, _ := os.ReadDir(dir)
	for _, child := range children {
		if child.IsDir() {
			_ = RemoveCgroup(filepath.Join(dir, child.Name())) // its parent reports a failure
		}
	}
	if err := unix.Rmdir(dir); err != nil && err != unix.ENOENT {
		return &fs.PathError{Op: "remove cgroup", Path: dir, Err: err}
	}
	return nil
}
