package host

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
)

var errEndedByForce = errors.New("the app was stopped or killed")

// dialledConn is a connection from the node to a process.
type dialledConn struct {
	*net.TCPConn
	to          *process
	memoryKills int // before it was dialled
	release     func()
	upgraded    atomic.Bool
}

// Read fails in place of an end that the app may not have meant. The kernel closes a killed
// process's sockets cleanly, and a close is how some servers end a response.
func (c *dialledConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if errors.Is(err, io.EOF) && c.to.isOfApp() && c.mayBeForced() {
		return n, errEndedByForce
	}
	return n, err
}

func (c *dialledConn) mayBeForced() bool {
	switch to := c.to; {
	case to.cell.MemoryKills() != c.memoryKills:
		return true
	case to.stopNote.Load() == nil || to.outlived.Load():
		return to.cell.Crashed()
	default: // ending its upgraded connections is what an app is given time for
		return !c.upgraded.Load() || to.overdue.Load()
	}
}

// NoteUpgrade is a part of upstream.AppConn.
func (c *dialledConn) NoteUpgrade() { c.upgraded.Store(true) }

// IsHeld is a part of upstream.AppConn.
func (c *dialledConn) IsHeld() bool { return c.to.net.box.HoldsOtherEnd(c.TCPConn) }

func (c *dialledConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}
