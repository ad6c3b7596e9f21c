package login

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewell/internal/duplex"
	"tidewell/internal/selfsigned"
)

// A first message has one of these in place of a version.
const cancelCode, sslCode, gssCode = 80877102, 80877103, 80877104

var serverTLS = sync.OnceValue(func() *tls.Config {
	both := selfsigned.New()
	certificate, _ := tls.X509KeyPair(both, both) // which have just been made
	return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"postgresql"}}
})

// Postgres returns the caller as the server is to see it, without any TLS, once it has given the password.
// A request to cancel a query has a session's secret key instead. It passes, with nothing after it, while inUse.
func Postgres(conn net.Conn, password string, inUse bool) (none duplex.Stream, _ error) {
	c := newCaller(conn)
	for {
		first, err := c.readMessage()
		if err != nil || len(first) < 8 {
			return none, cmp.Or(err, errMalformed)
		}
		switch binary.BigEndian.Uint32(first[4:]) {
		case sslCode:
			if c.Buffered() > 0 || c.conn != conn {
				return none, errMalformed
			}
			c.say([]byte("S"))
			c = newCaller(tls.Server(conn, serverTLS()))
		case gssCode:
			c.say([]byte("N"))
		case cancelCode:
			if !inUse {
				return none, errPassword
			}
			// The server has closed by the time that the caller does.
			return duplex.Stream{Conn: c.conn, Reader: io.MultiReader(bytes.NewReader(first), untilEnd{c})}, nil
		default:
			if err := c.askPassword(password); err != nil {
				return none, err
			}
			return c.admit(first), nil
		}
	}
}

// untilEnd gives nothing, and ends when its reader does.
type untilEnd struct{ io.Reader }

func (u untilEnd) Read([]byte) (int, error) {
	_, err := io.Copy(io.Discard, u.Reader)
	return 0, cmp.Or(err, io.EOF)
}

func (c caller) askPassword(password string) error {
	c.send(&pgproto3.AuthenticationCleartextPassword{})
	if kind, err := c.ReadByte(); err != nil || kind != 'p' {
		return errPassword
	}
	if answer, err := c.readMessage(); err != nil || len(answer) < 4 || !matches(string(answer[4:]), password+"\x00") {
		c.send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28P01", Message: errPassword.Error()})
		return errPassword
	}
	return nil
}

// readMessage returns a message from its length on. The library's reader would keep what follows, and knows only some versions.
func (c caller) readMessage() ([]byte, error) {
	length, err := c.Peek(4)
	if err != nil {
		return nil, err
	}
	return c.take(int(binary.BigEndian.Uint32(length)))
}

func (c caller) send(message pgproto3.BackendMessage) {
	encoded, _ := message.Encode(nil) // it fails only for gigabytes
	c.say(encoded)
}
