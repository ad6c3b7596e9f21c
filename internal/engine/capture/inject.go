package capture

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

const (
	// injectionTimeout allows for a page fault that waits on a slow disk. It is counted in polls, not
	// by the clock: a node that was paused must not kill processes that had no chance to answer.
	injectionTimeout = 20 * time.Second
	scratchStart     = engineStart
	scratchTable     = scratchStart + pageBytes // after the runner
	syscallStop      = unix.SIGTRAP | 0x80
)

// injection is a table that the threads of one stopped process run.
type injection struct {
	process *tracedProcess
	vdso    stub.Area
	table   stub.Table
	starts  []int // by thread: the offset of its first entry

	memory    []byte // the runner and the table
	syscallAt uint64 // a syscall instruction to borrow
}

// addThread adds the steps of the next thread, whose id in its namespace is tid.
func (in *injection) addThread(tid int, steps func()) {
	t := &in.table
	in.starts = append(in.starts, t.Offset())
	end := t.NewLabel()
	t.OnError(end)
	steps()
	t.Mark(end)
	in.addStop(tid)
	t.Jump(end)
}

// addStop has the thread wait for the tracer. A trap would do, but it resets the
// program's own action for SIGTRAP if that is "ignore".
func (in *injection) addStop(tid int) { in.table.Call(unix.SYS_TKILL, tid, unix.SIGSTOP) }

func (in *injection) prepare() error {
	in.memory = make([]byte, pageBytes+in.table.Size())
	copy(in.memory, stub.Runner())
	if err := in.table.Place(in.memory[pageBytes:], scratchTable, 0); err != nil {
		return err
	}
	code := make([]byte, in.vdso.End-in.vdso.Start)
	if err := copyMemory(unix.ProcessVMReadv, in.process.pid, in.vdso.Start, code); err != nil {
		return err
	}
	at := bytes.Index(code, syscallInstruction)
	if at < 0 {
		return unsupported("an altered vdso in process %d", in.process.innerID)
	}
	in.syscallAt = in.vdso.Start + uint64(at)
	return nil
}

// injector runs injections in step, so that a tree takes as many round trips as one process.
type injector struct {
	init   *stub.Init
	midway func()
}

// inject runs the tables and leaves the processes as they were. If it cannot
// put them back, it kills them. It runs on the tracing thread. If midway
// is not nil, each thread's steps have one addStop, and it is called when all are there.
func inject(init *stub.Init, injections []*injection, midway func()) error {
	for _, in := range injections {
		if err := in.prepare(); err != nil {
			return err
		}
	}
	refusal, err := injector{init, midway}.run(injections)
	if err != nil {
		init.Kill()
		return fmt.Errorf("query processes: %w", err)
	}
	for _, in := range injections {
		if refusal == nil {
			refusal = in.table.Err()
		}
	}
	return refusal
}

// run returns a refusal if a process, unharmed, could not run its table.
func (j injector) run(injections []*injection) (refusal, err error) {
	masks := map[*tracee]uint64{}
	for _, in := range injections {
		for _, t := range in.process.threads {
			var mask uint64
			if err := ptraceInto(unix.PTRACE_GETSIGMASK, t.tid, 8, bytesOf(&mask)); err != nil {
				return nil, err
			}
			masks[t] = mask
			if err := t.setMask(^uint64(0)); err != nil {
				return nil, err
			}
		}
	}
	results, err := j.callInEach(injections, unix.SYS_MMAP)
	if err != nil {
		return nil, err
	}
	var mapped []*injection
	for i, in := range injections {
		if results[i] == scratchStart {
			mapped = append(mapped, in)
		} else {
			refusal = unsupported("process %d, which can map no more code (%v)", in.process.innerID, unix.Errno(-results[i]))
		}
	}
	if err := j.runTables(mapped); err != nil {
		return nil, err
	}
	if _, err := j.callInEach(mapped, unix.SYS_MUNMAP); err != nil {
		return nil, err
	}
	for t, mask := range masks {
		if err := errors.Join(unix.PtraceSetRegs(t.tid, &t.regs), t.setMask(mask)); err != nil {
			return nil, err
		}
	}
	return refusal, nil
}

func (t *tracee) setMask(mask uint64) error {
	return ptraceInto(unix.PTRACE_SETSIGMASK, t.tid, 8, bytesOf(&mask))
}

// callInEach has each leader map or unmap its scratch area.
func (j injector) callInEach(injections []*injection, number uint64) (results []uint64, err error) {
	leaders := make([]*tracee, len(injections))
	for i, in := range injections {
		leaders[i] = in.process.threads[0]
		regs := leaders[i].regs
		regs.Rip, regs.Rax, regs.Orig_rax = in.syscallAt, number, notInSyscall
		regs.Rdi, regs.Rsi, regs.Rdx = scratchStart, uint64(len(in.memory)), unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC
		regs.R10, regs.R8, regs.R9 = unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, ^uint64(0), 0
		if err := unix.PtraceSetRegs(leaders[i].tid, &regs); err != nil {
			return nil, err
		}
	}
	for range 2 { // entry and exit
		for _, t := range leaders {
			if err := unix.PtraceSyscall(t.tid, 0); err != nil {
				return nil, err
			}
		}
		if err := j.await(leaders, syscallStop, unix.PtraceSyscall); err != nil {
			return nil, err
		}
	}
	for _, t := range leaders {
		var regs unix.PtraceRegs
		if err := unix.PtraceGetRegs(t.tid, &regs); err != nil {
			return nil, err
		}
		results = append(results, regs.Rax)
	}
	return results, nil
}

func (j injector) runTables(injections []*injection) error {
	var running []*tracee
	for _, in := range injections {
		if err := copyMemory(unix.ProcessVMWritev, in.process.pid, scratchStart, in.memory); err != nil {
			return err
		}
		for i, t := range in.process.threads {
			regs := t.regs
			regs.Rip, regs.Rbx, regs.Orig_rax = scratchStart, scratchTable+uint64(in.starts[i]), notInSyscall
			if err := errors.Join(unix.PtraceSetRegs(t.tid, &regs), unix.PtraceCont(t.tid, 0)); err != nil {
				return err
			}
			running = append(running, t)
		}
	}
	if j.midway != nil {
		if err := j.await(running, unix.SIGSTOP, unix.PtraceCont); err != nil {
			return err
		}
		j.midway()
		for _, t := range running {
			if err := unix.PtraceCont(t.tid, 0); err != nil {
				return err
			}
		}
	}
	if err := j.await(running, unix.SIGSTOP, unix.PtraceCont); err != nil {
		return err
	}
	for _, in := range injections {
		if err := copyMemory(unix.ProcessVMReadv, in.process.pid, scratchTable, in.memory[pageBytes:]); err != nil {
			return err
		}
	}
	return nil
}

// await waits until each thread stops with the signal.
func (j injector) await(threads []*tracee, want unix.Signal, resume func(tid, signal int) error) error {
	for pause := patientBackoff(j.init); len(threads) > 0; {
		t := threads[0]
		stop, found, err := t.poll()
		switch {
		case err != nil:
		case !found && pause.slept > injectionTimeout:
			err = fmt.Errorf("thread %d did not answer within %v", t.tid, injectionTimeout)
		case !found:
			err = pause.wait()
		case stop>>16 == unix.PTRACE_EVENT_STOP:
			err = resume(t.tid, 0) // a notice of a SIGCONT that came during the freeze
		case stop.StopSignal() != want:
			err = fmt.Errorf("thread %d got %v", t.tid, stop.StopSignal())
		default:
			threads = threads[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}
