package pager

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// faultLog is a ring into which the kernel writes the address of each page fault of one thread, as the fault begins.
// Each record ends with that address.
type faultLog struct {
	memory []byte // a page of header, and one of records
	seen   uint64 // how many bytes had been written at the last look
}

// keepIdleLog opens one that is never enabled, for good. The first has the kernel patch its code on every core, and the last undo that.
var keepIdleLog = sync.OnceFunc(func() { _, _ = openFaultLogAs(os.Getpid(), unix.PerfBitDisabled) })

func openFaultLog(tid int) (*faultLog, error) {
	keepIdleLog()
	return openFaultLogAs(tid, 0)
}

func openFaultLogAs(tid int, bits uint64) (*faultLog, error) {
	attr := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_PAGE_FAULTS,
		Sample: 1, Sample_type: unix.PERF_SAMPLE_ADDR, Bits: bits,
	}
	attr.Size = uint32(unsafe.Sizeof(attr))
	fd, err := unix.PerfEventOpen(&attr, tid, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd) // the mapping keeps it
	// Since it is read-only, the kernel overwrites the oldest records.
	memory, err := unix.Mmap(fd, 0, 2*pageSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, err
	}
	return &faultLog{memory: memory}, nil
}

// latest returns the address of the thread's last fault, if it has had one since the last call.
func (l *faultLog) latest() (address uint64, isNew bool) {
	written := atomic.LoadUint64(&(*unix.PerfEventMmapPage)(unsafe.Pointer(&l.memory[0])).Data_head)
	if written == l.seen {
		return 0, false
	}
	l.seen = written
	return atomic.LoadUint64((*uint64)(unsafe.Pointer(&l.memory[pageSize+(written-8)%pageSize]))), true
}

func (l *faultLog) close() { _ = unix.Munmap(l.memory) }
