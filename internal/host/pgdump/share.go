package pgdump

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
)

// ShareSession passes a listener's first client on to the server, and gives that session to the second, which must come while
// the first is idle. So pg_dump can inherit locks. It returns once the first client or the server has left.
func ShareSession(clients net.Listener, dial func() (net.Conn, error)) {
	defer clients.Close()
	owner, err := clients.Accept()
	if err != nil {
		return
	}
	defer owner.Close()
	server, err := dial()
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(server, owner)
		_ = server.Close()
	}()
	greeting, err := readGreeting(io.TeeReader(server, owner))
	if err != nil {
		return
	}
	var answers switchedWriter
	answers.Store(&owner)
	ended := make(chan struct{})
	defer close(ended)
	go func() {
		heir, err := clients.Accept()
		if _ = clients.Close(); err != nil { // a request to cancel would wait for its answer
			return
		}
		answers.Store(&heir)
		go func() { <-ended; _ = heir.Close() }()
		if skipStartup(heir) == nil {
			_, _ = heir.Write(greeting)
			passQueries(server, heir)
		}
	}()
	_, _ = io.Copy(&answers, server)
}

type switchedWriter struct{ atomic.Pointer[net.Conn] }

func (w *switchedWriter) Write(p []byte) (int, error) { return (*w.Load()).Write(p) }

// A message is its kind, its length and its body. The length counts itself, and a client's first message has no kind.
const (
	lengthBytes              = 4
	readyForQuery, terminate = 'Z', 'X'
)

func bodyBytes(length []byte) int64 {
	return max(0, int64(binary.BigEndian.Uint32(length))-lengthBytes)
}

// readGreeting returns all that the server says before it takes a query.
func readGreeting(server io.Reader) (greeting []byte, _ error) {
	const mostBytes = 1 << 20
	for head := make([]byte, 1+lengthBytes); head[0] != readyForQuery; {
		if _, err := io.ReadFull(server, head); err != nil {
			return nil, err
		} else if int64(len(greeting))+bodyBytes(head[1:]) > mostBytes {
			return nil, errors.New("the server's greeting does not end")
		}
		body := make([]byte, bodyBytes(head[1:]))
		if _, err := io.ReadFull(server, body); err != nil {
			return nil, err
		}
		greeting = append(append(greeting, head...), body...)
	}
	return greeting, nil
}

func skipStartup(client io.Reader) error {
	length := make([]byte, lengthBytes)
	_, err := io.ReadFull(client, length)
	if err == nil {
		_, err = io.CopyN(io.Discard, client, bodyBytes(length))
	}
	return err
}

// passQueries passes on all but the client's farewell.
func passQueries(server io.Writer, client io.Reader) {
	for head := make([]byte, 1+lengthBytes); ; {
		if _, err := io.ReadFull(client, head); err != nil || head[0] == terminate {
			return
		} else if _, err := server.Write(head); err != nil {
			return
		} else if _, err := io.CopyN(server, client, bodyBytes(head[1:])); err != nil {
			return
		}
	}
}
