package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewell/internal/store/group/marks"
)

// openFiles maps each of a process's descriptors to its file.
func openFiles(pid int) map[string]string {
	files := map[string]string{}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, descriptor := range descriptors {
		files[descriptor], _ = os.Readlink(descriptor) // it may have just been closed
	}
	return files
}

// findMarks returns a function that drops what the running node keeps in its machine's memory, as a reboot does.
// The folder also has the files of other clusters.
func (n *node) findMarks() (drop func() error) {
	var own []string
	for _, p := range family(n.PID, func(process) {}) {
		for _, path := range openFiles(p.Pid) {
			if filepath.Dir(path) == marks.Dir {
				own = append(own, path)
			}
		}
	}
	return func() (err error) {
		for _, path := range own {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}
}

// beforeReboot returns what is left to do for a reboot once the node has ended.
func (s *strike) beforeReboot(n *node) (reboot func() error) {
	if s.plan.KeepMarks {
		return func() error { return nil }
	}
	return n.findMarks()
}
