package trap

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Syncer serves the syncs of a process tree. The zero value has nothing to sync.
type Syncer struct {
	// Sync makes all that the tree has written durable. If it fails, its owner must
	// kill the tree: sync cannot return an error, so the call stays held.
	Sync func() error
	// Witness, which may be nil, must be given the tree's listener.
	Witness *Witness
}

// HoldSyncs puts in front of a filter the calls that promise durability and of which FUSE tells
// its server nothing: sync, syncfs, and a sync_file_range that waits for its writes.
func HoldSyncs(rest ...unix.SockFilter) []unix.SockFilter {
	const (
		numberAt, fourthAt = 0, 16 + 3*8
		load, jump         = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_K
	)
	return slices.Concat([]unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_SYNC, Jt: 4},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_SYNCFS, Jt: 3},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_SYNC_FILE_RANGE, Jf: 3},
		{Code: load, K: fourthAt},
		{Code: jump | unix.BPF_JSET, K: unix.SYNC_FILE_RANGE_WAIT_AFTER, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}, rest)
}

// Answer answers a call of HoldSyncs in the background, once Sync has returned.
func (s Syncer) Answer(listener syscall.RawConn, c Call) {
	go func() {
		if s.Sync != nil && s.Sync() != nil {
			return
		}
		_ = listener.Control(func(fd uintptr) { // fails only if the tree is gone
			if c.Number == unix.SYS_SYNC {
				c.answer(int(fd), 0) // the kernel would sync every file system of the machine
			} else {
				c.Continue(int(fd))
			}
		})
	}()
}

// ServeSyncs takes over the listener of a filter that holds only syncs. It returns when no process has that filter.
func ServeSyncs(listener int, s Syncer) {
	file := os.NewFile(uintptr(listener), "seccomp listener")
	defer file.Close()
	conn, _ := file.SyscallConn() // fails only for a nil file
	state := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	for state[0].Revents&unix.POLLHUP == 0 {
		if _, err := unix.Poll(state, -1); err == nil && state[0].Revents&unix.POLLIN != 0 {
			if call, ok := Receive(listener); ok {
				s.Answer(conn, call)
			}
		}
	}
}
