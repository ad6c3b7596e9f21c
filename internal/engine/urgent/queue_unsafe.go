package urgent

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// mostUnreported reads may await their events at once. That bridges some milliseconds without interrupts.
	mostUnreported = 48
	// groundBytes is the room for their landings, of which a queue mostly touches only the first.
	groundBytes = 512 << 10
	// mostLandingBytes take about as long to prepare and to copy as an interrupt does to come.
	mostLandingBytes = 96 << 10
	// unwritten is in the last word of each line of a landing, until the disk writes there. The other words are 0.
	unwritten = 0xd1b54a32d192ed03
	lineBytes = 64
	pageBytes = 4096
)

// queue is an AIO context, whose caller waits only for its last read. The zero value is closed.
type queue struct {
	ring       *ring
	unreported int
	last       uint64 // the serial of the last read
	lastEnded  bool
	lastResult int64
	// ground has the landings. The kernel may write to those in its first used bytes, until all reads are reported.
	ground []byte
	used   int

	// These are here so that no read allocates them.
	request  request
	requests [1]*request
	events   [mostUnreported]event
}

// ring is the head of an AIO context, which the kernel maps into this process and writes from the disk's interrupt.
type ring struct {
	_, _       uint32
	head, tail atomic.Uint32
}

// request is a struct iocb, whose command, 0, is to read.
type request struct {
	serial, _    uint64
	_, fd        uint32
	into         uintptr
	size, offset int64
	_            [2]uint64
}

// event is a struct io_event.
type event struct {
	serial, _ uint64
	result, _ int64
}

// open makes the queue ready for one more read, or reports false.
func (q *queue) open() bool {
	if q.ring == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, mostUnreported, uintptr(unsafe.Pointer(&q.ring)), 0); errno != 0 {
			return false
		}
		q.ground, _ = unix.Mmap(-1, 0, groundBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // without it no read ends early
	}
	for q.collectReady(); q.unreported == mostUnreported; {
		q.collect(1)
	}
	if q.unreported == 0 {
		q.used = 0
	}
	return true
}

// submit begins a read into memory that does not move.
func (q *queue) submit(file *os.File, into []byte, offset int) bool {
	defer runtime.KeepAlive(file)
	q.last, q.lastEnded, q.requests[0] = q.last+1, false, &q.request
	q.request = request{serial: q.last, fd: uint32(file.Fd()), into: uintptr(unsafe.Pointer(&into[0])), size: int64(len(into)), offset: int64(offset)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(q.ring)), 1, uintptr(unsafe.Pointer(&q.requests))); errno != 0 {
		return false
	}
	q.unreported++
	return true
}

// collect takes the events that have come, and sleeps until there are that many, or a signal comes.
func (q *queue) collect(least uintptr) {
	n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, uintptr(unsafe.Pointer(q.ring)), least, mostUnreported, uintptr(unsafe.Pointer(&q.events)), 0, 0)
	if errno != 0 {
		return
	}
	for _, e := range q.events[:n] {
		if q.unreported--; e.serial == q.last {
			q.lastEnded, q.lastResult = true, e.result
		}
	}
}

func (q *queue) collectReady() {
	if q.ring.head.Load() != q.ring.tail.Load() {
		q.collect(0)
	}
}

// hasEnded reports whether the last read has, without sleeping.
func (q *queue) hasEnded() bool {
	q.collectReady()
	return q.lastEnded
}

// awaitLast returns how many bytes the last read has brought. That is negative if it has failed.
func (q *queue) awaitLast() int {
	for !q.lastEnded {
		q.collect(1)
	}
	return int(q.lastResult)
}

// landing is memory for one read, in which the arrival of its bytes can be seen.
type landing []byte

// prepareLanding returns nil if there is no room. Nothing of an earlier read is left in it, which might pass for this one's.
func (q *queue) prepareLanding(size int) landing {
	if size > mostLandingBytes || size%lineBytes != 0 || q.used+size > len(q.ground) {
		return nil
	}
	l := landing(q.ground[q.used:][:size])
	q.used += (size + pageBytes - 1) / pageBytes * pageBytes
	clear(l)
	for end := lineBytes; end <= size; end += lineBytes {
		*wordBefore(l, end) = unwritten
	}
	return l
}

func wordBefore(bytes []byte, end int) *uint64 { return (*uint64)(unsafe.Pointer(&bytes[end-8])) }

// copyIfFull copies the landing once every line of it has been written to. Only a checksum can say that all of it has.
func (l landing) copyIfFull(into []byte) bool {
	for end := len(l); end > 0; end -= lineBytes {
		if atomic.LoadUint64(wordBefore(l, end)) == unwritten {
			return false
		}
	}
	copy(into, l)
	return true
}
