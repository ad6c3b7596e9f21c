package link

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// Adopt relays a connection that the node accepted at a part's address while the part
// was booting. The part must accept by now. The caller closes conn.
func (t *Table) Adopt(part app.Part, conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var fd int
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, err); err != nil {
		return err
	}
	t.mu.Lock()
	t.waiting[part] = append(t.waiting[part], fd)
	t.mu.Unlock()
	t.Forward(part)
	return nil
}
