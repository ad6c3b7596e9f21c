// Package stub provides the first process of a part's pid namespace.
//
// A stub is a generated program of a few hundred bytes, with one thread and no
// stack. It reaps orphans, kills its namespace when the node dies, and runs
// Tables of system calls that the node sends it. It stays root, and everything
// in the namespace is forked from it. It knows nothing of its tenant until it is
// used, so it can be made ahead of time.
package stub

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// defaultTimerSlackNs is the kernel's. Tenants must not inherit the node's own.
const defaultTimerSlackNs = 50_000

// Options configures Start.
type Options struct {
	// Seccomp is the filter for every process of the namespace. Tables pass it
	// for clone3, userfaultfd, mount and the like; see Key.
	Seccomp []unix.SockFilter
	// Cgroup, if not nil, is the cgroup v2 folder in which the stub starts.
	Cgroup *os.File
}

// Area is a range of addresses.
type Area struct{ Start, End uint64 }

// Start makes a stub in a new pid namespace. Its other namespaces are those of
// the calling thread, which must see the node's /proc. The stub mounts its own
// /proc over that one, so the thread needs a private mount namespace.
func Start(opts Options) (*Init, error) {
	program, err := executable()
	if err != nil {
		return nil, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("make stub socket: %w", err)
	}
	stubEnd := os.NewFile(uintptr(pair[1]), "node")
	defer stubEnd.Close()
	for _, fd := range pair {
		// Without the right to force it, only a very large command is refused.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, commandBytes)
	}
	if err := unix.SetNonblock(pair[0], true); err != nil {
		unix.Close(pair[0])
		return nil, fmt.Errorf("make stub socket: %w", err)
	}
	control := os.NewFile(uintptr(pair[0]), "stub")

	pidfd := -1
	attributes := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Setsid: true, PidFD: &pidfd}
	if opts.Cgroup != nil {
		attributes.UseCgroupFD, attributes.CgroupFD = true, int(opts.Cgroup.Fd())
	}
	// Descriptors 0 to 2 are placeholders, which setUp closes.
	files := []uintptr{0: program.Fd(), 1: program.Fd(), 2: program.Fd(), controlFD: uintptr(pair[1])}
	pid, err := syscall.ForkExec("/proc/self/fd/0", []string{"tidewell-init"}, &syscall.ProcAttr{Files: files, Sys: attributes})
	if errors.Is(err, unix.EBADF) { // ForkExec needs a number above the highest of the files, which the limit may deny
		err = unix.EMFILE
	}
	if err != nil {
		control.Close()
		return nil, fmt.Errorf("start stub: %w", err)
	}
	stubEnd.Close() // or the stub's death would go unnoticed
	init := newInit(pid, pidfd, control)
	if err := init.setUp(opts); err != nil {
		init.Kill()
		<-init.Done()
		return nil, fmt.Errorf("set up stub: %w", err)
	}
	return init, nil
}

// setUp leaves the stub with nothing above its vdso and default signal
// actions, so that a fork of it is an empty process.
func (i *Init) setUp(opts Options) error {
	var secret [8]byte
	rand.Read(secret[:])
	i.key = Key(le.Uint64(secret[:]))
	// ForkExec returns before the kernel has mapped the program. A reply proves that it has.
	if err := i.Run(&Table{}); err != nil {
		return err
	}
	vdso, err := findVDSO(i.pid)
	if err != nil {
		return err
	}
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return fmt.Errorf("read descriptor limit: %w", err)
	}

	t := &Table{}
	t.Call(unix.SYS_CLOSE_RANGE, 0, 2)
	t.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, "tidewell-init")
	t.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	t.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, t.Words(files.Max, files.Max))
	t.Call(unix.SYS_SETGROUPS, 0, 0)
	t.Call(unix.SYS_UMASK, 0o022)
	t.Call(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, defaultTimerSlackNs)
	for _, area := range vdso {
		size, to := area.End-area.Start, VDSOStart+area.Start-vdso[0].Start
		t.Call(unix.SYS_MREMAP, area.Start, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to).Note("move the vdso")
		i.vdso = append(i.vdso, Area{to, to + size})
	}
	t.Call(unix.SYS_MUNMAP, reservedEnd, UserEnd-reservedEnd)
	defaultAction := t.Space(32)
	for signal := range 64 {
		t.Call(unix.SYS_RT_SIGACTION, signal+1, defaultAction, 0, 8).Allow(unix.EINVAL)
	}
	t.Call(unix.SYS_UMOUNT2, "/proc", unix.MNT_DETACH).Allow(unix.EINVAL)
	t.Call(unix.SYS_MOUNT, "proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC).Note("mount /proc")
	t.Call(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	if len(opts.Seccomp) > 0 {
		t.InstallFilter(keyedFilter(i.key, opts.Seccomp), 0)
	}
	return i.Run(t)
}

// findVDSO returns the areas that the kernel maps into every process.
func findVDSO(pid int) ([]Area, error) {
	maps, err := proc.Read(pid, "maps")
	if err != nil {
		return nil, fmt.Errorf("find the vdso: %w", err)
	}
	var areas []Area
	for line := range strings.Lines(maps) {
		if strings.Contains(line, "[vvar") || strings.Contains(line, "[vdso]") {
			var area Area
			if _, err := fmt.Sscanf(line, "%x-%x", &area.Start, &area.End); err != nil {
				return nil, fmt.Errorf("find the vdso in %q: %w", line, err)
			}
			areas = append(areas, area)
		}
	}
	if len(areas) == 0 {
		return nil, fmt.Errorf("find the vdso: process %d has none", pid)
	}
	return areas, nil
}
