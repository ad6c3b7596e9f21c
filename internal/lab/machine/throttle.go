package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Throttle is a cgroup in which a disk can be slow. It needs the blkio controller
// of cgroup v1, or v2's io controller.
type Throttle struct {
	cgroup
	disk string
}

// OwnThrottle is this process's cgroup, for the disk under dir. If that is the root of
// cgroup v1, a cap also holds for the file system's journal and write-back.
func OwnThrottle(dir string) (*Throttle, error) {
	disk, err := diskOf(dir)
	if err != nil {
		return nil, err
	}
	own, err := ownCgroup("blkio")
	if err != nil {
		return nil, err
	}
	return &Throttle{own, disk}, nil
}

// NewThrottle makes a cgroup beneath this process's own, and caps the disk under dir in it.
func NewThrottle(dir string, bytesPerSecond, iops int) (*Throttle, error) {
	t, err := OwnThrottle(dir)
	if err == nil {
		err = t.descend()
	}
	if err == nil {
		if err = t.Cap(bytesPerSecond, iops); err == nil {
			return t, nil
		}
		err = errors.Join(err, t.Remove())
	}
	return nil, fmt.Errorf("slow the disk with a cgroup (or cap it yourself and run storm): %w", err)
}

// Cap limits reads, and apart from them writes. Zero lifts a limit.
func (t *Throttle) Cap(bytesPerSecond, iops int) (err error) {
	set := func(file, limit string) {
		err = errors.Join(err, os.WriteFile(filepath.Join(t.dir, file), []byte(t.disk+" "+limit), 0))
	}
	for unit, limit := range map[string]int{"bps": bytesPerSecond, "iops": iops} {
		for _, way := range []string{"read", "write"} {
			switch {
			case t.v1:
				set("blkio.throttle."+way+"_"+unit+"_device", strconv.Itoa(limit))
			case limit == 0:
				set("io.max", way[:1]+unit+"=max")
			default:
				set("io.max", fmt.Sprint(way[:1], unit, "=", limit))
			}
		}
	}
	return err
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
	if err := enter(t.dir); err != nil {
		return err
	}
	return errors.Join(start(), enter(filepath.Dir(t.dir)))
}

// Remove deletes the cgroup, once its processes have ended.
func (t *Throttle) Remove() error { return t.remove() }
