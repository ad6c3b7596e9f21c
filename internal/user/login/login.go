// Package login asks a tunnel's callers for its password, in PostgreSQL's or Redis's protocol. The servers themselves ask for none.
package login

import (
	"bufio"
	"bytes"
	"crypto/subtle"
	"errors"
	"io"
	"net"

	"tidewell/internal/duplex"
)

// maxLoginBytes bounds all that a caller may send before it is let in.
const maxLoginBytes = 16 << 10

const advice = "use the whole URL that `tidewell tunnel` has printed"

var (
	errPassword  = errors.New("the password is missing or wrong: " + advice)
	errMalformed = errors.New("malformed or overlong message")
)

// caller is one who has yet to log in.
type caller struct {
	*bufio.Reader
	conn net.Conn
}

func newCaller(conn net.Conn) caller {
	return caller{bufio.NewReader(io.LimitReader(conn, maxLoginBytes)), conn}
}

// admit returns the caller as the server is to read it: first, and then whatever it sends.
func (c caller) admit(first []byte) duplex.Stream {
	early, _ := c.Peek(c.Buffered())
	return duplex.Stream{Conn: c.conn, Reader: io.MultiReader(bytes.NewReader(first), bytes.NewReader(early), c.conn)}
}

// say leaves it to the next read to notice a caller that has left.
func (c caller) say(message []byte) { _, _ = c.conn.Write(message) }

func (c caller) take(count int) ([]byte, error) {
	if count < 0 || count > maxLoginBytes {
		return nil, errMalformed
	}
	taken := make([]byte, count)
	_, err := io.ReadFull(c, taken)
	return taken, err
}

func matches(given, password string) bool {
	return subtle.ConstantTimeCompare([]byte(given), []byte(password)) == 1
}
