package link

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/proc"
)

// Listener is the node's copy of a running server's listening socket. With it the port outlives
// the server, so callers queue until the node has seen it die. Its methods do nothing on nil.
type Listener struct {
	table *Table
	part  app.Part
	fd    int // guarded by table.mu; negative once closed
}

// ShareListener returns nil if the process does not listen on the port.
func (t *Table) ShareListener(part app.Part, pid, port int) *Listener {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(pidfd)
	numbers, _ := proc.List(pid, "fd")
	for _, number := range numbers {
		if !isSocket(pid, number) { // to close a file of a volume would ask the node itself
			continue
		}
		fd, err := unix.PidfdGetfd(pidfd, number, 0)
		if err != nil {
			continue
		}
		listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		if local, _ := localAddress(fd); listens == 1 && int(local.Port()) == port {
			return &Listener{t, part, fd}
		}
		unix.Close(fd)
	}
	return nil
}

func isSocket(pid, number int) bool {
	target, _ := os.Readlink(proc.Path(pid, "fd/"+strconv.Itoa(number)))
	return strings.HasPrefix(target, "socket:")
}

// Rescue closes the listener of a server that has died. Its queue is kept for Forward, and wakes the part.
func (l *Listener) Rescue() {
	if l == nil {
		return
	}
	defer l.Close()
	t := l.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.fd < 0 || t.closed {
		return
	}
	if queued := acceptAll(l.fd); len(queued) > 0 {
		t.waiting[l.part] = slices.Concat(t.waiting[l.part], queued)
		go t.options.OnWake(l.part)
	}
	disconnect(l.fd) // a child that the node is starting has a copy, which would keep the port from the next server
}

// Close leaves the port to the server alone.
func (l *Listener) Close() {
	if l == nil {
		return
	}
	l.table.mu.Lock()
	defer l.table.mu.Unlock()
	if l.fd >= 0 {
		unix.Close(l.fd)
		l.fd = -1
	}
}
