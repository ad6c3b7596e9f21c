package link

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// watcher is an epoll of held sockets. It is itself waited for by Go's poller,
// so it takes no thread.
type watcher struct {
	fd   int
	file *os.File
}

// watch is called with t.mu held.
func (t *Table) watch(fd int) error {
	if t.watcher == nil {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err == nil {
			err = unix.SetNonblock(epoll, true)
		}
		if err != nil {
			return fmt.Errorf("make epoll: %w", err)
		}
		t.watcher = &watcher{fd: epoll, file: os.NewFile(uintptr(epoll), "links")}
		go t.serve(t.watcher)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if err := unix.EpollCtl(t.watcher.fd, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		return fmt.Errorf("watch socket: %w", err)
	}
	return nil
}

// unwatch must come before a close, as the part's copy would keep the watch alive.
func (t *Table) unwatch(fd int) {
	if t.watcher != nil {
		_ = unix.EpollCtl(t.watcher.fd, unix.EPOLL_CTL_DEL, fd, nil) // not every socket is watched
	}
}

// serve returns when the watcher is closed.
func (t *Table) serve(w *watcher) {
	raw, err := w.file.SyscallConn()
	if err != nil {
		return
	}
	var events [32]unix.EpollEvent
	_ = raw.Read(func(uintptr) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		for {
			n, err := unix.EpollWait(w.fd, events[:], 0)
			if n <= 0 && !errors.Is(err, unix.EINTR) {
				return false
			}
			for _, e := range events[:max(n, 0)] {
				if s := t.held[int(e.Fd)]; s != nil {
					t.unwatch(s.fd)
					go t.options.OnWake(s.part)
				}
			}
		}
	})
}
