package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// askDescendants interrupts them before any is waited for. Each needs a moment on a processor
// to stop, and under a CPU limit it would wait for that behind all that still run.
func (s *stopper) askDescendants(ctx context.Context, parent *tracedProcess) error {
	for _, t := range parent.threads {
		if t.wasForking && !t.stopped { // in vfork it needs its child to run
			continue
		}
		children, _ := childrenOfThread(parent.pid, t.tid) // none if it is gone
		for _, pid := range children {
			if s.byPID[pid] != nil {
				continue
			}
			p, err := s.askProcess(ctx, pid)
			if p != nil && err == nil {
				err = s.askDescendants(ctx, p)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func childrenOfThread(pid, tid int) ([]int, error) {
	list, err := proc.Read(pid, "task/"+strconv.Itoa(tid)+"/children")
	return proc.Numbers(strings.Fields(list)), err
}

// askProcess interrupts the threads that a process has now. It returns nil if that is gone, or in the middle of exiting.
func (s *stopper) askProcess(ctx context.Context, pid int) (*tracedProcess, error) {
	if p := s.byPID[pid]; p != nil {
		return p, nil
	}
	state, err := proc.Status(pid)
	if err != nil {
		return nil, nil
	}
	p := &tracedProcess{pid: pid, innerID: state.Int("NSpid")}
	if hasExited(state) {
		if p.isStill = state.Int("Threads") <= 1; p.isStill {
			return p, nil
		}
		if s.leaderlessSince.IsZero() {
			s.leaderlessSince = time.Now()
		} else if time.Since(s.leaderlessSince) > leaderlessPatience {
			return nil, unsupported("process %d, whose main thread has exited", p.innerID)
		}
		return nil, nil
	}
	if err = s.askThreads(ctx, p); len(p.threads) == 0 {
		return nil, err
	}
	s.byPID[pid] = p
	return p, err
}

// askThreads interrupts the threads that exist now.
func (s *stopper) askThreads(ctx context.Context, p *tracedProcess) error {
	tids, _ := proc.List(p.pid, "task") // none if it is gone
	known := len(p.threads)
	defer reapMeanwhile(p.pid)()
	// The leader is last: once it is traced, a signal that the process ignores can wake any other thread.
	for _, tid := range slices.Backward(s.first) {
		if tid != p.pid && slices.Contains(tids, tid) {
			tids = append(tids, tid)
		}
	}
	for _, tid := range slices.Backward(tids) {
		if slices.ContainsFunc(p.threads, func(t *tracee) bool { return t.tid == tid }) {
			continue
		}
		if err := s.interrupt(ctx, p.pid, tid); errors.Is(err, errTreeChanged) && (hasDied(tid) || errors.Is(err, unix.ESRCH)) {
			continue
		} else if err != nil {
			return err
		}
		p.threads = slices.Insert(p.threads, known, &tracee{tid: tid, rest: s.look.rest, restarted: s.look.restarted, wasForking: s.look.isForking()})
	}
	return context.Cause(ctx)
}

// interrupt fails with ErrBusy or errTreeChanged.
func (s *stopper) interrupt(ctx context.Context, pid, tid int) error {
	err := s.interruptOutsideTransfer(ctx, tid)
	if errors.Is(err, ErrInTransfer) {
		s.first = append([]int{pid, tid}, s.first...)
	} else if err != nil && !errors.Is(err, ErrBusy) { // it has died, or the thread of an abandoned freeze has not yet ended
		return fmt.Errorf("%w: trace thread %d: %w", errTreeChanged, tid, err)
	}
	return err
}
