package pager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// reportWithin is far more processor time than a thread needs from changing its address space to reporting that.
const reportWithin = time.Millisecond

// reportsIn begins the name of the kernel's function in which a thread waits for its event to be read.
var reportsIn = "userfaultfd_event"

// unreadCalls are the calls that have taken effect, and wait to be read.
type unreadCalls struct {
	movers []mover // all that are in mremap
	// moves are those whose move is unread. The highest is first: where two overlap, the lower has grown over the other's place.
	moves []mover
	forks []*thread
	// replaced are the ranges that the calls name, and have emptied or filled.
	replaced []pageRange
}

type mover struct {
	thread string
	source pageRange
	fixed  bool // it has named its target
}

// unreadCalls asks the space's threads. It needs s.mu locked, which keeps them waiting.
func (s *space) unreadCalls() (unread unreadCalls, err error) {
	if s.isQuiet() {
		return unread, nil
	}
	threads, err := s.findThreads()
	if err != nil {
		return unread, err
	}
	unsettled := slices.Clone(threads)
	err = persist(s.pager.ctx, func() error {
		if unsettled = slices.DeleteFunc(unsettled, (*thread).hasSettled); len(unsettled) > 0 && !s.isQuiet() {
			return errLater
		}
		return nil
	})
	open := slices.Clone(s.open)
	for _, t := range threads {
		switch call := t.reporting; call.number {
		case unix.SYS_FORK, unix.SYS_CLONE, unix.SYS_CLONE3:
			unread.forks = append(unread.forks, t)
		case unix.SYS_MUNMAP, unix.SYS_MMAP:
			unread.replaced = append(unread.replaced, userPages(call.args[0], call.args[1]))
		case unix.SYS_MREMAP:
			m := mover{t.dir, userPages(call.args[0], call.args[1]), call.args[3]&unix.MREMAP_FIXED != 0}
			if unread.replaced = append(unread.replaced, m.source); m.fixed {
				unread.replaced = append(unread.replaced, userPages(call.args[4], call.args[2]))
			}
			unread.movers = append(unread.movers, m)
			if i := slices.IndexFunc(open, func(r pageRange) bool { return r.Start == m.source.Start }); i >= 0 {
				open = slices.Delete(open, i, i+1)
			} else if call.vacates() {
				unread.moves = append(unread.moves, m)
			}
		}
	}
	slices.SortFunc(unread.moves, func(a, b mover) int { return cmp.Compare(b.source.Start, a.source.Start) })
	return unread, err
}

// isQuiet reports whether every call that has taken effect has been read. It needs s.mu.
func (s *space) isQuiet() bool { return s.fd.probe(onePage(allPages.End-1)) != unix.EAGAIN }

type thread struct {
	root int // dir lies beneath this process's folder in /proc
	dir  string
	// reporting is the call in which it waits for an event to be read.
	reporting systemCall
	// runtimes are the first two that it showed. Only the second is sure to be from after the first look.
	runtimes []time.Duration
}

type systemCall struct {
	number int
	args   [5]uint64
}

// vacates reports whether an mremap that has something to report has left its source empty.
func (c systemCall) vacates() bool {
	return c.args[2] > c.args[1] || c.args[3]&unix.MREMAP_FIXED != 0
}

func listThreads(root int, tasks string) (threads []*thread) {
	tids, _ := proc.List(root, tasks)
	for _, tid := range tids {
		threads = append(threads, &thread{root: root, dir: fmt.Sprint(tasks, "/", tid, "/")})
	}
	return threads
}

// read returns nothing once the thread has ended.
func (t *thread) read(name string) string {
	text, _ := proc.Read(t.root, t.dir+name)
	return text
}

// hasSettled reports whether the thread has blocked, or has run for too long to be about to report a call.
func (t *thread) hasSettled() bool {
	if text := t.read("syscall"); !strings.HasPrefix(text, "running") {
		var call systemCall
		_, _ = fmt.Sscan(text, &call.number, &call.args[0], &call.args[1], &call.args[2], &call.args[3], &call.args[4])
		if !slices.Contains([]int{unix.SYS_MREMAP, unix.SYS_MUNMAP, unix.SYS_MMAP, unix.SYS_FORK, unix.SYS_CLONE, unix.SYS_CLONE3}, call.number) {
			return true
		}
		where := t.read("wchan") // "0" while it is on a run queue
		if waits := strings.HasPrefix(where, reportsIn); waits && t.read("syscall") == text {
			t.reporting = call
			return true
		} else if !waits && where != "0" {
			return true
		}
	}
	var ran time.Duration
	if _, err := fmt.Sscan(t.read("schedstat"), &ran); err != nil {
		return true
	} else if len(t.runtimes) < 2 && !slices.Contains(t.runtimes, ran) {
		t.runtimes = append(t.runtimes, ran)
	}
	return len(t.runtimes) == 2 && ran-t.runtimes[1] > reportWithin
}
