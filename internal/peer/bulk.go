package peer

import (
	"errors"

	"golang.org/x/sys/unix"
)

const (
	// pieceBytes bounds how much bulk data is committed to the wire ahead of other traffic.
	pieceBytes   = 128 << 10
	maxBulkBytes = 128 << 20
)

var errBadPiece = errors.New("a piece does not fit its message")

// bulkQueue holds the messages that wait for room on a connection. Its guard is conn.mu.
type bulkQueue struct {
	messages []bulkMessage
	flows    map[string]int // how many of the messages each flow has
	bytes    int
}

type bulkMessage struct {
	channel, flow string
	payload       []byte
	sentBytes     int
}

// SendBulk is Send for traffic that may be large. It keeps payload. Messages stay in
// order within a flow, but calls, pings and the small messages of other flows overtake them.
func (t *Transport) SendBulk(to ID, channel, flow string, payload []byte) {
	if to == t.opts.Self {
		t.Send(to, channel, payload)
		return
	}
	t.messagesSent.Add(1)
	c := t.lockedConn(to)
	defer c.mu.Unlock()
	c.unanswered = true
	q := &c.bulk
	if q.flows[flow] == 0 && len(payload) <= pieceBytes && c.backlogBytes() <= 2*pieceBytes {
		_ = c.write(frame{kind: kindMessage, name: channel, body: payload}) // best effort
		return
	}
	if len(payload) > MaxPayloadBytes || q.bytes > maxBulkBytes {
		return
	}
	if len(q.messages) == 0 {
		q.flows = map[string]int{}
		go c.pump()
	}
	q.messages = append(q.messages, bulkMessage{channel: channel, flow: flow, payload: payload})
	q.flows[flow]++
	q.bytes += len(payload)
}

// pump sends the queue one piece at a time, each once the last has left this process.
func (c *conn) pump() {
	for more := true; more; {
		for !c.hasRoom() {
			select {
			case <-c.drained:
			case <-c.ctx.Done():
				return
			}
		}
		more = c.sendPiece()
	}
}

func (c *conn) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sock != nil && c.backlogBytes() == 0
}

func (c *conn) sendPiece() (more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := &c.bulk
	m := &q.messages[0]
	piece := m.payload[m.sentBytes:min(m.sentBytes+pieceBytes, len(m.payload))]
	if err := c.write(frame{kind: kindPiece, call: uint64(len(m.payload)), name: m.channel, body: piece}); err != nil {
		c.closeLocked(err)
		return false
	}
	c.unanswered = true
	if m.sentBytes += len(piece); m.sentBytes == len(m.payload) {
		q.flows[m.flow]--
		q.bytes -= len(m.payload)
		*m, q.messages = bulkMessage{}, q.messages[1:]
	}
	return len(q.messages) > 0
}

// assembly is the bulk message that is arriving. A piece's call field holds the whole length.
type assembly []byte

// add returns the message once its last piece has come.
func (a *assembly) add(piece frame) (whole []byte, done bool, _ error) {
	if piece.call > MaxPayloadBytes || *a != nil && uint64(cap(*a)) != piece.call || uint64(len(*a)+len(piece.body)) > piece.call {
		return nil, false, errBadPiece
	}
	if *a == nil {
		*a = make([]byte, 0, piece.call)
	}
	if *a = append(*a, piece.body...); len(*a) < cap(*a) {
		return nil, false, nil
	}
	whole, *a = *a, nil
	return whole, true, nil
}

// limitUnsent keeps the kernel from queueing megabytes that nothing could overtake.
func (s *socket) limitUnsent() {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*pieceBytes) // only latency depends on it
		})
	}
}
