package cow

import (
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// behindBytes is more than a checkpoint in ordinary work has to write.
const behindBytes = 24 << 20

// writeBehind has the disk work while a long copy or diff arrives. The kernel would leave it all to the Sync at the end.
type writeBehind struct {
	bytes   int // written since the disk was last set to work
	running atomic.Bool
}

func (w *writeBehind) wrote(file *os.File, bytes int) {
	if w.bytes += bytes; w.bytes < behindBytes || w.running.Swap(true) {
		return
	}
	w.bytes = 0
	go func() {
		defer w.running.Store(false)
		// It waits for nothing, and so leaves any error for Sync to report.
		withDescriptor(file, func(fd int) { _ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}()
}

// withDescriptor does nothing if the file has been closed.
func withDescriptor(file *os.File, use func(fd int)) {
	if conn, err := file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { use(int(fd)) })
	}
}
