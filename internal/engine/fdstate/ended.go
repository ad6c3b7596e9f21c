package fdstate

import (
	"bytes"
	"errors"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// A file in /proc stays open after its process is reaped, and then only fails with ESRCH. Its path leads
// nowhere, or to a stranger. So the root of the rebuild, which exits, opens its own file in that one's place.
const rootsOwnFolder = "/proc/self/"

// watchedFile matches the files that a program keeps open to watch a process. The last group are those that read its memory.
var watchedFile = regexp.MustCompile(`^/proc/\d+(?:/task/\d+)?/(?:stat|statm|status|comm|io|limits|cgroup|schedstat|oom_score|oom_score_adj|` +
	`(cmdline|environ|maps|smaps|smaps_rollup))$`)

// isOfReapedProcess reads through a description of its own, so that the program's keeps its place.
func isOfReapedProcess(h held, path string) bool {
	match := watchedFile.FindStringSubmatch(path)
	if match == nil {
		return false
	}
	probe := make([]byte, 1)
	if match[1] != "" { // opening these, or reading nothing, fails as well
		probe = nil
	}
	fd, err := unix.Open(h.path(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(fd)
		_, err = unix.Read(fd, probe)
	}
	return errors.Is(err, unix.ESRCH)
}

var processFile = regexp.MustCompile(`^/proc/(\d+)`)

// hasOutlivedProcess reports whether the end of its process keeps a wake from opening a file again: it is gone, or now root's.
func (c *capturer) hasOutlivedProcess(h held, path string) bool {
	match := processFile.FindStringSubmatch(path)
	if match == nil || slices.ContainsFunc(c.tree.Procs, func(p Process) bool { return strconv.Itoa(p.NSPID) == match[1] }) {
		return false
	}
	var st unix.Stat_t
	return unix.Access(proc.Path(h.pid, "root")+match[0], unix.F_OK) != nil || unix.Stat(h.path(), &st) != nil || st.Mode&unix.S_IROTH == 0 || listsMounts(path)
}

func listsMounts(path string) bool {
	return slices.Contains([]string{"mounts", "mountinfo"}, filepath.Base(path))
}

// describeOutliver keeps the lists of mounts, which are the same for every process of a sandbox.
func (d *description) describeOutliver(path string) error {
	if !listsMounts(path) {
		return busy(path + ", whose process has ended, is open")
	}
	d.Path = []byte(rootsOwnFolder + filepath.Base(path))
	return nil
}

func (d *description) markAsReaped(name string) { d.Path, d.Offset = []byte(rootsOwnFolder+name), 0 }

func (d description) isReaped() bool { return bytes.HasPrefix(d.Path, []byte(rootsOwnFolder)) }

// NeedsRootReaped reports whether the tree must not run until the root of its rebuild is gone.
func (s *State) NeedsRootReaped() bool {
	return slices.ContainsFunc(s.Descriptions, description.isReaped)
}
