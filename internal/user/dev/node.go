package dev

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

// Node is one node's process. Running Argv starts it again. Its methods must not
// be called while Start is.
type Node struct {
	Name string   `json:"name"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	HTTP string   `json:"http"`
	API  string   `json:"api"`
	Peer string   `json:"peer"`
	Argv []string `json:"argv"`

	env     []string
	cores   *unix.CPUSet
	process *os.Process   // holds a pidfd, so a signal cannot reach a later owner of the pid
	exited  chan struct{} // closed when process is gone
}

// Start runs the node unless it is running. It does not wait for it to answer.
func (n *Node) Start() error {
	if n.Running() || n.adopt() {
		return nil
	}
	log, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer log.Close()
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), n.env...), log, log
	// Its own group keeps Ctrl-C from the node until its apps are asleep.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	started, exited := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // the parent-death signal follows the thread that forked
		defer close(exited)
		if n.cores != nil {
			if err := unix.SchedSetaffinity(0, n.cores); err != nil {
				started <- err
				return
			}
		}
		started <- cmd.Start()
		_ = cmd.Wait()
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.PID, n.process, n.exited = cmd.Process.Pid, cmd.Process, exited
	return nil
}

// adopt takes over a process that someone started by running Argv, if there is one.
func (n *Node) adopt() bool {
	if !listening(n.API) {
		return false
	}
	want := strings.Join(n.Argv, "\x00") + "\x00"
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if cmdline, _ := os.ReadFile(path); string(cmdline) != want {
			continue
		}
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		pidfd, err := unix.PidfdOpen(pid, 0)
		if err != nil {
			continue
		}
		exited := make(chan struct{})
		n.PID, n.exited = pid, exited
		n.process, _ = os.FindProcess(pid) // never fails on Linux
		go func() {
			defer close(exited)
			defer unix.Close(pidfd)
			for ready := 0; ready < 1; {
				ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(time.Second.Milliseconds()))
			}
		}()
		return true
	}
	return false
}

// Exited is closed when the process that was last started is gone.
func (n *Node) Exited() <-chan struct{} { return n.exited }

// Running reports whether the process that was last started is still there.
func (n *Node) Running() bool { return n.process != nil && !wait.Closed(n.exited) }

// Signal sends a signal to the node, if it is running.
func (n *Node) Signal(signal syscall.Signal) {
	if n.Running() {
		_ = n.process.Signal(signal)
	}
}

// Stop asks the node to shut down, kills it if ctx ends first, and waits for its end.
func (n *Node) Stop(ctx context.Context) {
	if !n.Running() && !n.adopt() {
		return
	}
	n.Signal(syscall.SIGTERM)
	n.Signal(syscall.SIGCONT)
	select {
	case <-n.exited:
	case <-ctx.Done():
		n.Kill()
	}
}

// Kill sends SIGKILL and waits for the node's end.
func (n *Node) Kill() {
	if n.Running() {
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// LogPath returns the file that has the node's output.
func (n *Node) LogPath() string { return n.Dir + ".log" }

// LogTail returns the last lines of the node's output.
func (n *Node) LogTail() string {
	log, _ := os.ReadFile(n.LogPath())
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(lines[max(0, len(lines)-15):], "\n")
}
