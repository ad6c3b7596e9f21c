package fdstate

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// AnyResult in Call.Want accepts whatever is not an error.
const AnyResult = -1

const creatingFlags = unix.O_CREAT | unix.O_TRUNC | unix.O_EXCL

// Call is one system call to be made inside the new tree.
type Call struct {
	What string // for the error message
	Nr   uintptr
	// Args holds ints and byte slices. A slice stands for the address of a
	// writable copy of it, and is at most MaxArgumentBytes long.
	Args []any
	// Want is the result that the calls after it count on, or AnyResult.
	Want int
	// Path is set if the call opens a file in the sandbox, which may need its volume mounted first.
	Path string
	// By, unless 0, is the pid that the caller must have: a socket remembers it. Only Shared has such calls.
	By int
	// Allow, unless 0, is an error that does no harm.
	Allow unix.Errno
	// UnlessOne are made next, unless the result is 1.
	UnlessOne []Call
}

// script is a list of calls being built. No call needs another's result: the
// kernel always hands out the lowest free descriptor, so each is known ahead.
type script []Call

func (s *script) expect(want int, what string, nr uintptr, args ...any) {
	*s = append(*s, Call{What: what, Nr: nr, Args: args, Want: want})
}

func (s *script) call(what string, nr uintptr, args ...any) { s.expect(AnyResult, what, nr, args...) }

// open opens a path from the image, which must not lead through /proc to another process's files.
func (s *script) open(path []byte, flags, at int) {
	how := cStruct(unix.OpenHow{Flags: uint64(flags &^ creatingFlags), Resolve: unix.RESOLVE_NO_MAGICLINKS})
	s.expect(at, "open "+string(path), unix.SYS_OPENAT2, unix.AT_FDCWD, cString(path), how, len(how))
	s.needs(path)
}

// needs says that the last call looks up a path.
func (s *script) needs(path []byte) { (*s)[len(*s)-1].Path = string(path) }

// by says which pid makes the last call.
func (s *script) by(pid int) { (*s)[len(*s)-1].By = pid }

// reopen makes a new description of the file behind a staged descriptor.
func (s *script) reopen(fd, flags, at int) {
	path := fmt.Appendf(nil, "/proc/self/fd/%d", fd)
	s.expect(at, "open again", unix.SYS_OPENAT, unix.AT_FDCWD, cString(path), flags&^(creatingFlags|unix.O_NOFOLLOW|unix.O_DIRECT), 0)
}

func (s *script) close(fd int) { s.call("close descriptor", unix.SYS_CLOSE, fd) }

// closeRange closes the descriptors from first up to, but not including, end.
func (s *script) closeRange(first, end int) {
	if first < end {
		s.call("close descriptors", unix.SYS_CLOSE_RANGE, first, end-1, 0)
	}
}

func (s *script) dup(from, to, cloexec int) {
	s.expect(to, "place descriptor", unix.SYS_DUP3, from, to, cloexec)
}

func (s *script) move(from, to, cloexec int) {
	if from != to {
		s.dup(from, to, cloexec)
		s.close(from)
	}
}

// setFlags leaves out O_ASYNC, whose signals name the descriptor that it was set through.
func (s *script) setFlags(fd, flags int) {
	s.call("set descriptor flags", unix.SYS_FCNTL, fd, unix.F_SETFL, flags&^unix.O_ASYNC)
}

// setNewFlags is setFlags for a description that was made without any.
func (s *script) setNewFlags(fd, flags int) {
	if flags&^unix.O_ACCMODE != 0 {
		s.setFlags(fd, flags)
	}
}

func cString(text []byte) []byte { return append(slices.Clip(text), 0) }
