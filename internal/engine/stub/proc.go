package stub

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

// KeepPlainProc must come before the node covers any file in the namespace's /proc with one that it serves:
// if it were killed while it read such a file, it could never exit.
func (i *Init) KeepPlainProc() error {
	t := &Table{}
	plain := t.Call(unix.SYS_OPEN_TREE, unix.AT_FDCWD, "/proc", unix.OPEN_TREE_CLONE).Note("copy the mount of /proc")
	held := t.Call(unix.SYS_FCNTL, plain, unix.F_DUPFD_CLOEXEC, childrenFD+1).Note("hold a descriptor in the stub")
	t.Call(unix.SYS_CLOSE, plain)
	if err := i.Run(t); err != nil {
		return err
	}
	i.plainProcFD.Store(held.Result())
	return nil
}

// ProcPath returns where the node finds the namespace's /proc, with no file covered.
func (i *Init) ProcPath() string {
	if fd := i.plainProcFD.Load(); fd != 0 {
		return proc.Path(i.pid, fmt.Sprint("fd/", fd))
	}
	return proc.Path(i.pid, "root/proc")
}

// WatchProc must come before the tenant runs. Spawn does it itself.
func (i *Init) WatchProc() {
	opens := proc.WatchOpens(proc.Path(i.pid, "root/proc"))
	if i.opens.Store(opens); wait.Closed(i.dying) {
		opens.Close()
	}
}

// Opens tells what has been opened in the namespace's /proc since WatchProc.
func (i *Init) Opens() *proc.Opens { return i.opens.Load() }
