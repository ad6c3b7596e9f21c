package urgent

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func Core() int {
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return int(core)
}

func Beside(guest int, wake func()) (hosted bool) {
	var all, one unix.CPUSet
	core := Core()
	if one.Set(core); unix.SchedGetaffinity(guest, &all) == nil && all.Count() > 1 && all.IsSet(core) && unix.SchedSetaffinity(guest, &one) == nil {
		defer unix.SchedSetaffinity(guest, &all)
		hosted = true
	}
	wake()
	return hosted
}

// Stay keeps the thread on its core.
func (s *Spinner) Stay() {
	var all, one unix.CPUSet
	if one.Set(Core()); s.cores == nil && unix.SchedGetaffinity(0, &all) == nil && unix.SchedSetaffinity(0, &one) == nil {
		s.cores = &all
	}
}

// Yield sleeps until the descriptor is readable.
func (s *Spinner) Yield(fd int) bool {
	ready := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
	for {
		n, _, errno := unix.Syscall(unix.SYS_POLL, uintptr(unsafe.Pointer(&ready)), 1, 5)
		if s.restedAt = time.Now(); errno != unix.EINTR {
			return n == 1 && ready.Revents == unix.POLLIN
		}
	}
}

// Warm keeps the core of a thread from halting until stop.
func Warm(tid int, stop *atomic.Bool) {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	f, err := os.Open(fmt.Sprintf("/proc/%d/task/%d/stat", tid, tid))
	if err != nil {
		return
	}
	defer f.Close()
	buf := make([]byte, 1024)
	for at := -1; !stop.Load(); {
		n, _ := f.ReadAt(buf, 0)
		_, rest, _ := strings.Cut(string(buf[:n]), ") ")
		if fields := strings.Fields(rest); len(fields) > 36 {
			if core, _ := strconv.Atoi(fields[36]); core != at {
				var one unix.CPUSet
				one.Set(core)
				_ = unix.SchedSetaffinity(0, &one)
				at = core
			}
		}
		for began := time.Now(); time.Since(began) < 500*time.Microsecond; {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

func SpinnerOf(ctx context.Context) *Spinner { s, _ := ctx.Value(spinnerKey{}).(*Spinner); return s }
