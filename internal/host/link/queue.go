package link

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
)

// The queues that TCP_REPAIR_QUEUE selects.
const (
	noQueue      = 0
	receiveQueue = 1
	sendQueue    = 2
)

var errMoving = fmt.Errorf("%w: bytes are still moving on a connection", fdstate.ErrBusy)

func unread(fd int) ([]byte, error) {
	size, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	if err != nil {
		return nil, fmt.Errorf("count unread bytes: %w", err)
	}
	data, err := peek(fd, size)
	if err == nil && len(data) != size {
		return nil, &fdstate.Unsupported{What: "a TCP connection with urgent data or a peek offset"}
	}
	return data, err
}

// inFlight returns all that from has written and to has not read. That is to's
// receive queue, unless from still has bytes that are not acknowledged. Then the
// two queues may overlap, and sequence numbers say by how much.
func inFlight(from, to int) ([]byte, error) {
	unacknowledged, err := unix.IoctlGetInt(from, unix.SIOCOUTQ)
	if err != nil {
		return nil, fmt.Errorf("count unsent bytes: %w", err)
	} else if unacknowledged == 0 {
		return unread(to)
	}
	// Bytes only move from the first queue to the second, so this order misses none.
	sent, sentEnd, err := readQueue(from, sendQueue)
	if err != nil {
		return nil, err
	}
	received, receivedEnd, err := readQueue(to, receiveQueue)
	if err != nil {
		return nil, err
	}
	missing := int(int32(sentEnd - receivedEnd))
	if missing < 0 || missing > len(sent) {
		return nil, errMoving
	}
	return append(received, sent[len(sent)-missing:]...), nil
}

// readQueue returns a queue's bytes and the sequence number that follows them.
// The socket is in repair mode for that long, and is then as it was.
func readQueue(fd, queue int) (data []byte, next uint32, err error) {
	set := func(level, name, value int) error {
		return os.NewSyscallError("TCP repair", unix.SetsockoptInt(fd, level, name, value))
	}
	reuse, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR)
	if err == nil {
		err = set(unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	}
	if err != nil {
		return nil, 0, err
	}
	defer func() {
		err = errors.Join(err,
			set(unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, noQueue),
			set(unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
			set(unix.SOL_SOCKET, unix.SO_REUSEADDR, reuse)) // leaving repair mode clears it
	}()
	if err := set(unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, queue); err != nil {
		return nil, 0, err
	}
	if next, err = queueEnd(fd, queue); err != nil {
		return nil, 0, err
	}
	if queue == receiveQueue {
		data, err = unread(fd)
	} else {
		data, err = unacknowledgedBytes(fd)
	}
	if err != nil {
		return nil, 0, err
	}
	if after, err := queueEnd(fd, queue); err != nil || after != next {
		return nil, 0, errors.Join(errMoving, err)
	}
	return data, next, nil
}

// queueEnd returns the sequence number after the queue's last byte. A FIN takes one too.
func queueEnd(fd, queue int) (uint32, error) {
	sequence, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)
	if err != nil {
		return 0, fmt.Errorf("read sequence number: %w", err)
	}
	v, err := inspect(fd)
	if queue == sendQueue && v.shut || queue == receiveQueue && v.condition == orphaned {
		sequence--
	}
	return uint32(sequence), err
}

func unacknowledgedBytes(fd int) ([]byte, error) {
	size, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	if err != nil {
		return nil, fmt.Errorf("count unsent bytes: %w", err)
	}
	// The kernel copies whole segments, and the first may be acknowledged in part.
	room := size + 1<<20
	data, err := peek(fd, room)
	if len(data) == room {
		return nil, errMoving
	}
	return data, err
}
