package stub

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
)

// firstChildPID is the pid that a fresh namespace gives to the stub's first child.
const firstChildPID = 2

// Command is a program to start as a tenant.
type Command struct {
	Argv []string // Argv[0] is an absolute path
	Env  []string
	Dir  string
	UID  int // also the group id; not 0
	PID  int // those of its descendants follow. The default is the first that is free

	// A nil file stands for the sandbox's /dev/null. The files are put in
	// blocking mode, and the caller closes them.
	Stdin, Stdout, Stderr *os.File
	// IsOnTerminal makes Stdin the session's controlling terminal.
	IsOnTerminal bool

	// Limits are by resource, such as unix.RLIMIT_NPROC. They can only be lowered.
	Limits map[int]unix.Rlimit

	Sync trap.Syncer
}

// Spawn starts the stub's main child, in a session of its own, with no
// capabilities. It returns once the program is executing. The namespace ends
// when that child exits, or if it cannot be started.
func (i *Init) Spawn(c Command) error {
	if len(c.Argv) == 0 || c.UID <= 0 {
		return errors.New("spawn: a command needs a program and a uid other than root")
	}
	if slices.ContainsFunc(slices.Concat(c.Argv, c.Env, []string{c.Dir}), func(s string) bool { return strings.Contains(s, "\x00") }) {
		return fmt.Errorf("spawn %s: an argument or variable contains a NUL byte", c.Argv[0])
	}
	pid := cmp.Or(c.PID, firstChildPID)
	if !i.mainPID.CompareAndSwap(0, int64(pid)) {
		return fmt.Errorf("spawn %s: the namespace already has a main process", c.Argv[0])
	}

	i.WatchProc()
	if err := i.holdSyncs(c.Sync); err != nil {
		i.Kill()
		return fmt.Errorf("spawn %s: %w", c.Argv[0], err)
	}

	// Until it executes, the child shares the stub's memory, so the reply shows which of its steps failed.
	t := &Table{}
	child, failed, end := t.NewLabel(), t.NewLabel(), t.NewLabel()
	if pid != firstChildPID {
		t.SetLastPID(pid)
	}
	t.Fork(unix.CLONE_VM|unix.CLONE_VFORK, unix.SIGCHLD, pid, child)
	t.Jump(end)

	t.Mark(child)
	t.OnError(failed)
	t.Call(unix.SYS_SETSID)
	// The streams arrive at low numbers, perhaps at each other's, so they step aside first.
	var streams []Step
	for _, file := range []*os.File{c.Stdin, c.Stdout, c.Stderr} {
		var arrived Step
		if file == nil {
			arrived = t.Call(unix.SYS_OPEN, os.DevNull, unix.O_RDWR).Note("open " + os.DevNull)
		} else {
			arrived = t.Take(int(file.Fd()))
		}
		streams = append(streams, t.Call(unix.SYS_FCNTL, arrived, unix.F_DUPFD, childrenFD+1))
	}
	for number, stream := range streams {
		t.Call(unix.SYS_DUP2, stream, number)
	}
	t.Call(unix.SYS_CLOSE_RANGE, 3, -1)
	if c.IsOnTerminal {
		t.Call(unix.SYS_IOCTL, 0, unix.TIOCSCTTY, 0).Note("take the terminal")
	}
	for resource, limit := range c.Limits {
		t.Call(unix.SYS_SETRLIMIT, resource, t.Words(limit.Cur, limit.Max)).Note(fmt.Sprint("set limit ", resource))
	}
	t.Call(unix.SYS_SETRESGID, c.UID, c.UID, c.UID)
	t.Call(unix.SYS_SETRESUID, c.UID, c.UID, c.UID)
	t.SetCapabilities(0)
	if c.Dir != "" {
		t.Call(unix.SYS_CHDIR, c.Dir).Note("enter " + c.Dir)
	}
	t.Call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, t.Words(0), 0, 8)
	t.Call(unix.SYS_EXECVE, c.Argv[0], t.stringList(c.Argv), t.stringList(c.Env)).Note("execute")
	t.Mark(failed)
	t.Call(unix.SYS_EXIT_GROUP, 127)
	t.Mark(end)

	err := i.Run(t)
	runtime.KeepAlive(c)
	if err != nil {
		i.Kill()
		return fmt.Errorf("spawn %s: %w", c.Argv[0], err)
	}
	return nil
}

// LastPIDPath has the pid that its reader's namespace gave out last.
const LastPIDPath = "/proc/sys/kernel/ns_last_pid"

// SetLastPID has new processes get the pids that follow, if the kernel lets it.
func (t *Table) SetLastPID(pid int) {
	text := strconv.Itoa(pid)
	file := t.Call(unix.SYS_OPEN, LastPIDPath, unix.O_WRONLY).Allow()
	t.Call(unix.SYS_WRITE, file, text, len(text)).Allow()
	t.Call(unix.SYS_CLOSE, file).Allow()
}

func (t *Table) stringList(list []string) Ref {
	words := make([]any, 0, len(list)+1)
	for _, s := range list {
		words = append(words, s)
	}
	return t.Words(append(words, 0)...)
}

// Fork adds a clone3 whose child has the given id and goes on at the label.
// Parent and child share the step, so its result means nothing.
func (t *Table) Fork(flags uint64, exitSignal unix.Signal, id int, child Label) {
	const argumentBytes = 80
	arguments := t.Words(flags, 0, 0, 0, exitSignal, 0, 0, 0, t.Words(id), 1)
	t.Call(unix.SYS_CLONE3, arguments, argumentBytes).Note(fmt.Sprint("create task ", id))
	t.JumpIf(0, child)
}

// SetCapabilities adds a step that leaves the thread exactly the capabilities in the mask.
func (t *Table) SetCapabilities(mask uint64) {
	sets := make([]byte, 24) // effective, permitted, inheritable: low halves, then high
	for _, at := range []int{0, 4} {
		le.PutUint32(sets[at:], uint32(mask))
		le.PutUint32(sets[12+at:], uint32(mask>>32))
	}
	t.Call(unix.SYS_CAPSET, t.Words(unix.LINUX_CAPABILITY_VERSION_3), sets).Note("set capabilities")
}
