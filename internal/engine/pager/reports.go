package pager

import (
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// reportsAreSeen is set once the kernel has shown what unreadCalls relies on.
var reportsAreSeen atomic.Bool

// seesReports tries whether /proc tells that a thread waits for its event to be read. If not, no move can be followed.
func seesReports() bool {
	if !reportsAreSeen.Load() {
		where, err := whereAThreadReports()
		if !strings.HasPrefix(where, reportsIn) {
			slog.Warn("the kernel does not show where threads wait, so this wake loads all memory first", "wchan", where, "error", err)
			return false
		}
		reportsAreSeen.Store(true)
	}
	return true
}

// whereAThreadReports discards a registered page, and reads the thread's wchan meanwhile.
func whereAThreadReports() (where string, err error) {
	page, err := unix.Mmap(-1, 0, pageSize, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Munmap(page) }()
	fd, _, err := registerOwn(page, featureRemove)
	if err != nil {
		return "", err
	}
	defer unix.Close(int(fd))
	tid := make(chan int)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		tid <- unix.Gettid()
		_ = unix.Madvise(page, unix.MADV_DONTNEED)
		close(tid)
	}()
	waiter := <-tid
	for ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}; ready[0].Revents == 0; {
		_, _ = unix.Poll(ready, -1)
	}
	for range 50 { // it may not have left its processor yet
		if where, err = proc.Read(os.Getpid(), "task/"+strconv.Itoa(waiter)+"/wchan"); where != "0" {
			break
		}
		time.Sleep(100 * time.Microsecond)
	}
	_, _ = fd.read()
	<-tid
	return where, err
}
