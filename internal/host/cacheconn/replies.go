package cacheconn

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
)

// Limits on one reply.
const (
	maxReplyBytes  = 8 << 20
	maxReplyValues = 100_000
)

var errBadReply = errors.New("the cache's reply is malformed or too large")

// checkedConn passes on only whole RESP2 replies within the limits. The app decides what answers
// on its cache's port, and the client library allocates whatever length a reply announces.
type checkedConn struct {
	net.Conn
	from  *bufio.Reader
	reply bytes.Buffer // checked, and not yet read
}

func checkReplies(conn net.Conn) net.Conn {
	return &checkedConn{Conn: conn, from: bufio.NewReader(conn)}
}

func (c *checkedConn) Read(p []byte) (int, error) {
	if c.reply.Len() == 0 {
		if err := c.readReply(); err != nil {
			c.reply.Reset()
			return 0, err
		}
	}
	return c.reply.Read(p)
}

func (c *checkedConn) readReply() error {
	for read, announced := 0, 1; read < announced; read++ {
		line, err := c.from.ReadSlice('\n')
		if err != nil {
			return err
		}
		if c.reply.Write(line); c.reply.Len() > maxReplyBytes {
			return errBadReply
		}
		if line[0] == '+' || line[0] == '-' || line[0] == ':' {
			continue
		}
		length, err := strconv.Atoi(string(bytes.TrimSuffix(line[1:], []byte("\r\n"))))
		switch {
		case err == nil && line[0] == '*' && length >= -1 && length <= maxReplyValues-announced:
			announced += max(length, 0)
		case err == nil && line[0] == '$' && length == -1:
		case err == nil && line[0] == '$' && length >= 0 && length <= maxReplyBytes-c.reply.Len():
			if _, err := io.CopyN(&c.reply, c.from, int64(length+len("\r\n"))); err != nil {
				return err
			}
		default:
			return fmt.Errorf("%w: %.24q", errBadReply, line)
		}
	}
	return nil
}
