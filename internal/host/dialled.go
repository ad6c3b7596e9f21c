package host

import (
	"errors"
	"io"
	"net"

	"tidewell/internal/app"
)

var errEndedByForce = errors.New("the app was stopped or killed")

// dialledConn is a connection from the node to a process.
type dialledConn struct {
	*net.TCPConn
	to          *process
	memoryKills int // before it was dialled
	release     func()
}

// Read fails in place of an end that the app may not have meant. The kernel closes a killed
// process's sockets cleanly, and a close is how some servers end a response.
func (c *dialledConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if to := c.to; errors.Is(err, io.EOF) && to.volume == app.Web &&
		(to.stopNote.Load() != nil || to.cell.MemoryKills() != c.memoryKills || to.cell.Crashed()) {
		return n, errEndedByForce
	}
	return n, err
}

func (c *dialledConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}
