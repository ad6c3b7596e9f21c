package capture

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/proc"
)

// Places in process.Landmarks.
const (
	landmarkDataEnd        = 3
	landmarkBreak          = 5 // the one that stat does not show
	landmarkStack          = 6
	landmarkArguments      = 7
	landmarkEnvironmentEnd = 10
)

// readProcess records what can be read from outside without ptrace.
func (p *liveProcess) readProcess() error {
	saved := p.saved
	name, stat, err := proc.Stat(p.pid)
	if err != nil {
		return err
	}
	leader, err := proc.Status(p.pid)
	if err != nil {
		return err
	}
	saved.Name, saved.ExitSignal = name, int(stat[proc.StatExitSignal])
	saved.Session, saved.Group = leader.Int("NSsid"), leader.Int("NSpgid")
	if p.isZombie() {
		saved.Zombie, saved.WaitStatus = true, uint32(stat[proc.StatExitCode])
		return nil
	}
	if stat[proc.StatTerminal] != 0 {
		return unsupported("the controlling terminal of process %d", saved.PID)
	}
	saved.Umask = int(leader.Number("Umask", 8))
	saved.Landmarks = [11]uint64{
		stat[proc.StatStartCode], stat[proc.StatEndCode], stat[proc.StatStartData], stat[proc.StatEndData], stat[proc.StatStartBreak], landmarkBreak: 0,
		stat[proc.StatStartStack], stat[proc.StatArgStart], stat[proc.StatArgEnd], stat[proc.StatEnvStart], stat[proc.StatEnvEnd],
	}
	if saved.Dir, err = os.Readlink(proc.Path(p.pid, "cwd")); err != nil {
		return err
	}
	if strings.HasSuffix(saved.Dir, proc.DeletedSuffix) {
		return unsupported("the working folder %s of process %d", saved.Dir, saved.PID)
	}
	auxv, err := proc.Read(p.pid, "auxv")
	if err != nil {
		return err
	}
	saved.Auxv = []byte(auxv)
	if saved.OOMScoreAdj, err = proc.Read(p.pid, "oom_score_adj"); err != nil {
		return err
	}
	for i, t := range p.threads {
		state := leader
		if i > 0 {
			if state, err = proc.Status(t.tid); err != nil {
				return err
			}
		}
		th, err := readThread(t.tid, state)
		if err != nil {
			return err
		}
		p.statuses, saved.Threads = append(p.statuses, state), append(saved.Threads, th)
	}
	return p.readTimers()
}

func readThread(tid int, state proc.Fields) (*thread, error) {
	th := &thread{TID: state.Int("NSpid")}
	var err error
	if th.RobustList, err = readRobustList(tid); err != nil {
		return nil, err
	}
	scheduling, err := unix.SchedGetAttr(tid, 0)
	if err != nil {
		return nil, fmt.Errorf("read scheduling of thread %d: %w", tid, err)
	}
	th.Policy, th.Nice = int(scheduling.Policy), int(scheduling.Nice)
	return th, nil
}

// Values of sigevent.sigev_notify.
const (
	notifyNone   = 1
	notifyThread = 4
)

// maxTimerID bounds the timers that a restore makes and deletes to reach an id.
const maxTimerID = 1 << 20

// Parts of a negative clock id, which names a CPU clock.
const (
	clockOfThread = 4
	clockIDShift  = 3
)

func (p *liveProcess) readTimers() error {
	text, err := proc.Read(p.pid, "timers")
	if err != nil {
		return err
	}
	for _, entry := range strings.Split("\n"+text, "\nID: ")[1:] {
		var timer posixTimer
		var notify string
		if _, err := fmt.Sscanf(entry, "%d\nsignal: %d/%x\nnotify: %s\nClockID: %d", &timer.ID, &timer.Signal, &timer.Value, &notify, &timer.Clock); err != nil {
			return fmt.Errorf("parse timer %q: %w", entry, err)
		}
		if strings.HasPrefix(notify, "none") {
			timer.Notify = notifyNone
		} else if _, tid, found := strings.Cut(notify, "/tid."); found {
			i := slices.IndexFunc(p.threads, func(t *tracee) bool { return fmt.Sprint(t.tid) == tid })
			if i < 0 {
				timer.Notify = notifyNone // its thread has exited
			} else {
				timer.Notify, timer.Thread = notifyThread, p.saved.Threads[i].TID
			}
		}
		// The clock of "the calling thread" does not say which. Profilers signal that same thread.
		ofCaller := timer.Clock < 0 && timer.Clock&clockOfThread != 0 && ^timer.Clock>>clockIDShift == 0
		if ofCaller {
			timer.Clock ^= timer.Thread << clockIDShift
		}
		if ofCaller && timer.Thread == 0 || timer.ID > maxTimerID {
			return unsupported("POSIX timer %d of process %d, on clock %d", timer.ID, p.innerID, timer.Clock)
		}
		p.saved.Timers = append(p.saved.Timers, timer)
	}
	slices.SortFunc(p.saved.Timers, func(a, b posixTimer) int { return a.ID - b.ID })
	return nil
}

// Kinds of kcmp.
const (
	sameMemory = 1
	sameFiles  = 2
	sameFolder = 3
)

func shares(a, b int, kind uintptr) bool {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(a), uintptr(b), kind, 0, 0, 0)
	return errno == 0 && order == 0
}

// checkOrdinary refuses what a restore would silently get wrong.
func (p *liveProcess) checkOrdinary(uid int, init proc.Fields) error {
	refuse := func(what string) error { return unsupported("%s, in process %d (%s)", what, p.innerID, p.saved.Name) }
	if shares(p.pid, p.parent.pid, sameMemory) || shares(p.pid, p.parent.pid, sameFiles) || shares(p.pid, p.parent.pid, sameFolder) {
		return refuse("memory, descriptors or a working folder shared with the parent")
	}
	ids := strings.TrimSpace(strings.Repeat(fmt.Sprint("\t", uid), 4))
	for i, t := range p.threads {
		state, th := p.statuses[i], p.saved.Threads[i]
		pending := state.Number("SigPnd", 16) | state.Number("ShdPnd", 16)
		switch {
		case t.jobStopped || pending&signalBit(unix.SIGSTOP) != 0:
			return refuse("a stop by a signal")
		case t.regs.Cs != userCodeCS:
			return refuse("32-bit code")
		case uid == 0 || state.Text("Uid") != ids || state.Text("Gid") != ids || state.Number("CapPrm", 16) != 0:
			return refuse("privileges")
		case state.Text("Seccomp_filters") != init.Text("Seccomp_filters") || state.Text("Seccomp") != init.Text("Seccomp"):
			return refuse("a seccomp filter of its own")
		case strings.Contains(state.Text("x86_Thread_features"), "shstk"):
			return refuse("a shadow stack")
		case state.Text("Speculation_Store_Bypass") != init.Text("Speculation_Store_Bypass"),
			state.Text("SpeculationIndirectBranch") != init.Text("SpeculationIndirectBranch"):
			return refuse("speculation controls of its own")
		case strings.Count(state.Text("NSpid"), "\t") != strings.Count(init.Text("NSpid"), "\t"):
			return refuse("a pid namespace of its own")
		case i > 0 && (!shares(p.pid, t.tid, sameFiles) || !shares(p.pid, t.tid, sameFolder)):
			return refuse("a thread with its own descriptors or working folder")
		case th.Policy != unix.SCHED_NORMAL && th.Policy != unix.SCHED_BATCH && th.Policy != unix.SCHED_IDLE:
			return refuse("real-time scheduling")
		}
		if state.Text("Cpus_allowed") != init.Text("Cpus_allowed") {
			var cpus unix.CPUSet
			if err := unix.SchedGetaffinity(t.tid, &cpus); err != nil {
				return fmt.Errorf("read affinity of thread %d: %w", t.tid, err)
			}
			th.Affinity = bytesOf(&cpus)
		}
	}
	return nil
}

func (p *liveProcess) namedMappings() (named []fdstate.Mapping) {
	for i := range p.mappings {
		if m := &p.mappings[i]; m.inode != 0 && !strings.HasSuffix(m.name, proc.DeletedSuffix) {
			named = append(named, fdstate.Mapping{Start: m.Start, End: m.End, Dev: m.device, Inode: m.inode, Path: m.name})
		}
	}
	return named
}
