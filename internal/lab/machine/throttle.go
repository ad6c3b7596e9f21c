package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Throttle is a cgroup, beneath this process's own, in which a disk is slow.
type Throttle struct{ dir string }

// NewThrottle caps the disk under dir, for reads and for writes. It needs the
// blkio controller of cgroup v1, or v2's io controller enabled for this process's children.
func NewThrottle(dir string, bytesPerSecond, iops int) (*Throttle, error) {
	t, err := newThrottle(dir, bytesPerSecond, iops)
	if err != nil {
		return nil, fmt.Errorf("slow the disk with a cgroup (or cap it yourself and run storm): %w", err)
	}
	return t, nil
}

func newThrottle(dir string, bytesPerSecond, iops int) (*Throttle, error) {
	disk, err := diskOf(dir)
	if err != nil {
		return nil, err
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	groups, err := self.Cgroups()
	if err != nil || len(groups) == 0 {
		return nil, errors.Join(err, errors.New("this process is in no cgroup"))
	}
	parent := filepath.Join("/sys/fs/cgroup", groups[len(groups)-1].Path)
	limits := map[string]string{"io.max": fmt.Sprintf("rbps=%[1]d wbps=%[1]d riops=%[2]d wiops=%[2]d", bytesPerSecond, iops)}
	if i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, "blkio") }); i >= 0 {
		parent, limits = filepath.Join("/sys/fs/cgroup/blkio", groups[i].Path), map[string]string{}
		for _, way := range []string{"read", "write"} {
			limits["blkio.throttle."+way+"_bps_device"] = strconv.Itoa(bytesPerSecond)
			limits["blkio.throttle."+way+"_iops_device"] = strconv.Itoa(iops)
		}
	}
	t := &Throttle{dir: filepath.Join(parent, fmt.Sprint("tidelab-", os.Getpid()))}
	if err := os.Mkdir(t.dir, 0o755); err != nil {
		return nil, err
	}
	for file, limit := range limits {
		if err := os.WriteFile(filepath.Join(t.dir, file), []byte(disk+" "+limit), 0); err != nil {
			return nil, errors.Join(err, t.Remove())
		}
	}
	return t, nil
}

// diskOf returns the major:minor of the whole disk under dir.
func diskOf(dir string) (string, error) {
	var st unix.Stat_t
	if err := unix.Stat(dir, &st); err != nil {
		return "", err
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev))
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.."
	}
	number, err := os.ReadFile(device + "/dev")
	return strings.TrimSpace(string(number)), err
}

// Inside runs start in the cgroup, so that the processes it starts stay there.
func (t *Throttle) Inside(start func() error) error {
	enter := func(dir string) error {
		return os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0)
	}
	if err := enter(t.dir); err != nil {
		return err
	}
	return errors.Join(start(), enter(filepath.Dir(t.dir)))
}

// Remove deletes the cgroup, which must be empty.
func (t *Throttle) Remove() error { return os.Remove(t.dir) }
