package stub

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

// ErrGone means that the stub has died, and its namespace with it.
var ErrGone = errors.New("the part's processes are gone")

// Init is a running stub. Its methods may be called from any goroutine.
type Init struct {
	pid     int
	key     Key
	vdso    []Area
	control *os.File
	replies chan []byte
	done    chan struct{}

	dying     chan struct{}
	markDying sync.Once
	ended     chan struct{}
	markEnded sync.Once
	outlives  atomic.Pointer[func() bool]

	mainPID  atomic.Int64 // inside the namespace; 0 before the first child
	exitCode atomic.Int64

	plainProcFD atomic.Int64               // the stub's; 0 before KeepPlainProc
	opens       atomic.Pointer[proc.Opens] // nil before WatchProc

	dismissed atomic.Bool   // the main child's exit no longer ends the namespace
	reaped    chan struct{} // has a token after a child's exit

	runMu sync.Mutex // one command at a time

	pidfdMu sync.Mutex // guards pidfd; never held with runMu
	pidfd   int        // -1 once reaped
}

func newInit(pid, pidfd int, control *os.File) *Init {
	i := &Init{
		pid: pid, pidfd: pidfd, control: control,
		replies: make(chan []byte, 1), dying: make(chan struct{}), ended: make(chan struct{}),
		done: make(chan struct{}), reaped: make(chan struct{}, 1),
	}
	i.exitCode.Store(128 + int64(unix.SIGKILL))
	go i.watch()
	return i
}

// PID returns the stub's pid in the node's namespace.
func (i *Init) PID() int { return i.pid }

// MainPID returns the main child's pid inside the namespace, or 0 if there is none yet.
func (i *Init) MainPID() int { return int(i.mainPID.Load()) }

// SetMainPID names the child whose exit ends the namespace. Spawn does this itself.
func (i *Init) SetMainPID(pid int) { i.mainPID.Store(int64(pid)) }

// Key returns the secret for tables that run in forks of the stub.
func (i *Init) Key() Key { return i.key }

// VDSO returns the stub's [vvar] and [vdso] areas, in order.
func (i *Init) VDSO() []Area { return i.vdso }

// Dying is closed when the stub is killed or has begun to exit. It cannot finish while any of
// its namespace's processes is traced.
func (i *Init) Dying() <-chan struct{} { return i.dying }

// Ended is closed when the main child has exited, and at the latest just after Dying.
func (i *Init) Ended() <-chan struct{} { return i.ended }

// OutliveIf has the other processes outlive the main child if wanted then says so. It must not call the stub.
// Whoever sets it must Dismiss or Kill them after Ended.
func (i *Init) OutliveIf(wanted func() bool) { i.outlives.Store(&wanted) }

// Done is closed when no process of the namespace is left.
func (i *Init) Done() <-chan struct{} { return i.done }

// ExitCode returns the main child's exit code, or 128 plus the signal that
// killed it. It is final once Done is closed.
func (i *Init) ExitCode() int { return int(i.exitCode.Load()) }

// Kill ends every process of the namespace. It does not wait; see Done.
func (i *Init) Kill() {
	i.markDying.Do(func() { close(i.dying) })
	i.end()
	i.pidfdMu.Lock()
	defer i.pidfdMu.Unlock()
	if i.pidfd >= 0 {
		_ = unix.PidfdSendSignal(i.pidfd, unix.SIGKILL, nil, 0) // fails only if it is dead
	}
}

func (i *Init) end() { i.markEnded.Do(func() { close(i.ended) }) }

// Signal sends a signal to the main child.
func (i *Init) Signal(signal unix.Signal) error {
	pid := i.MainPID()
	if pid == 0 {
		return errors.New("signal main process: none was started")
	}
	return i.SignalPID(pid, signal)
}

// SignalPID sends a signal to a process, by its pid in the namespace.
func (i *Init) SignalPID(pid int, signal unix.Signal) error {
	t := &Table{}
	t.Call(unix.SYS_KILL, pid, signal).Note(fmt.Sprint("signal process ", pid))
	return i.Run(t)
}

// orphanGap is how soon Dismiss finds an orphan whose parent was not the stub's child, and so left unreported.
const orphanGap = 200 * time.Millisecond

// Dismiss calls tell, which asks processes to leave, again and again. It returns once all
// of the namespace's processes have left or were killed. Until then the main child's exit ends nothing.
func (i *Init) Dismiss(tell func() error) error {
	i.dismissed.Store(true)
	defer i.Kill()
	for {
		if err := tell(); err != nil {
			return err
		}
		if err := i.SignalPID(-1, 0); errors.Is(err, unix.ESRCH) { // signal 0 only asks whether any is left
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-i.reaped:
		case <-time.After(orphanGap):
		case <-i.dying:
			return nil
		}
	}
}

// Run has the stub run the table, and returns the error of the step that failed.
// It adds steps of its own, so a table is run only once. The table must close
// what it opens.
func (i *Init) Run(t *Table) error {
	// The reply is the command itself, with its results filled in.
	const prologueBytes, replyBytes = entryBytes, 2 * entryBytes
	reply := commandStart + prologueBytes + len(t.entries)
	for n := range t.taken {
		t.Call(unix.SYS_CLOSE, t.takenFD(n)).Allow()
	}
	size := prologueBytes + t.Size() + replyBytes
	t.Call(unix.SYS_WRITE, controlFD, commandStart, size).Allow()
	t.Jump(idleEntry)
	prologue := &Table{}
	prologue.OnError(reply)
	if size > commandBytes {
		return fmt.Errorf("send stub command: %w", unix.E2BIG)
	}
	command := make([]byte, size)
	if err := errors.Join(prologue.Place(command, commandStart, 0),
		t.Place(command[prologueBytes:], commandStart+prologueBytes, i.key)); err != nil {
		return err
	}

	i.runMu.Lock()
	defer i.runMu.Unlock()
	if err := Send(i.control, command, t.taken...); errors.Is(err, unix.EMSGSIZE) || errors.Is(err, unix.ENOBUFS) ||
		errors.Is(err, unix.EBADF) || errors.Is(err, unix.ETOOMANYREFS) {
		return fmt.Errorf("send stub command: %w", err)
	} else if err != nil {
		return ErrGone
	}
	answer, ok := <-i.replies
	if !ok {
		return ErrGone
	}
	copy(command, answer)
	return t.Err()
}

// Take sends one of the node's descriptors along with a table that Init.Run runs.
// The stub's copy is the step's result. The first three are 0, 1 and 2, and all
// are closed when the table ends.
func (t *Table) Take(fd int) Step {
	if t.taken = append(t.taken, fd); len(t.taken) > maxTaken {
		t.err = fmt.Errorf("build table: more than %d descriptors", maxTaken)
	}
	return t.takenFD(len(t.taken) - 1)
}

const maxTaken = (commandStart - rightsStart - unix.SizeofCmsghdr) / 4

func (t *Table) takenFD(n int) Step { return t.Add(rightsStart+unix.SizeofCmsghdr+4*n, 0) }

// Hold keeps a copy of the descriptor in the stub until release is called. If
// the node dies, the stub closes it only after every other process is dead.
func (i *Init) Hold(fd int) (release func(), err error) {
	t := &Table{}
	held := t.Call(unix.SYS_FCNTL, t.Take(fd), unix.F_DUPFD_CLOEXEC, childrenFD+1).Note("hold a descriptor in the stub")
	if err := i.Run(t); err != nil {
		return nil, err
	}
	number := held.Result()
	return sync.OnceFunc(func() {
		t := &Table{}
		t.Call(unix.SYS_CLOSE, number)
		_ = i.Run(t) // a dead stub holds nothing
	}), nil
}

// watch reads the stub's messages until it dies, and then reaps it.
func (i *Init) watch() {
	for {
		message, err := receive(i.control)
		if err != nil || len(message) == 0 {
			break
		}
		if len(message) != exitReportBytes {
			i.replies <- message
			continue
		}
		if int(le.Uint64(message[atResult:])) == i.MainPID() {
			i.exitCode.Store(int64(exitCode(unix.WaitStatus(le.Uint32(message[entryBytes:])))))
			if outlives := i.outlives.Load(); !i.dismissed.Load() && (outlives == nil || !(*outlives)()) {
				i.Kill()
			}
			i.end()
		}
		wait.Notify(i.reaped)
	}
	close(i.replies)
	i.Kill()
	for unix.Waitid(unix.P_PIDFD, i.pidfd, nil, unix.WEXITED, nil) == unix.EINTR {
	}
	i.control.Close()
	i.Opens().Close()
	i.pidfdMu.Lock()
	unix.Close(i.pidfd)
	i.pidfd = -1
	i.pidfdMu.Unlock()
	close(i.done)
}

func exitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
