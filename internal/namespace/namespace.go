// Package namespace runs a function on a thread that has joined another
// process's network or IPC namespace.
package namespace

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// Kind names a namespace as /proc/PID/ns does.
type Kind string

// The namespaces that one thread of a threaded program can join and leave.
const (
	Net Kind = "net"
	IPC Kind = "ipc"
)

// Do runs fn in the given namespace of process pid. Goroutines that fn starts
// are outside it.
func Do(pid int, kind Kind, fn func() error) error {
	target, err := unix.Open(fmt.Sprintf("/proc/%d/ns/%s", pid, kind), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s namespace of process %d: %w", kind, pid, err)
	}
	defer unix.Close(target)
	done := make(chan error, 1)
	go func() { done <- visit(target, kind, fn) }()
	return <-done
}

func visit(target int, kind Kind, fn func() error) error {
	runtime.LockOSThread()
	home, err := unix.Open("/proc/thread-self/ns/"+string(kind), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("open own %s namespace: %w", kind, err)
	}
	defer func() {
		// A thread that cannot go home stays locked, and so ends with its goroutine.
		if unix.Setns(home, 0) == nil {
			runtime.UnlockOSThread()
		}
		unix.Close(home)
	}()
	if err := unix.Setns(target, 0); err != nil {
		return fmt.Errorf("join %s namespace: %w", kind, err)
	}
	return fn()
}
